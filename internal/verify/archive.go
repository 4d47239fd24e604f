package verify

import (
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// checkArchives requires exactly one document for each booking that the cluster has forgotten. The search for an order
// checks the documents' content, the late repeats, and that none of them has changed a quantity.
func (c *checker) checkArchives() {
	for _, number := range slices.Sorted(maps.Keys(c.groups)) {
		isArchived, hasCommitted := map[string]bool{}, map[string]bool{}
		for _, step := range c.groups[number].steps {
			if step.Booking != nil && !step.IsLate && step.Response.Status != history.StatusRejected {
				hasCommitted[step.Booking.ID] = true
			}
			if step.Operation != history.OperationArchived {
				continue
			}
			if isArchived[step.BookingID] {
				c.addViolation(KindAtMostOnce, step.line, "the archive has booking %q twice", step.BookingID)
			}
			isArchived[step.BookingID] = true
			c.report.ArchivedCount++
		}
		for _, step := range c.groups[number].steps {
			if step.Response.IsArchived && !isArchived[step.getBookingID()] {
				c.addViolation(KindDurability, step.line, "booking %q has a tombstone, and no document in the archive", step.getBookingID())
			}
		}
		for _, step := range c.groups[number].expiredSteps {
			c.report.ExpiredIDCount++
			if hasCommitted[step.Booking.ID] && !isArchived[step.Booking.ID] {
				c.addViolation(KindDurability, step.line, "booking %q has committed, and is neither in the cluster nor in the archive", step.Booking.ID)
			}
		}
	}
}

// applyArchiving removes from expected, the model's answer to a late step, what archiving has deleted.
func (g *lifecycleGroup) applyArchiving(step lifecycleStep, expected *history.Response) {
	actual := step.Response
	// A past window is deleted with or without its booking.
	for index := range min(len(actual.Holders), len(expected.Holders)) {
		if actual.Holders[index] == "" {
			expected.Holders[index] = ""
		}
	}
	index := slices.IndexFunc(g.steps, func(document lifecycleStep) bool {
		return document.Operation == history.OperationArchived && document.BookingID == step.getBookingID()
	})
	if index < 0 || step.Start < g.steps[index].End && (actual.Berths != nil || actual.Revision != 0) {
		return
	}
	// A tombstone has only the status.
	expected.Berths, expected.Revision, expected.Booking = nil, 0, nil
	expected.IsArchived = step.Operation == history.OperationGetBooking
}

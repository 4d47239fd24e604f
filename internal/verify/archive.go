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
		for _, step := range c.groups[number].expiredSteps {
			c.report.ExpiredIDCount++
			if hasCommitted[step.Booking.ID] && !isArchived[step.Booking.ID] {
				c.addViolation(KindDurability, step.line, "booking %q has committed, and is neither in the cluster nor in the archive", step.Booking.ID)
			}
		}
	}
}

package verify

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

const (
	// maxGroupSteps is the width of the set of finished steps.
	maxGroupSteps = 64
	// maxSearchStates refuses a group with far more concurrent requests than the benchmark sends.
	maxSearchStates = 200_000
	// clockTolerance is the difference between correct wall clocks that the check of a deadline allows.
	clockTolerance = 100 * time.Millisecond
)

// lifecycleGroup is a few bookings with records of their own. Each of its requests was repeated until it had an answer.
type lifecycleGroup struct {
	items []history.Item
	steps []lifecycleStep
	// expiredSteps has the late repeats with history.StatusIDExpired, which have no effect.
	expiredSteps []lifecycleStep
}

type lifecycleStep struct {
	*history.Entry
	line int
	// isUnanswered marks the earlier attempt that a repeat may have had.
	isUnanswered bool
	// isQuoteStart marks the step at which a quote may observe one of the bookings, before the others.
	isQuoteStart bool
}

func (s lifecycleStep) getBookingID() string {
	if s.Booking != nil {
		return s.Booking.ID
	}
	return s.BookingID
}

func (c *checker) addLifecycleEntry(line int, entry history.Entry) error {
	if c.groups[entry.Group] == nil {
		c.groups[entry.Group] = &lifecycleGroup{}
	}
	group, hasRequest := c.groups[entry.Group], false
	switch entry.Operation {
	case history.OperationInitial:
		group.items = entry.Items
		return nil
	case history.OperationQuote:
		hasRequest = entry.Query != nil
	case history.OperationBook, history.OperationReserve, history.OperationAmend:
		hasRequest = entry.Booking != nil
	case history.OperationConfirm, history.OperationCancel, history.OperationGetBooking, history.OperationListBookings, history.OperationFinal,
		history.OperationArchived:
		hasRequest = entry.BookingID != ""
	}
	if !hasRequest || entry.Response == nil {
		return fmt.Errorf("op %q of group %d is unknown, or lacks its request or response", entry.Operation, entry.Group)
	}
	c.report.OperationCount++
	if entry.IsLate && entry.Booking != nil && entry.Response.Status == history.StatusIDExpired {
		group.expiredSteps = append(group.expiredSteps, lifecycleStep{Entry: &entry, line: line})
		return nil
	}
	group.steps = append(group.steps, lifecycleStep{Entry: &entry, line: line})
	if entry.Operation == history.OperationQuote {
		group.steps = append(group.steps, lifecycleStep{Entry: &entry, line: line, isQuoteStart: true})
	}
	isRetried := entry.Response.AttemptCount > 1 || c.header.Version < history.ExactGroupVersion
	if entry.Response.IsRepeat && !entry.IsLate && isRetried {
		group.steps = append(group.steps, lifecycleStep{Entry: &entry, line: line, isUnanswered: true})
	}
	if len(group.steps) > maxGroupSteps {
		return fmt.Errorf("group %d has more than %d requests and repeats", entry.Group, maxGroupSteps)
	}
	if entry.Operation == history.OperationFinal {
		c.addFinalBooking(line, &entry)
	}
	return nil
}

func (c *checker) addFinalBooking(line int, entry *history.Entry) {
	c.report.AmendmentCount += int(entry.Response.Revision)
	switch entry.Response.Status {
	case history.StatusExpired:
		c.report.ExpiryCount++
	case history.StatusReserved:
		c.addViolation(KindExpiry, line, "booking %q is still reserved after the run", entry.BookingID)
	}
}

func (g *lifecycleGroup) hasFinalState() bool {
	return slices.ContainsFunc(g.steps, func(step lifecycleStep) bool { return step.Operation == history.OperationFinal })
}

// checkLifecycles requires each group to be linearizable.
func (c *checker) checkLifecycles() error {
	c.report.GroupCount = len(c.groups)
	for _, number := range slices.Sorted(maps.Keys(c.groups)) {
		group := c.groups[number]
		early, late := c.getClockTolerances(group)
		timed := searchGroup(group, early, late)
		if timed.isFound {
			continue
		}
		untimed := searchGroup(group, neverTime/2, neverTime/2)
		switch {
		case len(timed.visited) >= maxSearchStates:
			return fmt.Errorf("group %d has more than %d states", number, maxSearchStates)
		case untimed.isFound:
			c.addViolation(KindExpiry, timed.mismatch.line, "a reservation of group %d expired before its deadline or was confirmed after it: %s",
				number, timed.formatMismatch())
		default:
			c.addViolation(KindSerializability, timed.mismatch.line, "no order of the requests of group %d explains their answers: %s",
				number, timed.formatMismatch())
		}
	}
	return nil
}

// getClockTolerances returns how early and how late the injected clock errors can make a deadline of group seem. Only the
// second wrong clock can make it early (rule N11). An error counts twice: at the reservation and at the deadline.
func (c *checker) getClockTolerances(group *lifecycleGroup) (early, late time.Duration) {
	start, end := neverTime, time.Duration(0)
	for _, step := range group.steps {
		if !step.IsLate && step.Operation != history.OperationArchived && step.Operation != history.OperationBook {
			start, end = min(start, step.Start), max(end, step.End)
		}
	}
	byNode := map[string]time.Duration{}
	for _, fault := range c.wallClockFaults {
		for node, maxError := range fault.WallClockErrors {
			hasReset := func(restart history.Entry) bool {
				return restart.Start > fault.End && restart.End < start && slices.Contains(restart.RestartedNodes, node)
			}
			switch {
			case fault.Start > end:
			case fault.End >= start || c.header.Version < history.ExactGroupVersion:
				byNode[node] += maxError
			case !slices.ContainsFunc(c.wallClockFaults, hasReset):
				byNode[node] += fault.ResidualClockErrors[node]
			}
		}
	}
	sorted := append([]time.Duration{0, 0}, slices.Sorted(maps.Values(byNode))...)
	return clockTolerance + 2*sorted[len(sorted)-2], clockTolerance + 2*sorted[len(sorted)-1]
}

// lifecycleSearch is a depth-first search for an order of a group's steps and expiries that respects real time.
type lifecycleSearch struct {
	*lifecycleGroup
	earlyTolerance, lateTolerance time.Duration
	visited                       map[string]bool
	isFound                       bool
	// mismatch is the answer that ended the longest order, of mismatchDepth steps.
	mismatch      lifecycleStep
	mismatchDepth int
	expected      history.Response
}

func searchGroup(group *lifecycleGroup, earlyTolerance, lateTolerance time.Duration) *lifecycleSearch {
	s := &lifecycleSearch{lifecycleGroup: group, earlyTolerance: earlyTolerance, lateTolerance: lateTolerance, visited: map[string]bool{}}
	s.isFound = s.findOrder(0, lifecycleState{bookings: map[string]modelBooking{}, reasons: map[string]string{}})
	return s
}

// findOrder reports whether the steps outside the set finished can follow state.
func (s *lifecycleSearch) findOrder(finished uint64, state lifecycleState) bool {
	firstEnd := neverTime
	for index, step := range s.steps {
		if finished&(1<<index) == 0 {
			firstEnd = min(firstEnd, step.End)
		}
	}
	key := fmt.Sprint(finished, state)
	if firstEnd == neverTime || s.visited[key] || len(s.visited) >= maxSearchStates {
		return firstEnd == neverTime
	}
	s.visited[key] = true
	for index, step := range s.steps {
		if finished&(1<<index) != 0 || step.Start > firstEnd {
			continue
		}
		next, isPossible := s.applyStep(step, state, bits.OnesCount64(finished))
		added := uint64(1) << index
		if step.Operation == history.OperationQuote && !step.isQuoteStart {
			added |= added << 1 // Its start is the next element of steps, and cannot follow it.
		}
		if isPossible && s.findOrder(finished|added, next.withAccessesSince(state)) {
			return true
		}
	}
	for _, bookingID := range slices.Sorted(maps.Keys(state.bookings)) {
		target := state.bookings[bookingID]
		if target.status != history.StatusReserved || target.minDeadline-s.earlyTolerance > firstEnd {
			continue
		}
		next := state.cloneState()
		next.setStatus(bookingID, history.StatusExpired)
		if s.findOrder(finished, next.withAccessesSince(state)) {
			return true
		}
	}
	return false
}

func (s *lifecycleSearch) applyStep(step lifecycleStep, state lifecycleState, depth int) (_ lifecycleState, isPossible bool) {
	next, target := state.cloneState(), state.bookings[step.BookingID]
	if step.isQuoteStart {
		next.quoteLine, next.quotedBookings, next.quotedAccesses = step.line, state.bookings, nil
		return next, true
	}
	if step.Operation == history.OperationConfirm && target.status == history.StatusReserved && step.Start > target.maxDeadline+s.lateTolerance {
		next.setStatus(step.BookingID, history.StatusExpired)
	}
	expected := next.applyRequest(step.Entry, s.items)
	if step.isUnanswered {
		return next, true
	}
	if step.IsLate {
		s.applyArchiving(step, &expected)
	}
	if step.Operation == history.OperationQuote {
		next.quoteLine, next.quotedBookings, next.quotedAccesses = 0, nil, nil
	}
	expected.Timestamp = next.applyTimestamp(step)
	if matchesResponse(*step.Response, expected) || state.quoteLine == step.line && state.matchesEarlierBooking(step.Entry, s.items) {
		return next, true
	}
	if s.mismatch.Entry == nil || depth > s.mismatchDepth {
		s.mismatch, s.mismatchDepth, s.expected = step, depth, expected
	}
	return next, false
}

func (s *lifecycleSearch) formatMismatch() string {
	// A Response always has an encoding.
	actual, _ := json.Marshal(s.mismatch.Response)
	expected, _ := json.Marshal(s.expected)
	return fmt.Sprintf("the %s has the answer %s, but the longest valid order gives %s", s.mismatch.Operation, actual, expected)
}

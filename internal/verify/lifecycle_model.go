package verify

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// lifecycleState is a sequential model of the bookings of one group. The inventory follows from them.
type lifecycleState struct {
	bookings map[string]modelBooking
	// reasons has an entry for each booking ID and amendment ID with a recorded answer: its rejection, or "".
	reasons map[string]string
	// quotedBookings is an earlier value of bookings during the quote at quoteLine, unless that is 0.
	quoteLine      int
	quotedBookings map[string]modelBooking
	// quotedAccesses has the accesses since quotedBookings, in order.
	quotedAccesses []windowAccess
}

// windowAccess says that a change of a booking has taken or freed a window, or else has found it taken.
type windowAccess struct {
	bookingID string
	window    history.Window
	isWrite   bool
}

type modelBooking struct {
	status   string
	content  *history.Booking
	berths   []history.Window
	revision int64
	// timestamp is that of the last change whose client received one.
	timestamp int64
	// With correct clocks, a reservation's deadline is in [minDeadline, maxDeadline].
	minDeadline, maxDeadline time.Duration
}

func (b modelBooking) isActive() bool {
	return b.status == history.StatusCommitted || b.status == history.StatusReserved
}

func (s lifecycleState) cloneState() lifecycleState {
	s.bookings, s.reasons = maps.Clone(s.bookings), maps.Clone(s.reasons)
	return s
}

// setStatus returns everything that the booking holds, unless status is active.
func (s lifecycleState) setStatus(bookingID, status string) {
	target := s.bookings[bookingID]
	target.status = status
	if !target.isActive() {
		target.berths = nil
	}
	s.bookings[bookingID] = target
}

func (s lifecycleState) getQuantity(item history.Item) int64 {
	for _, next := range s.bookings {
		if !next.isActive() {
			continue
		}
		for _, slot := range next.content.Slots {
			if item.Kind == kindVoyage && slot.Site == item.Site && slot.Voyage == item.ID {
				item.Quantity -= slot.Count
			}
		}
		if payment := next.content.Payment; item.Kind == kindAccount && payment.Site == item.Site && payment.Account == item.ID {
			item.Quantity -= payment.Amount
		}
	}
	return item.Quantity
}

func (s lifecycleState) getHolder(window history.Window) string {
	for id, next := range s.bookings {
		if slices.Contains(next.berths, window) {
			return id
		}
	}
	return ""
}

// replaceBooking stores next with the first free choices of its content. If that does not fit, it changes nothing, and
// returns the start of each valid reason.
func (s lifecycleState) replaceBooking(next modelBooking, items []history.Item) (reasonPrefixes []string) {
	id, candidate := next.content.ID, s.cloneState()
	if !next.isActive() {
		return []string{fmt.Sprintf("booking %q is %s", id, next.status)}
	}
	next.berths = nil
	candidate.bookings[id] = next
	for berthIndex, berth := range next.content.Berths {
		index := slices.IndexFunc(berth.Choices, func(choice history.Window) bool { return candidate.getHolder(choice) == "" })
		if index < 0 {
			reasonPrefixes = append(reasonPrefixes, fmt.Sprintf("every choice of berths[%d] is taken", berthIndex))
			continue
		}
		next.berths = append(next.berths, berth.Choices[index])
		candidate.bookings[id] = next
	}
	for _, item := range items {
		if candidate.getQuantity(item) < 0 {
			reasonPrefixes = append(reasonPrefixes, fmt.Sprintf("%s %q at site %q has too", item.Kind, item.ID, item.Site))
		}
	}
	if reasonPrefixes == nil {
		s.bookings[id] = next
	}
	return reasonPrefixes
}

// selectReason returns actual if it has one of prefixes, and otherwise all of them.
func selectReason(actual string, prefixes []string) string {
	if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(actual, prefix) }) {
		return actual
	}
	return strings.Join(prefixes, ", or ")
}

// applyTimestamp returns the timestamp of step's answer if it follows the last change of its booking, and otherwise the
// lowest that does.
func (s lifecycleState) applyTimestamp(step lifecycleStep) int64 {
	actual := step.Response.Timestamp
	target, exists := s.bookings[step.getBookingID()]
	if actual == 0 || !exists {
		return actual
	}
	if step.Response.IsRepeat || step.Operation == history.OperationGetBooking || step.Operation == history.OperationFinal {
		return max(actual, target.timestamp)
	}
	target.timestamp = max(actual, target.timestamp+1)
	s.bookings[step.getBookingID()] = target
	return target.timestamp
}

// applyRequest changes s, and returns the expected answer.
func (s lifecycleState) applyRequest(entry *history.Entry, items []history.Item) history.Response {
	switch entry.Operation {
	case history.OperationQuote:
		return s.answerQuote(entry.Query, items)
	case history.OperationBook, history.OperationReserve, history.OperationAmend:
		return s.applyContent(entry, items)
	}
	before := s.bookings[entry.BookingID]
	switch {
	case entry.Operation == history.OperationGetBooking, entry.Operation == history.OperationListBookings, entry.Operation == history.OperationFinal,
		entry.Operation == history.OperationArchived:
		return history.Response{Status: cmp.Or(before.status, history.StatusAbsent), Berths: before.berths, Revision: before.revision, Booking: before.content}
	case entry.Operation == history.OperationCancel && before.isActive():
		s.setStatus(entry.BookingID, history.StatusCancelled)
	case entry.Operation == history.OperationConfirm && before.status == history.StatusReserved:
		s.setStatus(entry.BookingID, history.StatusCommitted)
	}
	status := s.bookings[entry.BookingID].status
	return history.Response{Status: status, IsRepeat: status == before.status}
}

func (s lifecycleState) applyContent(entry *history.Entry, items []history.Item) history.Response {
	bookingID := entry.Booking.ID
	requestID, next := "booking/"+bookingID, modelBooking{status: history.StatusCommitted}
	switch entry.Operation {
	case history.OperationReserve:
		next = modelBooking{status: history.StatusReserved, minDeadline: entry.Start + entry.Timeout, maxDeadline: entry.End + entry.Timeout}
	case history.OperationAmend:
		requestID, next = "amendment/"+entry.AmendmentID, s.bookings[bookingID]
		next.revision++
	}
	next.content = entry.Booking
	_, isRepeat := s.reasons[requestID]
	if !isRepeat {
		s.reasons[requestID] = selectReason(entry.Response.Reason, s.replaceBooking(next, items))
	}
	if reason := s.reasons[requestID]; reason != "" {
		return history.Response{Status: history.StatusRejected, Reason: reason, IsRepeat: isRepeat}
	}
	current := s.bookings[bookingID]
	return history.Response{Status: current.status, Berths: current.berths, Revision: current.revision, IsRepeat: isRepeat}
}

func (s lifecycleState) answerQuote(query *history.Query, items []history.Item) history.Response {
	listQuantities := func(kind string, records []history.Record) (quantities []int64) {
		for _, next := range records {
			for _, item := range items {
				if item.Kind == kind && item.Site == next.Site && item.ID == next.ID {
					quantities = append(quantities, s.getQuantity(item))
				}
			}
		}
		return quantities
	}
	response := history.Response{Slots: listQuantities(kindVoyage, query.Voyages), Balances: listQuantities(kindAccount, query.Accounts)}
	for _, window := range query.Berths {
		response.Holders = append(response.Holders, s.getHolder(window))
	}
	return response
}

// matchesEarlierBooking reports whether quote omits only changes of one booking that it overlaps, and that have no conflict
// with the later changes which it shows (rule N1).
func (s lifecycleState) matchesEarlierBooking(quote *history.Entry, items []history.Item) bool {
	for omittedID, omitted := range s.bookings {
		if omitted.timestamp != s.quotedBookings[omittedID].timestamp && omitted.timestamp <= quote.Response.Timestamp {
			continue
		}
		view := s.cloneState()
		view.bookings[omittedID] = s.quotedBookings[omittedID]
		expected := view.answerQuote(quote.Query, items)
		expected.Timestamp = quote.Response.Timestamp
		isOverdrawn := slices.ContainsFunc(items, func(item history.Item) bool { return view.getQuantity(item) < 0 })
		if matchesResponse(*quote.Response, expected) && !isOverdrawn && !s.hasWindowConflict(omittedID) {
			return true
		}
	}
	return false
}

// hasWindowConflict reports whether, since quotedBookings, an access of the booking omittedID precedes a conflicting one of another.
func (s lifecycleState) hasWindowConflict(omittedID string) bool {
	for index, earlier := range s.quotedAccesses {
		if earlier.bookingID == omittedID && slices.ContainsFunc(s.quotedAccesses[index:], func(later windowAccess) bool {
			return later.bookingID != omittedID && later.window == earlier.window && (earlier.isWrite || later.isWrite)
		}) {
			return true
		}
	}
	return false
}

// withAccessesSince returns s with the accesses of the step that followed previous, if a quote has started.
func (s lifecycleState) withAccessesSince(previous lifecycleState) lifecycleState {
	if s.quoteLine != 0 {
		for id, after := range s.bookings {
			s.quotedAccesses = slices.Concat(s.quotedAccesses, listWindowAccesses(id, previous.bookings[id], after))
		}
	}
	return s
}

// listWindowAccesses returns the accesses of the change from before to after.
func listWindowAccesses(bookingID string, before, after modelBooking) (accesses []windowAccess) {
	for _, window := range slices.Concat(before.berths, after.berths) {
		if slices.Contains(before.berths, window) != slices.Contains(after.berths, window) {
			accesses = append(accesses, windowAccess{bookingID, window, true})
		}
	}
	if after.content == before.content {
		return accesses
	}
	for index, window := range after.berths {
		choices := after.content.Berths[index].Choices
		for _, skipped := range choices[:slices.Index(choices, window)] {
			accesses = append(accesses, windowAccess{bookingID, skipped, false})
		}
	}
	return accesses
}

// matchesResponse ignores the fields that the model lacks.
func matchesResponse(actual, expected history.Response) bool {
	actual.AttemptCount = 0
	// The model's expiry is a step of its own, also if a confirmation has committed it.
	actual.IsRepeat = actual.IsRepeat || expected.IsRepeat && actual.Status == history.StatusExpired
	return reflect.DeepEqual(actual, expected)
}

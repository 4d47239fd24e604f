package verify

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// lifecycleState is a sequential model of the bookings of one group. The inventory follows from them.
type lifecycleState struct {
	bookings map[string]modelBooking
	// isRejected has an entry for each booking ID and amendment ID with a recorded answer.
	isRejected map[string]bool
}

type modelBooking struct {
	status   string
	content  *history.Booking
	berths   []history.Window
	revision int64
	// With correct clocks, a reservation's deadline is in [minDeadline, maxDeadline].
	minDeadline, maxDeadline time.Duration
}

func (b modelBooking) isActive() bool {
	return b.status == history.StatusCommitted || b.status == history.StatusReserved
}

func (s lifecycleState) cloneState() lifecycleState {
	return lifecycleState{maps.Clone(s.bookings), maps.Clone(s.isRejected)}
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

// replaceBooking stores next with the first free choices of its content, or changes nothing if that does not fit.
func (s lifecycleState) replaceBooking(next modelBooking, items []history.Item) (isStored bool) {
	id, candidate := next.content.ID, s.cloneState()
	next.berths = nil
	candidate.bookings[id] = next
	for _, berth := range next.content.Berths {
		index := slices.IndexFunc(berth.Choices, func(choice history.Window) bool { return candidate.getHolder(choice) == "" })
		if index < 0 {
			return false
		}
		next.berths = append(next.berths, berth.Choices[index])
		candidate.bookings[id] = next
	}
	if slices.ContainsFunc(items, func(item history.Item) bool { return candidate.getQuantity(item) < 0 }) {
		return false
	}
	s.bookings[id] = next
	return true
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
		return history.Response{Status: before.status, Berths: before.berths, Revision: before.revision, Booking: before.content}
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
	_, isRepeat := s.isRejected[requestID]
	if !isRepeat {
		s.isRejected[requestID] = !next.isActive() || !s.replaceBooking(next, items)
	}
	if s.isRejected[requestID] {
		return history.Response{Status: history.StatusRejected, IsRepeat: isRepeat}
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

// matchesResponse ignores the fields that the model lacks.
func matchesResponse(actual, expected history.Response) bool {
	actual.Reason, actual.AttemptCount, actual.Timestamp = "", 0, 0
	// The model's expiry is a step of its own, also if a confirmation has committed it.
	actual.IsRepeat = actual.IsRepeat || expected.IsRepeat && actual.Status == history.StatusExpired
	return reflect.DeepEqual(actual, expected)
}

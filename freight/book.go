package freight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/txerror"
)

// bookingPlan is the first round of a booking.
type bookingPlan struct {
	id         idInsert
	operations []operation
}

var planPool = sync.Pool{New: func() any { return &bookingPlan{} }}

// runBooking is the root of a booking. It takes one wide-area round: the insert of the booking's ID runs in
// parallel with every reservation. An existing ID aborts them all, and a rejection commits only the ID (rule N5).
func runBooking(ctx context.Context, tx *fencetx.Tx, request *bookRequest) (bookingState, error) {
	booking := &request.booking
	if err := booking.Validate(); err != nil {
		return bookingState{}, err
	}
	if err := checkPayer(ctx, booking); err != nil {
		return bookingState{}, err
	}
	stored := StoredBooking{Status: StatusCommitted, Booking: *booking}
	var timer *fencetx.Future[struct{}]
	if request.timeout != 0 && request.rejection == "" {
		var err error
		timer, err = startReservation(ctx, tx, &stored, request.timeout)
		if err != nil {
			return bookingState{}, err
		}
	}
	choices := make([]byte, len(booking.Berths), MaxBerthRequests)
	plan := planPool.Get().(*bookingPlan)
	defer plan.releasePlan()
	plan.planBooking(request, &stored)
	outcomes, err := executeWithID(ctx, tx, plan.operations, &plan.id, nil)
	if timer != nil {
		_, timerErr := timer.Wait(ctx)
		err = cmp.Or(err, timerErr)
	}
	if plan.id.Exists {
		return bookingState{}, plan.answerRepeat(outcomes, err)
	}
	err = interpretOutcomes(booking, plan.operations, outcomes, err, choices)
	if err == nil && request.rejection != "" {
		err = newError(ErrRejected, "%s", request.rejection)
	}
	if err == nil {
		err = claimOverlapping(ctx, tx, booking, choices)
	}
	if err == nil {
		err = checkOpenWindows(booking, choices, listClosedChoices(booking, plan.operations, outcomes))
	}
	if errors.Is(err, ErrRejected) {
		err = plan.id.RecordError(encodeRejection(booking, err.Error()), err)
	}
	state := newBookingState(&stored, string(choices))
	if err == nil {
		err = emitChange(ctx, tx, &stored, state.choices)
	}
	return state, err
}

// releasePlan drops the insertion, through which the pool would keep the transaction in memory.
func (p *bookingPlan) releasePlan() {
	p.id = idInsert{record: p.id.record}
	planPool.Put(p)
}

// planBooking replaces the content of p, and reuses its memory.
func (p *bookingPlan) planBooking(request *bookRequest, stored *StoredBooking) {
	booking := &request.booking
	operationCount := 2 + len(booking.Slots) + len(booking.Berths)
	for _, berth := range booking.Berths {
		operationCount += len(berth.Choices)
	}
	var keys keyBuilder
	keys.names.Grow(typicalNameBytes*operationCount + len(booking.ID))

	p.id.booking, p.id.key = *booking, keys.buildKey("", bookingPrefix, booking.ID)
	p.id.record = appendBookingRecord(p.id.record[:0], stored)
	p.operations, p.id.isRequired = p.operations[:0], !request.isComposed
	if request.rejection != "" {
		return
	}
	operations := slices.Grow(p.operations, operationCount)
	operations = appendCounterOperations(operations, &keys, booking, getDebitKind(booking, !request.isComposed), -1)
	p.operations = appendBerthOperations(operations, &keys, booking)
}

func getDebitKind(booking *Booking, isRequired bool) operationKind {
	switch {
	case isRequired && booking.NoWait:
		return operationAddRequiredNoWait
	case isRequired:
		return operationAddRequired
	case booking.NoWait:
		return operationAddNoWait
	default:
		return operationAdd
	}
}

// appendBerthOperations appends the checks and claims of booking, except those of claimOverlapping.
func appendBerthOperations(operations []operation, keys *keyBuilder, booking *Booking) []operation {
	for requestIndex, berth := range booking.Berths {
		// Every choice is checked, so that an unknown berth is an error whether or not the fallback reaches it.
		for choiceIndex, choice := range berth.Choices {
			operations = append(operations, operation{kind: operationCheckBerth, entryIndex: int32(requestIndex),
				choiceIndex: uint8(choiceIndex), key: keys.buildKey(choice.Site, berthPrefix, choice.Berth)})
		}
		if !overlapsEarlierRequest(booking.Berths, requestIndex) {
			operations = append(operations, operation{kind: operationClaim, entryIndex: int32(requestIndex),
				key: keys.buildWindowKey(berth.Choices[0])})
		}
	}
	return operations
}

// appendCounterOperations appends an operation for each slot request and for the payment. Its number is
// the count or amount multiplied by sign.
func appendCounterOperations(operations []operation, keys *keyBuilder, booking *Booking, kind operationKind, sign int64) []operation {
	for index, slot := range booking.Slots {
		operations = append(operations, operation{kind: kind, entryIndex: int32(index),
			key: keys.buildKey(slot.Site, voyagePrefix, slot.Voyage), number: sign * slot.Count})
	}
	if payment := &booking.Payment; booking.hasPayment() {
		operations = append(operations, operation{kind: kind,
			key: keys.buildKey(payment.Site, accountPrefix, payment.Account), number: sign * payment.Amount})
	}
	return operations
}

// interpretOutcomes stores the index of each window taken in choices. Its error does not depend on the order
// of the replies: an expired ID overrides an unknown record, which overrides callErr, the error of a failed call, which
// overrides a rejection, which overrides the conflict of a counter.
func interpretOutcomes(booking *Booking, operations []operation, outcomes []outcome, callErr error, choices []byte) error {
	if callErr != nil && errors.Is(callErr, fencetx.ErrIDExpired) {
		return callErr
	}
	var rejection, conflict, withdrawal error
	for _, result := range outcomes {
		op := &operations[result.index]
		switch {
		case result.isUnknownRecord():
			return newUnknownBookingRecordError(op, result.status)
		case result.status == outcomeConflict || result.status == outcomeOversubscribed:
			if !errors.Is(conflict, fencetx.ErrOversubscribed) {
				conflict = newCounterConflict(op, &result, booking.NoWait)
			}
		case result.status == outcomeWithdrawn:
			withdrawal = fencetx.ErrWithdrawn
		case result.status == outcomeDone && op.kind == operationClaim:
			choices[op.entryIndex] = byte(result.number)
		case result.status == outcomeDone:
		case op.number > 0:
			return newOverflowError(op.key, op.number)
		case rejection != nil:
		case op.kind == operationClaim:
			rejection = newBerthsTakenError(booking, int(op.entryIndex))
		default:
			rejection = newShortageError(op.key, uint64(-op.number))
		}
	}
	if callErr != nil {
		return selectError(callErr, conflict)
	}
	return cmp.Or(rejection, conflict, withdrawal)
}

// newCounterConflict returns the error of a counter's result. With noWait, no conflict may be retried.
func newCounterConflict(op *operation, result *outcome, noWait bool) error {
	conflict := &fencetx.Error{Code: fencetx.CodeConflict, RetryAfter: time.Duration(result.number),
		Message: fmt.Sprintf("site %q: %s", op.key.Site, result.data)}
	if noWait || result.status == outcomeOversubscribed {
		conflict.Reason = txerror.Convert(fencetx.ErrOversubscribed).Reason
	}
	return conflict
}

// selectError returns the first error, unless that is a withdrawal and the second the conflict that names its cause.
func selectError(first, second error) error {
	if first == nil || errors.Is(first, fencetx.ErrWithdrawn) && errors.Is(second, fencetx.ErrConflict) {
		return second
	}
	return first
}

func newUnknownBookingRecordError(op *operation, status outcomeStatus) error {
	kind, _ := splitName(op.key.Name)
	entry := "payment"
	switch kind {
	case KindVoyage:
		entry = fmt.Sprintf("slots[%d]", op.entryIndex)
	case KindBerth:
		entry = fmt.Sprintf("berths[%d].choices[%d]", op.entryIndex, op.choiceIndex)
	}
	return newUnknownRecordError(entry, kind.String(), op.key, status)
}

// inspectBooking runs in a snapshot after book has found the ID, and returns the state of its booking.
func inspectBooking(ctx context.Context, tx *fencetx.Tx, request bookRequest) (bookingState, error) {
	booking := &request.booking
	if err := booking.Validate(); err != nil {
		return bookingState{}, err
	}
	if err := checkPayer(ctx, booking); err != nil {
		return bookingState{}, err
	}
	operations := appendFallbackReads([]operation{{kind: operationRead, key: GetBookingKey(booking.ID)}}, booking, 0)
	values, err := readValues(ctx, tx, operations)
	if err != nil {
		return bookingState{}, err
	}
	if values[0].status == outcomeAbsent {
		return bookingState{}, nil
	}
	stored, err := matchBookingRecord(booking, values[0].data)
	if err == nil && !stored.hasUnknownOwner() && !getPartner(ctx).maySee(&stored) {
		return bookingState{}, newError(errIDMoved, "id %q belongs to a booking that an amendment has moved to another account", booking.ID)
	}
	if err != nil || !stored.hasWindows() {
		return newBookingState(&stored, ""), err
	}
	if stored.Revision > 0 {
		return readBookingState(ctx, tx, rawString(booking.ID))
	}
	choices := make([]byte, len(booking.Berths))
	copyFallbacks(choices, operations[1:], values[1:])
	return newBookingState(&stored, string(choices)), nil
}

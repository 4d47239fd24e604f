package freight

import (
	"cmp"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// repeatMessagePrefix is followed by the hexadecimal bookingState in an errAlreadyCommitted that has one.
const repeatMessagePrefix = "the ID has already committed; its state is "

// answerRepeat returns the error of a booking whose ID has a record. outcomes and callErr are those of its first round.
func (p *bookingPlan) answerRepeat(outcomes []outcome, callErr error) error {
	status, err := matchBookingRecord(&p.id.booking, string(p.id.Existing))
	state, isKnown := bookingState{status: status}, status == StatusCancelled
	if status == StatusCommitted && callErr == nil && len(p.operations) > 0 {
		state.choices, isKnown = p.findHeldChoices(outcomes)
	}
	if err != nil || !isKnown {
		return cmp.Or(err, error(errAlreadyCommitted))
	}
	// A recorded error has a timestamp, at which the locks of this transaction protected the state.
	encoded, _ := state.AppendBinary(nil)
	return p.id.RecordError(nil, newError(errAlreadyCommitted, "%s%x", repeatMessagePrefix, encoded))
}

// findHeldChoices derives the choices of a committed booking from the claims of its repeat. A claim stops at the
// booking's own window, or at one that has become free since.
func (p *bookingPlan) findHeldChoices(outcomes []outcome) (_ string, isKnown bool) {
	requests := p.id.booking.Berths
	choices := make([]byte, len(requests))
	for requestIndex, request := range requests {
		var claimed outcome
		index := slices.IndexFunc(outcomes, func(result outcome) bool {
			op := &p.operations[result.index]
			return op.kind == operationClaim && int(op.entryIndex) == requestIndex
		})
		if index >= 0 {
			claimed = outcomes[index]
		}
		switch {
		case overlapsEarlierRequest(requests, requestIndex):
			return "", false
		case claimed.status == outcomeExists:
			choices[requestIndex] = byte(claimed.number)
		case claimed.status == outcomeDone && int(claimed.number)+2 == len(request.Choices):
			choices[requestIndex] = byte(claimed.number + 1)
		default:
			return "", false
		}
	}
	return string(choices), true
}

// decodeRepeat returns the state in an error of answerRepeat.
func decodeRepeat(err error) (state bookingState, isKnown bool) {
	repeat, isError := errors.AsType[*fencetx.Error](err)
	if !isError || !errors.Is(repeat, errAlreadyCommitted) {
		return state, false
	}
	encoded, err := hex.DecodeString(strings.TrimPrefix(repeat.Message, repeatMessagePrefix))
	if err == nil {
		err = state.UnmarshalBinary(encoded)
	}
	return state, err == nil
}

package freight

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// repeatMessagePrefix is followed by the hexadecimal bookingState in an ErrAlreadyCommitted that has one.
const repeatMessagePrefix = "the ID has already committed; its state is "

// answerRepeat returns the error of a booking whose ID has a record. outcomes and callErr are those of its first round.
func (p *bookingPlan) answerRepeat(outcomes []outcome, callErr error) error {
	stored, err := matchBookingRecord(&p.id.booking, string(p.id.Existing))
	state, isKnown := bookingState{status: stored.Status}, !stored.hasWindows()
	// A claim does not stop at the booking's own window if archiving has freed that.
	hasClosedChoice := len(listClosedChoices(&p.id.booking, p.operations, outcomes)) > 0
	hasUncheckedChoice := slices.ContainsFunc(outcomes, func(result outcome) bool {
		return result.status == outcomeWithdrawn && p.operations[result.index].kind == operationCheckBerth
	})
	if stored.hasWindows() && callErr == nil && len(p.operations) > 0 && !hasClosedChoice && !hasUncheckedChoice {
		state.choices, isKnown = p.findHeldChoices(outcomes)
	}
	if err != nil || !isKnown || !stored.isPlain() {
		return cmp.Or(err, error(ErrAlreadyCommitted))
	}
	// A recorded error has a timestamp, at which the locks of this transaction protected the state.
	encoded, _ := state.AppendBinary(nil)
	return p.id.RecordError(nil, newError(ErrAlreadyCommitted, "%s%x", repeatMessagePrefix, encoded))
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
	if !isError || !errors.Is(repeat, ErrAlreadyCommitted) {
		return state, false
	}
	encoded, err := hex.DecodeString(strings.TrimPrefix(repeat.Message, repeatMessagePrefix))
	if err == nil {
		err = state.UnmarshalBinary(encoded)
	}
	return state, err == nil
}

// newRequestID returns the insert of the record name for an adjustment or an amendment with the encoding content.
func newRequestID(name string, content []byte) idInsert {
	digest := sha256.Sum256(content)
	return idInsert{key: fencetx.Key{Name: name}, record: append([]byte{recordVersion}, digest[:]...)}
}

// finishRequest returns the error of a request of newRequestID whose work returned workErr. An existing record
// overrides workErr, and a rejection is recorded. field is the request's field that has requestID.
func (id *idInsert) finishRequest(field, requestID string, workErr error) error {
	switch reason, isSameContent := bytes.CutPrefix(id.Existing, id.record); {
	case !id.Exists && errors.Is(workErr, ErrRejected):
		return id.RecordError(append(id.record, workErr.Error()...), workErr)
	case !id.Exists:
		return workErr
	case !isSameContent:
		return newError(ErrIDReused, "%s %q belongs to a request with other changes", field, requestID)
	case len(reason) > 0:
		return newError(errAlreadyRejected, "%s", reason)
	default:
		return id.RecordError(nil, ErrAlreadyCommitted)
	}
}

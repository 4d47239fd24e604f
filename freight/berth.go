package freight

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// berthClaim is one berth request with what a shard needs to know about its booking.
type berthClaim struct {
	bookingID    string
	requestIndex int
	skipLocked   bool
	choices      []BerthWindow
}

// newBerthOperation returns the claim or the release of a berth request, addressed to its first choice.
func newBerthOperation(kind operationKind, booking *Booking, requestIndex int) operation {
	choices := booking.Berths[requestIndex].Choices
	data := appendString(make([]byte, 0, 128), booking.ID)
	data = appendWindows(appendBool(appendIndex(data, requestIndex), booking.SkipLocked), choices)
	return operation{kind: kind, entryIndex: int32(requestIndex), key: GetWindowKey(choices[0]), data: string(data)}
}

func decodeBerthClaim(data string) (berthClaim, error) {
	d := decoder{data: data}
	claim := berthClaim{d.readString(), d.readIndex(MaxBerthRequests), d.readBool(), d.readWindows(MaxChoices)}
	if len(claim.choices) == 0 {
		d.markFailed()
	}
	return claim, d.finishDecoding("berth claim")
}

// claimWindow tries one choice in a subtransaction. If that aborts, it calls the next choice's shard.
func claimWindow(ctx context.Context, tx *fencetx.Tx, op *operation) (outcome, error) {
	claim, err := decodeBerthClaim(op.data)
	if err != nil {
		return outcome{}, err
	}
	windowKey, choiceIndex := op.key, op.number
	err = tx.RunChild(ctx, func(ctx context.Context, child *fencetx.Tx) error {
		return takeWindow(ctx, child, windowKey, claim.bookingID, claim.skipLocked)
	})
	switch {
	case !errors.Is(err, errWindowTaken):
		return outcome{number: choiceIndex}, err
	case choiceIndex < 0 || choiceIndex+1 >= int64(len(claim.choices)):
		return outcome{status: outcomeRefused}, nil
	case choiceIndex > 0:
		return claimNextChoice(ctx, tx, op, &claim)
	}

	// The booking record is written in parallel with this call, so it cannot say which choice was taken.
	// The fallback record does. Written before the nested call, it shares the log entry that the call waits
	// for anyway; only a third or later choice has to write it again.
	fallbackKey := getFallbackKey(claim.bookingID, claim.requestIndex, claim.choices)
	if err := tx.Put(ctx, fallbackKey, []byte{1}); err != nil {
		return outcome{}, err
	}
	result, err := claimNextChoice(ctx, tx, op, &claim)
	if err == nil && result.number > 1 {
		err = tx.Put(ctx, fallbackKey, []byte{byte(result.number)})
	}
	return result, err
}

func claimNextChoice(ctx context.Context, tx *fencetx.Tx, op *operation, claim *berthClaim) (outcome, error) {
	next := operation{kind: operationClaim, key: GetWindowKey(claim.choices[op.number+1]), number: op.number + 1, data: op.data}
	outcomes, err := executeOperations(ctx, tx, []operation{next})
	if err != nil {
		return outcome{}, err
	}
	return outcomes[0], nil // The outcome is never omitted: its number or its status is not 0.
}

// takeWindow returns errWindowTaken if the window has a holder. The lock is then shared, so that bookings
// and holds that find the same window taken do not conflict with each other.
func takeWindow(ctx context.Context, tx *fencetx.Tx, key fencetx.Key, bookingID string, skipLocked bool) error {
	var options []fencetx.LockOption
	if skipLocked {
		options = []fencetx.LockOption{fencetx.SkipLocked()}
	}
	insertion, err := tx.Insert(ctx, key, []byte(bookingID), options...)
	if insertion.Exists || errors.Is(err, fencetx.ErrSkipped) {
		return errWindowTaken
	}
	return err
}

// releaseWindow touches no choice but the one that was taken, because a hold may have locked the others.
func releaseWindow(ctx context.Context, tx *fencetx.Tx, op *operation) error {
	claim, err := decodeBerthClaim(op.data)
	if err != nil {
		return err
	}
	if len(claim.choices) == 1 {
		return tx.Delete(ctx, op.key)
	}
	fallbackKey := getFallbackKey(claim.bookingID, claim.requestIndex, claim.choices)
	fallback, err := tx.Get(ctx, fallbackKey, fencetx.ForUpdate())
	if errors.Is(err, fencetx.ErrNotFound) {
		return tx.Delete(ctx, op.key)
	} else if err != nil {
		return err
	}
	if len(fallback) != 1 || int(fallback[0]) >= len(claim.choices) {
		return newFallbackError(fallbackKey, fallback)
	}
	if err := tx.Delete(ctx, fallbackKey); err != nil {
		return err
	}
	return tx.Delete(ctx, GetWindowKey(claim.choices[fallback[0]]))
}

// appendFallbackReads appends a read of the fallback record of each berth request that can have one.
// The entryIndex of a read is firstEntryIndex plus the index of its request.
func appendFallbackReads(operations []operation, booking *Booking, firstEntryIndex int) []operation {
	for index, request := range booking.Berths {
		if len(request.Choices) > 1 {
			key := getFallbackKey(booking.ID, index, request.Choices)
			operations = append(operations, operation{kind: operationRead, entryIndex: int32(firstEntryIndex + index), key: key})
		}
	}
	return operations
}

// copyFallbacks stores the value of each read of appendFallbackReads in choices, at its entryIndex.
func copyFallbacks(choices []byte, reads []operation, values []outcome) {
	for index, read := range reads {
		copy(choices[read.entryIndex:read.entryIndex+1], values[index].data)
	}
}

// overlapsEarlierRequest reports whether requests[index] shares a window with a request before it.
func overlapsEarlierRequest(requests []BerthRequest, index int) bool {
	for _, earlier := range requests[:index] {
		for _, choice := range requests[index].Choices {
			if slices.Contains(earlier.Choices, choice) {
				return true
			}
		}
	}
	return false
}

// selectWindows returns the windows that bookingState.choices selects from requests.
func selectWindows(requests []BerthRequest, choices string) []BerthWindow {
	if choices == "" {
		return nil
	}
	windows := make([]BerthWindow, len(choices))
	for index := range windows {
		windows[index] = requests[index].Choices[choices[index]]
	}
	return windows
}

func newBerthsTakenError(booking *Booking, requestIndex int) error {
	var descriptions []string
	for _, choice := range booking.Berths[requestIndex].Choices {
		descriptions = append(descriptions, fmt.Sprintf("berth %q window %d at site %q", choice.Berth, choice.Window, choice.Site))
	}
	state := "taken"
	if booking.SkipLocked {
		state = "taken or locked"
	}
	return newError(errRejected, "every choice of berths[%d] is %s: %s", requestIndex, state, strings.Join(descriptions, ", "))
}

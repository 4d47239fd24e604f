package freight

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx"
)

// berthClaim is one berth request with what a shard needs to know about its booking.
type berthClaim struct {
	bookingID    string
	requestIndex int
	skipLocked   bool
	// isOverlapping marks a claim that follows an earlier request of its booking for one of its windows.
	isOverlapping bool
	choices       []BerthWindow
}

func newBerthClaim(booking *Booking, requestIndex int) berthClaim {
	return berthClaim{bookingID: booking.ID, requestIndex: requestIndex, skipLocked: booking.SkipLocked,
		choices: booking.Berths[requestIndex].Choices}
}

func (c berthClaim) AppendBinary(data []byte) ([]byte, error) {
	data = appendIndex(appendString(data, c.bookingID), c.requestIndex)
	data = appendBool(appendBool(data, c.skipLocked), c.isOverlapping)
	return appendWindows(data, c.choices), nil
}

func (c *berthClaim) UnmarshalBinary(data []byte) (err error) {
	*c, err = decodeBerthClaim(string(data))
	return err
}

func decodeBerthClaim(data string) (berthClaim, error) {
	d := decoder{data: data}
	claim := berthClaim{d.readString(), d.readIndex(MaxBerthRequests), d.readBool(), d.readBool(), d.readWindows(MaxChoices)}
	if len(claim.choices) == 0 {
		d.markFailed()
	}
	return claim, d.finishDecoding("berth claim")
}

var insertOptions = []fencetx.LockOption{fencetx.SkipLocked(), fencetx.Required()}

func getLockOptions(skipsLocked, isRequired bool) []fencetx.LockOption {
	options := insertOptions
	if !isRequired {
		options = options[:1]
	}
	if !skipsLocked {
		options = options[1:]
	}
	return options
}

// queueClaim adds the insert of the first choice of op and, if there are others, their fallback. An insert that
// finds a holder takes a shared lock, so bookings and holds that find the same window taken do not conflict.
func (f *fanOut) queueClaim(op *operation) (hasFallback bool) {
	f.claim = newBerthClaim(&f.id.booking, int(op.entryIndex))
	f.holder = append(f.holder[:0], f.claim.bookingID...)
	f.batch.QueueInsert(op.key, f.holder, getLockOptions(f.claim.skipLocked, f.id.isRequired && len(f.claim.choices) == 1)...)
	hasFallback = len(f.claim.choices) > 1 && !f.hasLongFallback(op)
	if hasFallback {
		claimProcedure.QueueFallback(&f.batch, &f.claim)
	}
	return hasFallback
}

// maxSkipsPerDeadline is how many choices, of two wide-area round trips each, a call tries unless it is long-running.
const maxSkipsPerDeadline = 3

// needsLongRunningCall reports whether the skips of c, or its accesses of other shards, may exceed the deadline.
func (c berthClaim) needsLongRunningCall(tx *fencetx.Tx) bool {
	return len(c.choices) > maxSkipsPerDeadline && (c.skipLocked || c.spansShards(tx))
}

// spansShards reports whether a choice or the fallback record of c has another shard than the first choice.
func (c berthClaim) spansShards(tx *fencetx.Tx) bool {
	fallbackKey := getFallbackKey(c.bookingID, c.requestIndex, c.choices)
	return slices.ContainsFunc(c.choices, func(choice BerthWindow) bool { return !isAtSameShard(tx, fallbackKey, GetWindowKey(choice)) })
}

func isAtSameShard(tx *fencetx.Tx, left, right fencetx.Key) bool {
	// The access of a key reports the error of its Locate.
	leftShard, _ := tx.Locate(left)
	rightShard, _ := tx.Locate(right)
	return leftShard == rightShard
}

// mayBeLongRunningRefusal reports whether err has the code with which a caller that is not long-running is refused a
// long-running call. A failed call has changed nothing, so a repeat without the option is safe for any other cause.
func mayBeLongRunningRefusal(err error) bool { return errors.Is(err, fencetx.ErrInvalidArgument) }

// runLongClaims runs calls in parallel, as long-running calls if tx may start those.
func runLongClaims(ctx context.Context, tx *fencetx.Tx, calls ...fencetx.Call[berthClaim]) []fencetx.Result[outcome] {
	results := claimProcedure.CallAll(ctx, tx, calls, fencetx.WithLongRunning())
	for _, result := range results {
		if !mayBeLongRunningRefusal(result.Err) {
			return results
		}
	}
	return claimProcedure.CallAll(ctx, tx, calls)
}

// hasLongFallback reports whether op is a claim whose fallback runLongFallbacks calls, because a sequence cannot be long-running.
func (f *fanOut) hasLongFallback(op *operation) bool {
	return op.kind == operationClaim && newBerthClaim(&f.id.booking, int(op.entryIndex)).needsLongRunningCall(f.tx)
}

// runLongFallbacks replaces the outcome of each such claim whose first choice was refused.
func (f *fanOut) runLongFallbacks(ctx context.Context, tx *fencetx.Tx, outcomes []outcome) (err error) {
	var calls []fencetx.Call[berthClaim]
	var refused []*outcome
	for index, result := range outcomes {
		if op := &f.operations[result.index]; result.status == outcomeRefused && f.hasLongFallback(op) {
			calls = append(calls, fencetx.Call[berthClaim]{At: op.key, Input: newBerthClaim(&f.id.booking, int(op.entryIndex))})
			refused = append(refused, &outcomes[index])
		}
	}
	if len(calls) == 0 {
		return nil
	}
	for index, result := range runLongClaims(ctx, tx, calls...) {
		refused[index].status, refused[index].number = result.Output.status, result.Output.number
		err = selectError(err, result.Err)
	}
	return err
}

// getClaimOutcome returns the outcome of the steps that queueClaim added from stepIndex on.
func getClaimOutcome(batch *fencetx.Batch, stepIndex int, hasFallback bool, bookingID string) (outcome, error) {
	insertion, err := batch.GetInsertion(stepIndex)
	status, err := classifyInsertion(insertion, err, bookingID)
	result := outcome{status: status}
	if hasFallback && (status == outcomeRefused || err != nil) {
		var fallbackErr error
		result, fallbackErr = claimProcedure.GetOutput(batch, stepIndex+1)
		err = cmp.Or(err, fallbackErr)
	}
	if errors.Is(err, fencetx.ErrWithdrawn) {
		return outcome{status: outcomeWithdrawn}, nil
	}
	return result, err
}

// classifyInsertion returns outcomeDone for a window that was free, outcomeExists for one that bookingID already
// holds, and outcomeRefused for any other.
func classifyInsertion(insertion fencetx.Insertion, err error, bookingID string) (outcomeStatus, error) {
	switch {
	case insertion.Exists && string(insertion.Existing) == bookingID:
		return outcomeExists, nil
	case insertion.Exists || errors.Is(err, fencetx.ErrSkipped):
		return outcomeRefused, nil
	default:
		return outcomeDone, err
	}
}

// claimWindow runs at the shard of the first choice. It takes the first free window after that one or, for an
// overlapping claim, from that one on. Its inserts are not required operations, because a procedure gets the failure of
// one only after a round trip to the root, which its reply would have to follow.
func claimWindow(ctx context.Context, tx *fencetx.Tx, claim berthClaim) (outcome, error) {
	for index, choice := range claim.choices {
		if index == 0 && !claim.isOverlapping || slices.Contains(claim.choices[:index], choice) {
			continue
		}
		status, err := claim.insertChoice(ctx, tx, index)
		if status == outcomeDone || status == outcomeExists && !claim.isOverlapping {
			return outcome{status: status, number: int64(index)}, err
		}
	}
	return outcome{status: outcomeRefused}, nil
}

// insertChoice inserts the window at index. The booking record is written in parallel with the claim, so a fallback record
// says which choice was taken.
func (c berthClaim) insertChoice(ctx context.Context, tx *fencetx.Tx, index int) (outcomeStatus, error) {
	fallbackKey := getFallbackKey(c.bookingID, c.requestIndex, c.choices)
	putFallback := func(ctx context.Context, tx *fencetx.Tx) error { return tx.Put(ctx, fallbackKey, []byte{byte(index)}) }
	var write *fencetx.Future[struct{}]
	switch {
	case index == 0:
	case isAtSameShard(tx, fallbackKey, GetWindowKey(c.choices[0])):
		// Written first, it is replicated while an insert at another shard runs.
		if err := putFallback(ctx, tx); err != nil {
			return outcomeDone, err
		}
	default:
		write = tx.StartChild(ctx, putFallback)
	}
	insertion, err := tx.Insert(ctx, GetWindowKey(c.choices[index]), []byte(c.bookingID), getLockOptions(c.skipLocked, false)...)
	if write != nil {
		if _, err := write.Wait(ctx); err != nil {
			return outcomeDone, err
		}
	}
	return classifyInsertion(insertion, err, c.bookingID)
}

// claimOverlapping serves, in order, the requests that share a window with an earlier one, and stores the index of
// each window taken in choices. In parallel they would race.
func claimOverlapping(ctx context.Context, tx *fencetx.Tx, booking *Booking, choices []byte) error {
	for index := range booking.Berths {
		if err := claimIfOverlapping(ctx, tx, booking, index, choices); err != nil {
			return err
		}
	}
	return nil
}

// claimIfOverlapping is claimOverlapping for the request at index.
func claimIfOverlapping(ctx context.Context, tx *fencetx.Tx, booking *Booking, index int, choices []byte) error {
	if !overlapsEarlierRequest(booking.Berths, index) {
		return nil
	}
	claim := newBerthClaim(booking, index)
	claim.isOverlapping = true
	claim.choices = mergeOwnChoices(claim.choices, selectWindows(booking.Berths, string(choices[:index])))
	result, err := runClaim(ctx, tx, claim)
	if err != nil {
		return err
	}
	if result.status != outcomeDone {
		return newBerthsTakenError(booking, index)
	}
	choices[index] = byte(result.number)
	return nil
}

// mergeOwnChoices returns choices with each window of own, which the booking has taken, replaced by the first such.
// claimWindow tries no window twice, so they cost one access in all, and the other choices keep their indexes.
func mergeOwnChoices(choices, own []BerthWindow) []BerthWindow {
	isOwn := func(choice BerthWindow) bool { return slices.Contains(own, choice) }
	merged, firstIndex := slices.Clone(choices), slices.IndexFunc(choices, isOwn)
	for index, choice := range choices {
		if isOwn(choice) {
			merged[index] = choices[firstIndex]
		}
	}
	return merged
}

// runClaim calls claimWindow at the shard of the first choice.
func runClaim(ctx context.Context, tx *fencetx.Tx, claim berthClaim) (outcome, error) {
	key := GetWindowKey(claim.choices[0])
	if !claim.needsLongRunningCall(tx) {
		return claimProcedure.Call(ctx, tx, key, claim)
	}
	result := runLongClaims(ctx, tx, fencetx.Call[berthClaim]{At: key, Input: claim})[0]
	return result.Output, result.Err
}

// appendReleases appends the release of each berth request of booking.
func appendReleases(operations []operation, booking *Booking) []operation {
	for index := range booking.Berths {
		operations = append(operations, newReleaseOperation(booking, index))
	}
	return operations
}

// newReleaseOperation returns the release of a berth request. It is addressed to the fallback record, if there can be one,
// so that only the delete of the window may need another shard.
func newReleaseOperation(booking *Booking, requestIndex int) operation {
	claim := newBerthClaim(booking, requestIndex)
	data, _ := claim.AppendBinary(make([]byte, 0, 128))
	release := operation{kind: operationRelease, entryIndex: int32(requestIndex), data: string(data), mayAccessOtherShards: len(claim.choices) > 1}
	if release.mayAccessOtherShards {
		release.key = getFallbackKey(claim.bookingID, requestIndex, claim.choices)
	} else {
		release.key = GetWindowKey(claim.choices[0])
	}
	return release
}

// releaseWindow touches no choice but the one that was taken, because a hold may have locked the others.
func releaseWindow(ctx context.Context, tx *fencetx.Tx, op *operation) (choiceIndex byte, _ error) {
	claim, err := decodeBerthClaim(op.data)
	if err != nil {
		return 0, err
	}
	if len(claim.choices) == 1 {
		return 0, tx.Delete(ctx, op.key)
	}
	fallbackKey := op.key
	fallback, err := tx.Get(ctx, fallbackKey, fencetx.ForUpdate())
	if errors.Is(err, fencetx.ErrNotFound) {
		return 0, tx.Delete(ctx, GetWindowKey(claim.choices[0]))
	} else if err != nil {
		return 0, err
	}
	if len(fallback) != 1 || int(fallback[0]) >= len(claim.choices) {
		return 0, newFallbackError(fallbackKey, fallback)
	}
	if err := tx.Delete(ctx, fallbackKey); err != nil {
		return 0, err
	}
	return fallback[0], tx.Delete(ctx, GetWindowKey(claim.choices[fallback[0]]))
}

// listReleasedWindows returns the windows that the operations of appendReleases have freed.
func listReleasedWindows(booking *Booking, operations []operation, outcomes []outcome) []BerthWindow {
	choices := make([]byte, len(booking.Berths))
	for _, result := range outcomes {
		if op := &operations[result.index]; op.kind == operationRelease {
			choices[op.entryIndex] = byte(result.number)
		}
	}
	return selectWindows(booking.Berths, string(choices))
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

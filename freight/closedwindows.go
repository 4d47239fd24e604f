package freight

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// Invariant: WindowRule deletes the record of a window only together with or after raising its berth's first open window
// above it, and no booking takes a window below that. So a freed window is never sold a second time.

// closeWindowsProcedure closes the windows below its input.
var closeWindowsProcedure = fencetx.NewProcedure[BerthWindow, struct{}]("freight.close_windows")

// decodeFirstOpenWindow decodes the record of a berth.
func decodeFirstOpenWindow(record []byte) int64 {
	window, _ := binary.Varint(record[min(1, len(record)):])
	return window
}

// parseWindow is the inverse of GetWindowKey.
func parseWindow(candidate *fencetx.Candidate) (_ BerthWindow, isValid bool) {
	end := strings.LastIndexByte(candidate.ID, '/')
	window, err := strconv.ParseInt(candidate.ID[end+1:], 10, 64)
	return BerthWindow{Site: candidate.Site, Berth: candidate.ID[:max(end, 0)], Window: window}, err == nil && end > 0
}

func selectPastWindows(_ context.Context, _ *fencetx.Tx, criteria fencetx.Criteria, candidates []fencetx.Candidate) error {
	horizon, err := parseHorizon(criteria.Parameters)
	for index := range candidates {
		window, isValid := parseWindow(&candidates[index])
		candidates[index].IsFinished = isValid && window.Window < horizon.BeforeWindow
		// A window has no age. The horizon alone says that it is past.
		candidates[index].IsOld = true
	}
	return err
}

// closeBerths closes each berth up to the highest of its candidates. It keeps those of a berth that an open hold has locked.
func closeBerths(ctx context.Context, tx *fencetx.Tx, candidates []fencetx.Candidate) error {
	var calls []fencetx.Call[BerthWindow]
	callIndexes, berthIndexes := make([]int, len(candidates)), map[fencetx.Key]int{}
	for index := range candidates {
		window, _ := parseWindow(&candidates[index])
		key := GetBerthKey(window.Site, window.Berth)
		if _, hasCall := berthIndexes[key]; !hasCall {
			berthIndexes[key], calls = len(calls), append(calls, fencetx.Call[BerthWindow]{At: key, Input: window})
		}
		callIndexes[index] = berthIndexes[key]
		firstOpen := &calls[callIndexes[index]].Input
		firstOpen.Window = max(firstOpen.Window, window.Window+1)
	}
	results := closeWindowsProcedure.CallAll(ctx, tx, calls)
	for index, callIndex := range callIndexes {
		err := results[callIndex].Err
		if err != nil && !errors.Is(err, fencetx.ErrConflict) {
			return err
		}
		candidates[index].IsFinished = err == nil
	}
	return nil
}

// closeWindows takes the exclusive lock, for which the berth's bookings wait, only if it changes the record.
func closeWindows(ctx context.Context, tx *fencetx.Tx, firstOpen BerthWindow) (struct{}, error) {
	key := GetBerthKey(firstOpen.Site, firstOpen.Berth)
	record, err := tx.Get(ctx, key)
	if err != nil || decodeFirstOpenWindow(record) >= firstOpen.Window {
		return struct{}{}, err
	}
	return struct{}{}, tx.Put(ctx, key, binary.AppendVarint([]byte{recordVersion}, firstOpen.Window))
}

// listClosedChoices returns the choices of booking that the outcomes of its operationCheckBerth show as closed.
func listClosedChoices(booking *Booking, operations []operation, outcomes []outcome) (closed []BerthWindow) {
	for _, result := range outcomes {
		op := &operations[result.index]
		if op.kind != operationCheckBerth {
			continue
		}
		if choice := booking.Berths[op.entryIndex].Choices[op.choiceIndex]; choice.Window < result.number {
			closed = append(closed, choice)
		}
	}
	return closed
}

// checkOpenWindows returns ErrWindowClosed if choices selects one of closed.
func checkOpenWindows(booking *Booking, choices []byte, closed []BerthWindow) error {
	for index, choice := range choices {
		if window := booking.Berths[index].Choices[choice]; slices.Contains(closed, window) {
			return newError(ErrWindowClosed, "berths[%d].choices[%d]: "+choiceFormat+" is past, and archiving has closed it",
				index, choice, window.Berth, window.Window, window.Site)
		}
	}
	return nil
}

// keepHeldWindows is claimOverlapping and checkOpenWindows for an amendment, which may keep each window of held, closed or
// not. A request that has taken a closed choice continues to a later one of held, before the next request can take that.
func keepHeldWindows(ctx context.Context, tx *fencetx.Tx, booking *Booking, choices []byte, held, closed []BerthWindow) error {
	isHeld := func(window BerthWindow) bool { return slices.Contains(held, window) }
	closed = slices.DeleteFunc(closed, isHeld)
	for index, request := range booking.Berths {
		if err := claimIfOverlapping(ctx, tx, booking, index, choices); err != nil {
			return err
		}
		taken := request.Choices[choices[index]]
		if !slices.Contains(closed, taken) {
			continue
		}
		selected := selectWindows(booking.Berths, string(choices[:index]))
		keptIndex := slices.IndexFunc(request.Choices, func(window BerthWindow) bool {
			return isHeld(window) && !slices.Contains(selected, window)
		})
		if keptIndex <= int(choices[index]) {
			continue
		}
		choices[index] = byte(keptIndex)
		err := cmp.Or(
			tx.Delete(ctx, GetWindowKey(taken)),
			tx.Put(ctx, GetWindowKey(request.Choices[keptIndex]), []byte(booking.ID)),
			tx.Put(ctx, getFallbackKey(booking.ID, index, request.Choices), choices[index:index+1]))
		if err != nil {
			return err
		}
	}
	return checkOpenWindows(booking, choices, closed)
}

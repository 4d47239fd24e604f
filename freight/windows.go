package freight

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/galloway-freight/fencetx"
)

const (
	// MaxListedWindows is the highest WindowQuery.Limit.
	MaxListedWindows = 1000
	// One page reads at most maxWindowRounds batches of windows. Each is four times as long as the last, up to maxWindowBatch.
	maxWindowRounds = 6
	maxWindowBatch  = 4000
	// After a first round of more than slowRoundDuration, the second has maxWindowBatch, because it may be the last.
	slowRoundDuration = 200 * time.Millisecond
)

// FindFreeWindowsProcedure is Client.FindFreeWindows for an application's own transaction, which it leaves with a
// shared lock on each window that it has read.
var FindFreeWindowsProcedure = fencetx.NewProcedure[WindowQuery, WindowPage]("freight.v1.find_free_windows")

// WindowQuery selects the first free windows of a berth that are at least StartWindow and, unless EndWindow is 0, below that.
type WindowQuery struct {
	Site        string `json:"site"`
	Berth       string `json:"berth"`
	StartWindow int64  `json:"startWindow"`
	EndWindow   int64  `json:"endWindow"`
	// Limit bounds the page, and 0 means fencetx.DefaultPageLimit.
	Limit int `json:"limit"`
}

// WindowPage has free windows in ascending order.
type WindowPage struct {
	Windows []int64 `json:"windows"`
	// NextWindow is the StartWindow of the next page, or 0 after the last. Any page may have fewer windows than its limit, or none.
	NextWindow int64             `json:"nextWindow"`
	Timestamp  fencetx.Timestamp `json:"-"`
}

func (q *WindowQuery) validateFields() error {
	if q.EndWindow != 0 && q.EndWindow < q.StartWindow {
		return newInvalidError("endWindow %d is below startWindow %d", q.EndWindow, q.StartWindow)
	}
	return cmp.Or(validateEntry(q.Site, "berth", q.Berth, "startWindow", q.StartWindow, 0), validateLimit(q.Limit, MaxListedWindows))
}

// FindFreeWindows returns one page, from a state that has every acknowledged commit. Like a quote, it ignores holds.
func (c *Client) FindFreeWindows(ctx context.Context, query WindowQuery) (WindowPage, error) {
	if err := query.validateFields(); err != nil {
		return WindowPage{}, err
	}
	var info fencetx.RunInfo
	page, err := FindFreeWindowsProcedure.Run(ctx, c.cluster, query, newReadOptions(&info)...)
	page.Timestamp = info.Timestamp
	return page, err
}

// findFreeWindows reads each window by its key. The names have decimal numbers, so a range of windows is no range of names.
func (c *composer) findFreeWindows(ctx context.Context, tx *fencetx.Tx, query WindowQuery) (WindowPage, error) {
	if err := query.validateFields(); err != nil {
		return WindowPage{}, err
	}
	berth := Record{Site: query.Site, ID: query.Berth}
	if err := c.newResolver(tx).resolveRecord(ctx, KindBerth, &berth); err != nil {
		return WindowPage{}, err
	}
	// The bounds are unsigned, because the end of an unbounded range is one above the highest window.
	limit, next, end := cmp.Or(query.Limit, fencetx.DefaultPageLimit), uint64(query.StartWindow), cmp.Or(uint64(query.EndWindow), math.MaxInt64+1)
	page, batchLength := WindowPage{Windows: []int64{}}, uint64(limit+limit/4+8)
	for round, startTime := 0, time.Now(); round < maxWindowRounds && hasTimeForRound(round, startTime); round++ {
		isFree, firstOpen, err := readFreeWindows(ctx, tx, berth, int64(next), int64(min(batchLength, end-next)))
		if err != nil {
			return WindowPage{}, err
		}
		for index := 0; index < len(isFree) && len(page.Windows) < limit; index++ {
			if isFree[index] && int64(next) >= firstOpen {
				page.Windows = append(page.Windows, int64(next))
			}
			next++
		}
		next = max(next, uint64(max(firstOpen, 0)))
		if next >= end {
			return page, nil
		}
		if len(page.Windows) == limit {
			break
		}
		batchLength = min(4*batchLength, maxWindowBatch)
		if round == 0 && time.Since(startTime) > slowRoundDuration {
			batchLength = maxWindowBatch
		}
	}
	page.NextWindow = int64(next)
	return page, nil
}

// readFreeWindows reads count windows from start on, and fails if the berth does not exist.
func readFreeWindows(ctx context.Context, tx *fencetx.Tx, berth Record, start, count int64) (isFree []bool, firstOpen int64, _ error) {
	reads := []operation{{kind: operationCheckBerth, key: GetBerthKey(berth.Site, berth.ID)}}
	var keys keyBuilder
	for offset := range count {
		window := BerthWindow{Site: berth.Site, Berth: berth.ID, Window: start + offset}
		reads = append(reads, operation{kind: operationRead, key: keys.buildWindowKey(window)})
	}
	outcomes, err := executeOperations(ctx, tx, reads)
	isFree = make([]bool, count)
	for _, result := range outcomes {
		if result.index > 0 {
			isFree[result.index-1] = result.status == outcomeAbsent
		} else if result.isUnknownRecord() {
			return nil, 0, newUnknownRecordError("request", "berth", reads[0].key, result.status)
		} else {
			firstOpen = result.number
		}
	}
	return isFree, firstOpen, err
}

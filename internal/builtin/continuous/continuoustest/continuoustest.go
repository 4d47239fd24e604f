// Package continuoustest runs transfers between counters, and compares restored points with their acknowledgements.
package continuoustest

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const (
	countersPerSite, workerCount = 6, 4
	transferTimeout              = 20 * time.Second
)

// State has the value of each record, all of which are counters.
type State map[fencetx.Key]int64

// transfer moves an amount between two counters, creates a receipt and a marker, and deletes an earlier marker.
type transfer struct {
	source, target, receipt, marker, previousMarker fencetx.Key
	amount                                          int64
	// acknowledgedAt is zero if the transaction has failed or has an unknown outcome.
	startedAt, acknowledgedAt time.Time
}

// Load is a running workload.
type Load struct {
	t        *testing.T
	counters []fencetx.Key
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mutex     sync.Mutex
	transfers []*transfer
}

// StartLoad runs transfers through client until Stop, with a pause after each.
func StartLoad(t *testing.T, client *fencetx.Client, sites []string, pause time.Duration) *Load {
	stopped, cancel := context.WithCancel(t.Context())
	l := &Load{t: t, cancel: cancel}
	for _, site := range append(slices.Clone(sites), "") {
		for index := range countersPerSite {
			l.counters = append(l.counters, fencetx.Key{Site: site, Name: fmt.Sprint("counter/", index)})
		}
	}
	storagetest.RequireNoError(t, client.RunTransaction(t.Context(), func(ctx context.Context, tx *fencetx.Tx) (err error) {
		for index := 0; index < len(l.counters) && err == nil; index++ {
			err = tx.PutCounter(ctx, l.counters[index], 0)
		}
		return err
	}))
	for worker := range workerCount {
		l.workers.Go(func() {
			random, marker := rand.New(rand.NewPCG(1, uint64(worker))), fencetx.Key{Name: fmt.Sprint("absent/", worker)}
			for ; stopped.Err() == nil; time.Sleep(pause) {
				marker = l.runTransfer(client, random, marker)
			}
		})
	}
	t.Cleanup(l.Stop)
	return l
}

// runTransfer returns the last acknowledged marker.
func (l *Load) runTransfer(client *fencetx.Client, random *rand.Rand, previousMarker fencetx.Key) fencetx.Key {
	selectCounter := func() fencetx.Key { return l.counters[random.IntN(len(l.counters))] }
	l.mutex.Lock()
	next := &transfer{source: selectCounter(), target: selectCounter(), amount: 1 + random.Int64N(1000), previousMarker: previousMarker, startedAt: time.Now(),
		receipt: fencetx.Key{Site: selectCounter().Site, Name: fmt.Sprint("receipt/", len(l.transfers))},
		marker:  fencetx.Key{Site: selectCounter().Site, Name: fmt.Sprint("marker/", len(l.transfers))}}
	l.transfers = append(l.transfers, next)
	l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(l.t.Context(), transferTimeout)
	defer cancel()
	err := client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		for _, write := range []func() error{
			func() error { return tx.Add(ctx, next.source, -next.amount, math.MinInt64, math.MaxInt64) },
			func() error { return tx.Add(ctx, next.target, next.amount, math.MinInt64, math.MaxInt64) },
			func() error { return tx.PutCounter(ctx, next.receipt, next.amount) },
			func() error { return tx.PutCounter(ctx, next.marker, 1) },
			func() error { return tx.Delete(ctx, previousMarker) },
		} {
			if err := write(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return previousMarker
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next.acknowledgedAt = time.Now()
	return next.marker
}

// Stop waits for the running transfers.
func (l *Load) Stop() {
	l.cancel()
	l.workers.Wait()
}

// CountAcknowledged returns the number of transfers that were acknowledged after since.
func (l *Load) CountAcknowledged(since time.Time) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, candidate := range l.transfers {
		if candidate.acknowledgedAt.After(since) {
			count++
		}
	}
	return count
}

// CheckState fails the test unless actual is exactly the result of some whole transfers, among which are all that
// were acknowledged before earliest and none that began after latest.
func (l *Load) CheckState(actual State, earliest, latest time.Time) {
	l.t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expected := State{}
	for _, counter := range l.counters {
		expected[counter] = 0
	}
	for _, candidate := range l.transfers {
		switch _, isRestored := actual[candidate.receipt]; {
		case isRestored && candidate.startedAt.After(latest):
			l.t.Fatalf("the state up to %s has %v, which began at %s", latest, candidate.receipt, candidate.startedAt)
		case isRestored:
			expected[candidate.source] -= candidate.amount
			expected[candidate.target] += candidate.amount
			expected[candidate.receipt], expected[candidate.marker] = candidate.amount, 1
			delete(expected, candidate.previousMarker)
		case !candidate.acknowledgedAt.IsZero() && candidate.acknowledgedAt.Before(earliest):
			l.t.Fatalf("the state of %s lacks %v, which was acknowledged at %s", earliest, candidate.receipt, candidate.acknowledgedAt)
		}
	}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected))) {
		actualValue, isActual := actual[key]
		if expectedValue, isExpected := expected[key]; isActual != isExpected || actualValue != expectedValue {
			l.t.Fatalf("in the state of %s, %v is %d (exists: %t), expected %d (exists: %t)", earliest, key, actualValue, isActual, expectedValue, isExpected)
		}
	}
}

// CheckPlan is CheckState for the records of plan.
func (l *Load) CheckPlan(plan *continuous.Plan) {
	l.t.Helper()
	actual := State{}
	storagetest.RequireNoError(l.t, plan.VisitRecords(l.t.Context(), func(site string, records []protocol.Record) error {
		for _, record := range records {
			key := fencetx.Key{Name: record.Key.Name}
			if record.Key.Space.BelongsToSite() {
				key.Site = site
			}
			if _, isRepeated := actual[key]; isRepeated {
				return fmt.Errorf("point %d has %v twice", plan.Number, key)
			}
			actual[key] = record.Value.Counter
		}
		return nil
	}))
	l.CheckState(actual, plan.Time, plan.Header.CreatedAt)
}

// CheckPeriod checks the restore of every step from start to end, and returns the error for each time that is refused.
func (l *Load) CheckPeriod(destination *continuous.Destination, start, end time.Time, step time.Duration) (refusals []error) {
	l.t.Helper()
	var checkedNumber uint64
	for at := start; at.Before(end); at = at.Add(step) {
		plan, err := destination.SelectTime(l.t.Context(), at)
		if err != nil {
			refusals = append(refusals, err)
			continue
		}
		if plan.Header.CreatedAt.After(at) || at.Sub(plan.Time) > continuous.MaxPointAge {
			l.t.Fatalf("time %s selects the point from %s to %s", at, plan.Time, plan.Header.CreatedAt)
		}
		if plan.Number != checkedNumber {
			l.CheckPlan(plan)
		}
		checkedNumber = plan.Number
	}
	return refusals
}

// ReadState scans the sites and the global records of a cluster.
func ReadState(t *testing.T, client *fencetx.Client, sites []string) State {
	t.Helper()
	state := State{}
	for _, site := range append(slices.Clone(sites), "") {
		for record, err := range client.Scan(t.Context(), fencetx.Key{Site: site}) {
			storagetest.RequireNoError(t, err)
			state[record.Key] = record.Counter
		}
	}
	return state
}

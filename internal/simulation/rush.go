package simulation

import (
	"context"
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxRushCount bounds the rushes of one seed.
const maxRushCount = 3

// runCounterContention runs overlapping required decreases and refunds of two new counters, so that they become scarce.
func (w *workload) runCounterContention() {
	w.rushCount++
	if w.rushCount > maxRushCount {
		return
	}
	var counters []*record
	var writes []access
	for range 2 {
		counter := w.records.addRecord("c", drawElement(w.generator, w.shards...))
		counter.ceiling = 8
		counters, writes = append(counters, counter), append(writes, newPut(counter, w.drawCounterValue(counter)))
	}
	runRoot := func(body func(*scope) error) {
		root := w.newTransaction(false)
		root.body = body
		w.runOneShot(w.drawNode(), root, protocol.Request{}, w.drawBool(w.config.CancelProbability/2))
	}
	runRoot(newParallelBody(writes))
	interval := w.drawDuration(time.Millisecond, 30*time.Millisecond)
	var tasks []*harness.ClientTask
	for range w.drawInt(10, 60) {
		tasks = append(tasks, w.cluster.Spawn(func() { runRoot(w.drawRushBody(counters)) }))
		w.cluster.Sleep(w.cluster.DrawDuration(interval))
	}
	for _, task := range tasks {
		task.Wait()
	}
}

// drawRushBody returns a root that refunds or decreases one or both counters. Some try to commit after a failure.
func (w *workload) drawRushBody(counters []*record) func(*scope) error {
	sign, ignoresFailure := drawElement[int64](w.generator, -1, -1, 1), w.drawBool(0.3)
	var adds []access
	for _, counter := range drawElement(w.generator, counters, counters, counters[:1], counters[1:]) {
		adds = append(adds, newAccess(counter, protocol.Operation{Kind: protocol.OperationAdd, Delta: sign * (1 + w.Int64N(3)),
			Ceiling: math.MaxInt64, IsRequired: sign < 0}))
	}
	body := drawElement(w.generator, newBatchBody(adds), newBatchBody(adds), newParallelBody(adds), newSequentialBody(adds...))
	return func(s *scope) error {
		if err := body(s); !ignoresFailure {
			return err
		}
		return nil
	}
}

// newBatchBody returns a body that executes accesses as parallel calls of operations, and fails if one does.
func newBatchBody(accesses []access) func(*scope) error {
	return func(s *scope) (lastErr error) {
		var calls []activity.Call
		var steps []*history.Step
		for _, next := range accesses {
			var arguments wire.Writer
			protocol.PutOperation(&arguments, &next.operation)
			calls = append(calls, activity.Call{Shard: next.record.shard, IsOperation: true, Arguments: arguments.Data})
			steps = append(steps, s.startOperation(next))
		}
		results, wasFenced, lifetime := make([]activity.Result, len(calls)), s.isFenced(), s.startBoundedSpan(s.transaction)
		s.activity.RunCalls(context.Background(), calls, results)
		lifetime.end = s.cluster.GetTime()
		for index, result := range results {
			isUndetermined := !wasFenced && s.isFenced()
			s.recordOperationResult(steps[index], accesses[index].record, protocol.Value{}, txerror.Convert(result.Err), isUndetermined)
			if result.Err != nil {
				lastErr = result.Err
			}
		}
		return lastErr
	}
}

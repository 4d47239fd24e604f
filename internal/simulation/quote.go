package simulation

import (
	"sort"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
)

// quotedCounterCount is the number of counters that a seed with quotes adds to its records.
const quotedCounterCount = 8

// quoter runs snapshots that may read the nodes' copies of replicated counters (rule N16), and keeps changing those counters.
type quoter struct {
	*workload
	counters []*record
	// samples relates the simulated time to the history's sequence numbers, in ascending order.
	samples []sequenceSample
}

type sequenceSample struct {
	time     time.Duration
	sequence history.Sequence
}

// newQuoter adds its counters to the records that all other transactions use.
func newQuoter(w *workload) *quoter {
	q := &quoter{workload: w}
	w.hasCopies = true
	for range quotedCounterCount {
		counter := w.records.addRecord("q", drawElement(w.generator, w.shards...))
		counter.ceiling = 1000
		q.counters, w.records.unpaired = append(q.counters, counter), append(w.records.unpaired, counter)
	}
	return q
}

// runWriter changes several counters in each transaction, until the workload stops.
func (q *quoter) runWriter() {
	for !q.isStopping {
		q.cluster.Sleep(q.drawDuration(10*time.Millisecond, 200*time.Millisecond))
		var writes []access
		for _, index := range q.Perm(len(q.counters))[:3] {
			target := q.counters[index]
			add := newAccess(target, protocol.Operation{Kind: protocol.OperationAdd, Delta: int64(q.drawInt(-9, 9)), Ceiling: target.ceiling})
			writes = append(writes, drawElement(q.generator, add, add, add, newPut(target, q.drawCounterValue(target))))
		}
		root := q.newTransaction(false)
		root.body = newParallelBody(writes)
		q.runOneShot(q.drawNode(), root, protocol.Request{}, false)
	}
}

// runReader sends quotes until the workload stops. It rarely changes its node, so that the node's copies fill.
func (q *quoter) runReader() {
	node := q.drawNode()
	for !q.isStopping {
		q.cluster.Sleep(q.drawDuration(10*time.Millisecond, 200*time.Millisecond))
		if q.drawBool(0.01) || node.IsStopped() {
			node = q.drawNode()
		}
		root, isLocal, sentAt := q.newTransaction(true), true, q.cluster.GetTime()
		q.samples = append(q.samples, sequenceSample{time: sentAt, sequence: q.newSequence()})
		root.body = func(s *scope) error {
			defer func(startedAt time.Duration) { isLocal = s.cluster.GetTime() == startedAt }(s.cluster.GetTime())
			for range s.drawInt(1, 4) {
				if err := s.executeAccess(newGet(drawElement(s.generator, q.counters...))); err != nil {
					return err
				}
			}
			return nil
		}
		request := protocol.Request{MaxStaleness: countercopy.MaxAge, MinTimestamp: drawElement(q.generator, 0, 0, 0, 0, q.lastCommit)}
		if response := q.runOneShot(node, root, request, false); response.Err != nil {
			continue
		}
		if isLocal {
			q.statistics.LocalSnapshots++
		}
		// A node whose clocks all run slowly cannot measure an age, until it has compared them with its peers.
		if !q.faults.config.HasClockFaults {
			root.lastRun.transaction.FreshFrom = q.findSequence(sentAt - countercopy.MaxAge)
		}
	}
}

// findSequence returns a sequence number that was issued at or before limit, or 0.
func (q *quoter) findSequence(limit time.Duration) history.Sequence {
	index := sort.Search(len(q.samples), func(index int) bool { return q.samples[index].time > limit })
	if index == 0 {
		return 0
	}
	return q.samples[index-1].sequence
}

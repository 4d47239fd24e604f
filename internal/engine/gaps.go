package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ListGapReports returns a report for each shard that the node leads.
func (e *Engine) ListGapReports() (reports []gap.Report) {
	for _, executor := range e.executors {
		executor.mutex.Lock()
		for _, replica := range executor.shards {
			if report, isLeader := replica.GetGapReport(); isLeader {
				reports = append(reports, report)
			}
		}
		executor.mutex.Unlock()
	}
	return reports
}

// DiscardGaps is shard.Replica.DiscardGaps for the node's replica of shard. ListGapReports shows the result.
func (e *Engine) DiscardGaps(shard ident.GroupID) {
	executor := e.findExecutor(shard)
	executor.mutex.Lock()
	defer executor.mutex.Unlock()
	if m := executor.machines[shard]; m != nil && m.shard != nil && !executor.isClosed {
		m.shard.DiscardGaps()
		executor.wakeLoop()
	}
}

// getSettled returns the recovery.Replica.Settled of a hosted group. The caller holds the engine's mutex.
func (e *Engine) getSettled(group ident.GroupID) clock.Timestamp {
	m := e.machines[slices.IndexFunc(e.machines, func(m *machine) bool { return m.group == group })]
	defer m.lockReplica()()
	return m.replica.(interface{ GetSettled() clock.Timestamp }).GetSettled()
}

package engine

import (
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// setUnfinishedRestores precedes the opening of the replicas.
func (e *Engine) setUnfinishedRestores(plan *recovery.Plan) {
	e.followerEnv.UnfinishedRestores = plan.GetUnfinishedRestores()
	for _, executor := range e.GetExecutors() {
		executor.env.UnfinishedRestores = e.followerEnv.UnfinishedRestores
	}
}

// getRestoreMarker returns the zero value unless group is a hosted shard with a readable marker. The caller holds the engine's mutex.
func (e *Engine) getRestoreMarker(group ident.GroupID) (marker protocol.RestoreMarker) {
	for _, m := range e.machines {
		if m.group == group && m.shard != nil {
			unlock := m.lockReplica()
			marker, _ = m.shard.GetRestoreMarker()
			unlock()
		}
	}
	return marker
}

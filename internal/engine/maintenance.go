package engine

import "github.com/galloway-freight/fencetx/internal/protocol"

// runMaintenance runs the periodic work of each subsystem, once in each maintenanceInterval.
func (e *Engine) runMaintenance() {
	if !e.instance.Own.IsValid() {
		e.resolveInstance()
	}
	e.denylistDueNodes()
	e.resignFailedLeaders()
	e.progress.RunTimers()
	e.revocations.RemoveExpired()
	e.maintainClock()
	e.maintainLinks()
	e.maintainTopology()
	e.reconcileGroups()
	e.releaseMemory()
	e.continueIndexWork()
}

// releaseMemory shrinks the followers' caches and the unsaved writes under memory pressure. A leader shrinks its own cache.
func (e *Engine) releaseMemory() {
	if e.GetMemoryPressure() == protocol.MemoryNormal {
		return
	}
	e.host.ExpediteCheckpoints()
	for _, m := range e.machines {
		if m.isOnLoop() {
			m.shard.ReleaseMemory()
		}
	}
}

// GetMemoryPressure returns the result of Config.GetMemoryPressure, raised by the reservations for commits. It needs no mutex.
func (e *Engine) GetMemoryPressure() protocol.MemoryPressure {
	return e.followerEnv.ReadMemoryPressure()
}

// continueIndexWork gives a slow index function its next turn on the store's goroutine, behind the other groups' checkpoints.
func (e *Engine) continueIndexWork() {
	for _, m := range e.machines {
		if m.shard != nil && m.shard.GetIndexStatus().IsBehind() {
			e.host.AdvanceCheckpoint(m.group)
		}
	}
}

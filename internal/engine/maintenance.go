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

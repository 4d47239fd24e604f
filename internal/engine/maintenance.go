package engine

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
}

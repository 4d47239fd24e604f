package recovery

import (
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
)

// ReportCache has the last report of a frozen or stopped directory, whose contents do not change. Such a report takes
// a replay of the whole log, and each status command may ask for one. The zero value is ready for concurrent use.
type ReportCache struct{ last, running atomic.Pointer[Report] }

// StoreRunningReport keeps the last report of the engine that a freeze has stopped, with the State after that freeze. It
// outlasts a command whose timeout ends before the replay.
func (c *ReportCache) StoreRunningReport(report Report) { c.running.Store(&report) }

// StoreReport completes report with the recovery states of the running report, and replaces the cached one.
func (c *ReportCache) StoreReport(report Report) {
	if running := c.running.Load(); describesContents(running, report.State) {
		report.CopyRecoveryStates(*running)
	}
	c.last.Store(&report)
}

// FindReport returns the cached report, unless the directory has had other contents than it has in state.
func (c *ReportCache) FindReport(state generation.State) (report Report, isFound bool) {
	last := c.last.Load()
	if !describesContents(last, state) {
		return Report{}, false
	}
	report = *last
	report.State = state
	return report, true
}

func describesContents(report *Report, state generation.State) bool {
	return report != nil && report.State.Token == state.Token && report.State.Generation == state.Generation
}

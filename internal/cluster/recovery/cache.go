package recovery

import (
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
)

// ReportCache has the last report of a frozen or stopped directory, whose contents do not change. Such a report takes
// a replay of the whole log, and each status command may ask for one. The zero value is ready for concurrent use.
type ReportCache struct{ last atomic.Pointer[Report] }

// StoreReport replaces the cached report.
func (c *ReportCache) StoreReport(report Report) { c.last.Store(&report) }

// FindReport returns the cached report, unless the directory has had other contents than it has in state.
func (c *ReportCache) FindReport(state generation.State) (report Report, isFound bool) {
	last := c.last.Load()
	if last == nil || last.State.Token != state.Token || last.State.Generation != state.Generation {
		return Report{}, false
	}
	report = *last
	report.State = state
	return report, true
}

package engine

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/headroom"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// updateHeadroom follows each window of the health monitor.
func (e *Engine) updateHeadroom() {
	if !e.hasSpareProcessors || e.readMachineLoad == nil || e.getBusyTime == nil {
		return
	}
	e.headroom.RecordSync(e.host.GetSyncDuration())
	if now := e.clock.GetElapsed(); e.headroom.IsReadingDue(now) {
		machine := e.readMachineLoad()
		reading := headroom.Reading{Elapsed: now, CoreCount: machine.CoreCount, IdleTime: machine.IdleTime}
		for index := LoopIndex; index < len(e.ports); index++ {
			reading.BusyTimes = append(reading.BusyTimes, e.getBusyTime(index))
		}
		e.headroom.RecordReading(reading)
	}
	// More entries and queries would also load the relays, whose reports the node does not consult.
	e.health.SetHasHeadroom(e.headroom.HasHeadroom() && !e.router.HasRelays())
}

// scaleFrameInterval is link.Config.ScaleInterval. A frame costs both ends, so both need headroom.
func (e *Engine) scaleFrameInterval(peer ident.NodeID, interval time.Duration) time.Duration {
	return headroom.ScaleInterval(interval, e.health.HasHeadroom(e.self) && e.health.HasHeadroom(peer))
}

// selectProposalInterval requires headroom of each node that syncs the entries.
func (e *Engine) selectProposalInterval() time.Duration {
	lacksHeadroom := func(node ident.NodeID) bool { return !e.health.HasHeadroom(node) }
	isLimited := func(m *machine) bool {
		return m.isLeading && slices.ContainsFunc(e.topology.GetGroup(m.group).Replicas, lacksHeadroom)
	}
	return headroom.ScaleInterval(e.settings.ProposalInterval, !lacksHeadroom(e.self) && !slices.ContainsFunc(e.machines, isLimited))
}

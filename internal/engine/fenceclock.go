package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

func (e *Engine) initFence(config *Config, minTimestamp clock.Timestamp) {
	e.incarnation = e.newIncarnation()
	usesWallClock := e.settings.GetPolicy().UsesWallClock
	e.clock = clock.New(config.Clock, usesWallClock)
	// No recovery sets the wall clock back, and a clock above it would no longer follow it.
	if !usesWallClock {
		e.clock.MergeDurable(minTimestamp)
	}
	e.revocations = revocation.NewSet(e.clock, len(config.Topology.Groups), func(revocation.Revocation) {})
}

// maintainClock compares the clock with its peers, and rewinds it if it is far ahead and the node leads no group.
func (e *Engine) maintainClock() {
	e.clock.Evaluate()
	if e.clock.CanRewind() && !slices.ContainsFunc(e.machines, func(m *machine) bool { return m.isLeading }) {
		e.rewindClock()
	}
}

// hasClockCaughtUp reports that the clock has merged every Raft peer, and that the log has every commit of the node's
// coordinators. It does not wait for the shards' data, whose copy may take minutes.
func (e *Engine) hasClockCaughtUp() bool {
	isRecovering := func(m *machine) bool { return m.shard == nil && e.host.IsRecoveringVoter(m.group) }
	isSoleVoter := len(e.machines) > 0 && !hasRaftPeer(e.topology, e.self)
	return (e.links.HasHeardPeer() || isSoleVoter) && e.host.HasJoinedAll() && !slices.ContainsFunc(e.machines, isRecovering)
}

// rewindClock requires that the node leads no group.
func (e *Engine) rewindClock() {
	executors := e.lockExecutors()
	defer e.unlockExecutors()
	// The executors' last entries may have raised the clock's floor.
	if !e.clock.CanRewind() {
		return
	}
	e.logger.Warn("the fence clock is far ahead of its peers and is rewound", "now", int64(e.clock.GetNow()))
	e.incarnation = e.newIncarnation()
	e.links.Restart(e.incarnation)
	e.router.Restart(uint32(e.incarnation))
	e.clock.Rewind()
	e.rounds.nextRoundAt = 0
	for _, executor := range executors {
		executor.resetActivities(txerror.New(txerror.Unavailable, "the node's clock was far ahead of its peers"))
		executor.env.Links.Restart(e.incarnation)
		executor.nextRoundAt = 0
		*executor.clock = clock.Clock{}
		executor.clock.MergeState(e.clock.GetState())
	}
}

package engine

import (
	"math"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// exitMargin covers the batching and the queues of a round trip.
	exitMargin = 200 * time.Millisecond
	// exitTimeout bounds the wait for peers that have no other route.
	exitTimeout = 3 * time.Second
	// stalledPeerTimeout outlasts an election and the start of a detour, either of which fails a stalled peer's calls.
	stalledPeerTimeout = time.Second
)

// exitState is the last phase of a drain, in which the node still refuses calls and relays frames. A refused call is
// sent again, but one that meets a closed connection aborts its transaction. The times are local.
type exitState struct {
	// announcedLeaders is nil before the phase.
	announcedLeaders                   map[ident.GroupID]ident.NodeID
	startedAt, announcedAt, quietSince time.Duration
	// inputCount is the number of calls and relayed frames at quietSince.
	inputCount   uint64
	hasWithdrawn bool
}

// AdvanceDrain reports whether the node can stop without aborting a transaction. The caller polls it after Drain.
func (e *Engine) AdvanceDrain() (isDrained bool) {
	if hasWork(e.GetStatus()) {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer e.wakeDriver()
	state, now := &e.exit, e.clock.GetElapsed()
	if state.announcedLeaders == nil {
		*state = exitState{announcedLeaders: map[ident.GroupID]ident.NodeID{}, startedAt: now, quietSince: now}
	}
	var inputCount uint64
	if state.hasWithdrawn {
		inputCount = e.counters.RelayedFrames
	}
	for _, executor := range e.lockExecutors() {
		inputCount += executor.callCount
	}
	defer e.unlockExecutors()
	if hasAnnounced := e.announceLeaders(); hasAnnounced {
		state.announcedAt, state.quietSince = now, max(now, state.quietSince)
	}
	if inputCount != state.inputCount {
		state.inputCount, state.quietSince = inputCount, max(now, state.quietSince)
	}
	roundTrip := e.estimateLongestRoundTrip()
	hasStalledPeer := now-state.startedAt < stalledPeerTimeout && e.probeUnheardPeers(state.announcedAt+roundTrip)
	isQuiet := !hasStalledPeer && now-state.quietSince >= roundTrip+exitMargin
	// A change of path delays frames, so it waits until no peer expects a refusal.
	if isQuiet && !state.hasWithdrawn && e.router.WithdrawRelay() {
		state.hasWithdrawn, state.quietSince, isQuiet = true, now, false
	}
	return isQuiet || now-state.startedAt >= exitTimeout
}

// probeUnheardPeers reports whether a connected peer has sent no frame since the local time since. Its calls may be in flight.
func (e *Engine) probeUnheardPeers(since time.Duration) (exists bool) {
	for _, node := range e.topology.ListMembers() {
		if state := e.links.GetPeerState(node.ID); e.isPeer(node.ID) && state.Incarnation != 0 && state.LastHeard < since {
			exists = true
			e.host.ProbeNode(node.ID)
		}
	}
	return exists
}

func hasWork(status Status) bool {
	return slices.ContainsFunc(status.Groups, func(group consensus.GroupStatus) bool { return group.Role == consensus.RoleLeader }) ||
		slices.ContainsFunc(status.Coordinators, func(usage protocol.Usage) bool { return usage.Roots > 0 }) || status.RemoteActivities > 0
}

// announceLeaders also reaches the idle peers, which the announcement of a handover omits.
func (e *Engine) announceLeaders() (hasAnnounced bool) {
	for _, m := range e.machines {
		executor := m.port.executor
		if info := executor.newRouteInfo(m.group); info.Leader != 0 && info.Leader != e.exit.announcedLeaders[m.group] {
			e.exit.announcedLeaders[m.group], hasAnnounced = info.Leader, true
			executor.env.Links.SendToRecentPeers(math.MaxInt64, info)
		}
	}
	return hasAnnounced
}

// estimateLongestRoundTrip takes the configured and the measured values, because either may be absent.
func (e *Engine) estimateLongestRoundTrip() (longest time.Duration) {
	site := e.topology.GetNode(e.self).Site
	for _, node := range e.topology.ListMembers() {
		longest = max(longest, e.topology.GetRoundTrip(site, node.Site))
		if roundTrip, isMeasured := e.clock.GetRoundTrip(node.ID); isMeasured && e.links.GetPeerState(node.ID).Incarnation != 0 {
			// A restart or a clock step can distort one measurement by any amount.
			longest = max(longest, min(roundTrip, exitTimeout/6))
		}
	}
	return longest
}

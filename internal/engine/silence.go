package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// PeerProbeInterval separates the calls of ProbePeers.
	PeerProbeInterval = 500 * time.Millisecond
	// silentPeerTimeout outlasts the change to a detour or to another relay.
	silentPeerTimeout = 2500 * time.Millisecond
)

// ProbePeers asks each idle peer for a frame, so that Status.SilentPeers does not depend on the load.
func (e *Engine) ProbePeers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now, self, previous := e.clock.GetElapsed(), e.topology.GetNode(e.self), e.probeTimes
	e.probeTimes = make(map[ident.NodeID]time.Duration, len(previous))
	for _, node := range e.topology.ListMembers() {
		if self.IsRemoved || !e.isPeer(node.ID) || !e.peers.IsProbed(node.ID) {
			continue
		}
		lastHeard := e.links.GetPeerState(node.ID).LastHeard
		probedAt, wasProbed := previous[node.ID]
		if !wasProbed || lastHeard > probedAt {
			probedAt = now
		}
		if e.probeTimes[node.ID] = probedAt; now-lastHeard >= PeerProbeInterval {
			e.host.ProbeNode(node.ID)
		}
	}
}

func (e *Engine) addSilentPeers(status *Status) {
	for _, peer := range slices.Sorted(maps.Keys(e.probeTimes)) {
		if probedAt := e.probeTimes[peer]; e.links.GetPeerState(peer).LastHeard <= probedAt && e.clock.GetElapsed()-probedAt > silentPeerTimeout {
			status.SilentPeers = append(status.SilentPeers, peer)
		}
	}
	// A voter shows an isolation by its lack of a leader, and may be the only one that a forced recovery has left.
	hasVoter := false
	for _, group := range status.Groups {
		hasVoter = hasVoter || group.Role.IsVoter()
	}
	if !hasVoter && len(status.SilentPeers) > 0 && len(status.SilentPeers) == len(e.probeTimes) {
		status.IsReady = false
	}
}

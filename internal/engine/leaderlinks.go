package engine

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxLeaderConnects bounds the links that one call of connectShardLeaders opens.
	maxLeaderConnects = 32
	// leaderLinkTimeout ends the wait for the leaders that do not answer.
	leaderLinkTimeout = 2 * time.Second
)

// leaderLinks is the progress with which a node that leads a coordinator of a large cluster connects to the preferred
// leaders of all shards. Otherwise its first call to each would wait for a handshake, all of them at the start of the load.
type leaderLinks struct {
	// nextGroupIndex is an index into Topology.Groups.
	nextGroupIndex int
	// unconnected has the nodes that have not answered yet. It is cleared at the local time expiresAt.
	unconnected []ident.NodeID
	expiresAt   time.Duration
}

func (e *Engine) needsLeaderLinks() bool {
	return !e.peers.IsFullMesh() && slices.ContainsFunc(e.machines, func(m *machine) bool { return m.shard == nil && m.isLeading })
}

// isConnectingShardLeaders reports that connectShardLeaders has not finished.
func (e *Engine) isConnectingShardLeaders() bool {
	return e.needsLeaderLinks() && (e.leaderLinks.nextGroupIndex < len(e.topology.Groups) || len(e.leaderLinks.unconnected) > 0)
}

func (e *Engine) connectShardLeaders() {
	if !e.isConnectingShardLeaders() {
		return
	}
	state, now := &e.leaderLinks, e.clock.GetElapsed()
	for end := min(state.nextGroupIndex+maxLeaderConnects, len(e.topology.Groups)); state.nextGroupIndex < end; state.nextGroupIndex++ {
		if group := &e.topology.Groups[state.nextGroupIndex]; group.Role == topology.RoleShard {
			e.links.Connect(group.Replicas[0])
			state.unconnected, state.expiresAt = append(state.unconnected, group.Replicas[0]), now+leaderLinkTimeout
		}
	}
	state.unconnected = slices.DeleteFunc(state.unconnected, func(node ident.NodeID) bool {
		return now >= state.expiresAt || e.links.GetPeerState(node).Incarnation != 0
	})
}

package route

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Quarantine lists, for each recovered group with a replica on this node, the peers that the replica does not serve.
// One goroutine writes it, and any may read it. A nil Quarantine is empty.
type Quarantine struct {
	// peers is nil or not empty. The map and its slices are immutable.
	peers atomic.Pointer[map[ident.GroupID][]ident.NodeID]
}

// IsEmpty reports that HasPeer is false for all arguments.
func (q *Quarantine) IsEmpty() bool { return q == nil || q.peers.Load() == nil }

// HasPeer reports whether the replica of group must neither answer node nor send it outcomes.
func (q *Quarantine) HasPeer(group ident.GroupID, node ident.NodeID) bool {
	if q == nil {
		return false
	}
	peers := q.peers.Load()
	return peers != nil && slices.Contains((*peers)[group], node)
}

// SetPeers replaces the peers of group, and retains nodes.
func (q *Quarantine) SetPeers(group ident.GroupID, nodes []ident.NodeID) {
	next := map[ident.GroupID][]ident.NodeID{}
	if peers := q.peers.Load(); peers != nil {
		maps.Copy(next, *peers)
	}
	if next[group] = nodes; len(nodes) == 0 {
		delete(next, group)
	}
	if len(next) == 0 {
		q.peers.Store(nil)
	} else {
		q.peers.Store(&next)
	}
}

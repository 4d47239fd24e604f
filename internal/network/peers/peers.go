// Package peers selects the nodes that a node contacts without a transaction. A small cluster is a full mesh. In a
// large one, a node contacts its neighbours in the overlay graph and few others.
package peers

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// MaxFullMeshNodes is the cluster size up to which a node connects to all peers before it needs them.
const MaxFullMeshNodes = 128

// Selection has the peers of one node in one version of the topology.
type Selection struct {
	layout  *topology.Topology
	self    ident.NodeID
	overlay []ident.NodeID
}

// NewSelection returns the selection of the node self.
func NewSelection(layout *topology.Topology, self ident.NodeID) Selection {
	return Selection{layout: layout, self: self, overlay: layout.ListOverlayPeers(self)}
}

// IsFullMesh reports whether the node keeps a link to every member.
func (s *Selection) IsFullMesh() bool { return len(s.layout.Nodes) <= MaxFullMeshNodes }

// GetOverlayPeers returns the node's neighbours in the overlay graph. A removed node has none. The slice is shared.
func (s *Selection) GetOverlayPeers() []ident.NodeID { return s.overlay }

// ListPullPeers returns the nodes from which the node pulls descriptors: every member, if it has links to all anyway.
func (s *Selection) ListPullPeers() (peers []ident.NodeID) {
	if !s.IsFullMesh() && len(s.overlay) > 0 {
		return s.overlay
	}
	for _, node := range s.layout.ListMembers() {
		if node.ID != s.self && len(peers) < MaxFullMeshNodes {
			peers = append(peers, node.ID)
		}
	}
	return peers
}

// ListInstancePeers returns the nodes that a node without an instance ID asks for theirs.
func (s *Selection) ListInstancePeers() (peers []ident.NodeID) {
	if s.IsFullMesh() {
		for _, node := range s.layout.Nodes {
			peers = append(peers, node.ID)
		}
	} else {
		peers = slices.Clone(s.overlay)
		for _, group := range s.layout.ListHostedGroups(s.self) {
			peers = append(peers, group.Replicas...)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(node ident.NodeID) bool {
		return node == s.self || s.layout.GetNode(node).IsRemoved
	})
}

// IsProbed reports whether the node probes peer when their link is idle. Both must be members. In a large cluster, the
// first nodes of the sites still cover every pair of sites.
func (s *Selection) IsProbed(peer ident.NodeID) bool {
	return s.IsFullMesh() || slices.Contains(s.overlay, peer) || s.isFirstOfSite(s.self) && s.isFirstOfSite(peer)
}

func (s *Selection) isFirstOfSite(node ident.NodeID) bool {
	return s.layout.Sites[s.layout.GetNode(node).Site].Nodes[0] == node
}

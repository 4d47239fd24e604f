package harness

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Every execution checks that the topology and its plan of relays decide who may dial whom. No fault or load may add a pair.

// dialRules has the last topology and plan of a process.
type dialRules struct {
	layout    *topology.Topology
	relayPlan siteplan.Plan
}

func (r *dialRules) recordRelayPlan(layout *topology.Topology, plan siteplan.Plan) {
	r.layout, r.relayPlan = layout, plan
}

// permitsDial shares no code with the router's own rule.
func (r *dialRules) permitsDial(from, to ident.NodeID) bool {
	dialler, target := r.layout.GetNode(from), r.layout.GetNode(to)
	if target == nil || dialler.IsRemoved || target.IsRemoved {
		// The node answers one that has dialled it, or a removal has ended the node's part in all plans.
		return true
	}
	paths := slices.Concat(r.relayPlan.ListPaths(dialler.Site, target.Site), r.relayPlan.ListStandbyPaths(dialler.Site, target.Site))
	if len(paths) == 0 || slices.Contains(paths, siteplan.Path{Egress: from, Ingress: to}) {
		return true
	}
	return slices.Contains(r.layout.ListOverlayPeers(from), to) || slices.ContainsFunc(r.layout.Groups, func(group topology.Group) bool {
		members := group.Descriptor.ListMembers()
		return slices.Contains(members, from) && slices.Contains(members, to)
	})
}

// checkDial checks only the first dial of a pair, because an answer may follow the end of its connection.
func (l *Link) checkDial() {
	if l.wasPermitted {
		return
	}
	if !l.from.process.permitsDial(l.from.id, l.to.id) {
		l.from.cluster.Failf("node %d dials node %d, although neither the topology nor the plan of relays pairs them", l.from.id, l.to.id)
	}
	l.wasPermitted, l.getReverse().wasPermitted = true, true
}

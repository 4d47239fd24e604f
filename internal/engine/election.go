package engine

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// announceElection tells the coordinators of a cluster with relays that this node leads shard, which also connects their
// links. They probe a silent relayed leader only late, because silence is normal on a link with few calls.
func (e *Executor) announceElection(shard ident.GroupID, term uint64) {
	env := &e.env
	// Callers expect the first term's leader.
	if !env.HasRelays || term == 1 {
		return
	}
	info := &protocol.RouteInfo{Group: shard, Leader: env.Self, Term: term}
	for index := range env.Topology.Sites {
		for _, coordinator := range env.Topology.Sites[index].Coordinators {
			env.SendToLeader(coordinator, info)
		}
	}
}

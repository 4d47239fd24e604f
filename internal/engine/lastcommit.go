package engine

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// handleLastCommitQuery lets a follower forward a required query once, so that one cut link blocks no snapshot.
func (e *Executor) handleLastCommitQuery(from ident.NodeID, query *protocol.LastCommitQuery) {
	if leader := e.findCoordinatorLeader(query.Coordinator); leader != nil {
		leader.HandleLastCommitQuery(from, query)
		return
	}
	info := e.newRouteInfo(query.Coordinator)
	e.env.Links.Send(from, info)
	if query.IsRequired && query.Origin == 0 && e.env.Topology.GetNode(info.Leader) != nil {
		query.Origin = from
		e.env.Links.Send(info.Leader, query)
	}
}

func (e *Executor) handleLastCommit(answer *protocol.LastCommit) {
	origin := answer.Origin
	if origin == 0 {
		e.gateway.HandleLastCommit(answer)
		return
	}
	answer.Origin = 0
	e.env.Links.Send(origin, answer)
}

package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// describeCreator returns what a change that adds groups records of this node.
func (e *Engine) describeCreator() topology.Creator {
	return topology.Creator{
		Node:        e.topology.GetNode(e.self).Name,
		Token:       topology.Nonce(e.lifecycle.GetState().Token),
		Incarnation: topology.Nonce(e.incarnation),
	}
}

// getCreation is consensus.Config.GetCreation.
func (e *Engine) getCreation(group ident.GroupID) consensus.Creation {
	own, state := e.describeCreator(), e.lifecycle.GetState()
	switch named := e.topology.FindCreator(group, e.self); {
	case named == own:
		return consensus.CreatedInProcess
	case named.Token == own.Token, bootstrap.ReadPlan(state).CreatesGroup(group):
		return consensus.CreatedInDirectory
	case state.Phase == generation.PhaseActive && state.Token.HasSameLineage(generation.Token(named.Token)) &&
		!slices.ContainsFunc(e.topology.GetGroup(group).Initial.Voters, func(node ident.NodeID) bool { return slices.Contains(e.lostNodes, node) }):
		// A recovery has replaced the token, and may not have known of the group. A lost creator could have had its commits.
		return consensus.CreatedInDirectory
	default:
		return consensus.CreatedElsewhere
	}
}

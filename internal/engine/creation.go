package engine

import (
	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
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
	own := e.describeCreator()
	switch named := e.topology.FindCreator(group, e.self); {
	case named == own:
		return consensus.CreatedInProcess
	case named.Token == own.Token, bootstrap.ReadPlan(e.lifecycle.GetState()).CreatesGroup(group):
		return consensus.CreatedInDirectory
	default:
		return consensus.CreatedElsewhere
	}
}

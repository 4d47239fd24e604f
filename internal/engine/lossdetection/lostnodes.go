package lossdetection

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A node that a forced recovery has declared lost has no evidence of the new generation, so no leader waits for it. That
// ends when it joins the generation. Each node stores the returns that it knows of, and names them before it answers a
// leader's query, because the leader's disk may be old.

func (t *Tracker) isLost(node ident.NodeID) bool {
	return slices.Contains(t.config.LostNodes, node) && !slices.Contains(t.returnedNodes, node)
}

// isExcludedWitness reports a node that no leader on this node asks for evidence.
func (t *Tracker) isExcludedWitness(node ident.NodeID) bool {
	return node == t.config.Self || t.isLost(node)
}

func (t *Tracker) recordReturn(node ident.NodeID) {
	if !t.isLost(node) {
		return
	}
	t.returnedNodes, t.isDirty = append(t.returnedNodes, node), true
	for _, g := range t.guards {
		if g.state == stateWaiting && g.witnessCount > 0 {
			g.resetWitnesses()
		}
	}
}

func (t *Tracker) sendReturns(leader ident.NodeID, group ident.GroupID) {
	for _, node := range t.returnedNodes {
		t.beginMessage(leader, messageReturn, group).PutUint32(uint32(node))
	}
}

func (t *Tracker) putReturns(w *wire.Writer) {
	w.PutFixed(t.config.GenerationNonce)
	topology.PutNodes(w, t.returnedNodes)
}

func (t *Tracker) readReturns(r *wire.Reader) {
	if nonce, nodes := r.GetFixed(), topology.GetNodes(r); nonce == t.config.GenerationNonce {
		t.returnedNodes = nodes
	}
}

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
//
// A node that has joined the generation later lacks the plan, and asks for its lost nodes with its first queries. It then
// knows as much as a node with the plan and an old disk, and asks every witness again.

// searchedNodeCount is the number of random nodes that a leader asks for the lost nodes after each pass of its sweep.
const searchedNodeCount = 4

func (t *Tracker) isLost(node ident.NodeID) bool {
	return slices.Contains(t.lostNodes, node) && !slices.Contains(t.returnedNodes, node)
}

// isExcludedWitness reports a node that no leader on this node asks for evidence.
func (t *Tracker) isExcludedWitness(node ident.NodeID) bool {
	return node == t.config.Self || t.isLost(node)
}

// HandleJoin reports that the node's empty directory has joined a generation that a forced recovery has started.
func (t *Tracker) HandleJoin() { t.lacksPlan = true }

func (t *Tracker) sendLostNodes(to ident.NodeID, group ident.GroupID) {
	if !t.lacksPlan {
		topology.PutNodes(t.beginMessage(to, messageLostNodes, group), t.lostNodes)
	}
}

// searchLostNodes continues those queries once the leader's sweep has made a pass. Forwarded queries do not ask for the lost
// nodes, and the nodes with a direct link may all have joined later.
func (g *Guard) searchLostNodes() {
	t := g.tracker
	if !t.lacksPlan || g.sweep.passCount == 0 {
		return
	}
	// A link needs some ticks to connect.
	if !g.sweep.hasSearchedNodes {
		g.sweep.hasSearchedNodes, g.searchedNodes = true, g.searchedNodes[:0]
		for range searchedNodeCount {
			g.searchedNodes = append(g.searchedNodes, t.members[t.config.Random.IntN(len(t.members))])
		}
	}
	for _, node := range g.searchedNodes {
		if node != t.config.Self {
			t.beginMessage(node, messageLostQuery, g.group)
		}
	}
}

func (t *Tracker) handleLostNodes(nodes []ident.NodeID) {
	if !t.lacksPlan {
		return
	}
	t.lostNodes, t.lacksPlan = nodes, false
	for node, p := range t.peers {
		if p.incarnation != 0 || ident.NodeID(node) == t.config.Self {
			t.recordReturn(ident.NodeID(node))
		}
	}
	t.restartQueries()
}

func (t *Tracker) recordReturn(node ident.NodeID) {
	if t.isLost(node) {
		t.returnedNodes, t.isDirty = append(t.returnedNodes, node), true
		t.restartQueries()
	}
}

func (t *Tracker) restartQueries() {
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

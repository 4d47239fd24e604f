package lossdetection

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// No leader can ask a node that the topology lacks. Such a node hands its evidence to the nodes that it dials.
//
// If it belongs to another instance, it is foreign: the bootstrap has not asked it, and its directory shows that the
// cluster had data before. Every frame then names it, and no leader serves until it has stopped dialling.

// foreignNodeTimeout is how long a foreign node counts as running after its last introduction.
const foreignNodeTimeout = 5 * time.Second

// foreignNode has its expiry on the fence clock, because a duration would grow each time that two nodes pass it back and forth.
type foreignNode struct {
	id     ident.NodeID
	expiry clock.Timestamp
}

// PutAllEvidence encodes the node's evidence of all groups.
func (t *Tracker) PutAllEvidence(w *wire.Writer) {
	wire.PutList(w, t.ListAllEvidence(), func(w *wire.Writer, evidence []Evidence) { wire.PutList(w, evidence, putEvidence) })
}

// MergeAllEvidence reads the result of PutAllEvidence, and keeps the evidence of the first groupCount groups.
func (t *Tracker) MergeAllEvidence(r *wire.Reader, groupCount int) {
	lists := wire.GetList(r, func(r *wire.Reader) []Evidence { return wire.GetList(r, readEvidence) })
	if r.Err != nil {
		return
	}
	for index, list := range lists[:min(len(lists), groupCount)] {
		for _, evidence := range list {
			t.addEvidence(ident.GroupID(index+1), evidence)
		}
	}
}

// ReportForeignNode follows each introduction of a node of another instance that the topology lacks.
func (t *Tracker) ReportForeignNode(id ident.NodeID) {
	t.mergeForeignNode(foreignNode{id: id, expiry: t.config.Clock.GetNow().Add(foreignNodeTimeout)})
}

// GetForeignNode returns a node because of which no leader serves, or 0.
func (t *Tracker) GetForeignNode() ident.NodeID {
	if !t.isRunningAndUnknown(t.foreign) {
		return 0
	}
	return t.foreign.id
}

// isRunningAndUnknown is false for a known node, whose report comes from a peer that has yet to learn the topology.
func (t *Tracker) isRunningAndUnknown(node foreignNode) bool {
	return node.id != 0 && node.expiry > t.config.Clock.GetNow() && t.config.Topology.GetNode(node.id) == nil
}

func (t *Tracker) mergeForeignNode(node foreignNode) {
	if !t.isRunningAndUnknown(node) {
		return
	}
	if t.GetForeignNode() == 0 {
		t.config.Logger.Error("a running node that the topology lacks has data of another instance, so the cluster refuses service", "peer_id", node.id)
	} else if node.expiry <= t.foreign.expiry {
		return
	}
	t.foreign = node
}

func (t *Tracker) putForeignNode(w *wire.Writer) {
	if t.GetForeignNode() != 0 {
		putHeader(w, messageForeignNode, t.config.Topology.Groups[0].ID)
		w.PutUint32(uint32(t.foreign.id))
		protocol.PutTimestamp(w, t.foreign.expiry)
	}
}

func readForeignNode(r *wire.Reader) foreignNode {
	return foreignNode{id: ident.NodeID(r.GetUint32()), expiry: protocol.GetTimestamp(r)}
}

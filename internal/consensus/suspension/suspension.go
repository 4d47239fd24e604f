// Package suspension has the stored state with which two voters of a group stop using a silent third one.
//
// A restarted replica needs the report of every member, because it may have forgotten a promise to any of them. While
// a suspension binds it, it makes no promise to the suspended voter, so it can do without that report.
//
// Invariant: State.Ended never decreases. The caller sends a State only once it is durable.
package suspension

import (
	"cmp"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ID orders the suspensions of one group. The zero ID precedes all others.
type ID struct {
	// Term is that of the leader that has proposed the suspension.
	Term, Counter uint64
}

// IsAbove reports whether id follows other.
func (id ID) IsAbove(other ID) bool {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Counter, other.Counter)) > 0
}

// PutID encodes id with a checksum, because a corrupt ID could end all later suspensions.
func PutID(w *wire.Writer, id ID) {
	w.PutUint(id.Term)
	w.PutUint(id.Counter)
	w.PutUint(id.Term + id.Counter)
}

// ReadID decodes the output of PutID, or fails r.
func ReadID(r *wire.Reader) ID {
	id := ID{Term: r.GetUint(), Counter: r.GetUint()}
	if r.GetUint() != id.Term+id.Counter {
		r.Fail()
	}
	return id
}

// Suspension is one voter's copy of an agreement with Partner to exchange no Raft message with Node.
type Suspension struct {
	ID ID
	// Epoch is that of the leader's descriptor, and LastIndex the end of its log, at the proposal.
	Epoch, LastIndex uint64
	Node, Partner    ident.NodeID
	// Witnesses are nodes outside the group. A majority of them can store the end in place of Partner.
	Witnesses []ident.NodeID
	// IsEffective reports that both voters have stored the suspension and the log up to LastIndex.
	IsEffective bool
}

// State is what one node stores about the suspensions of one group.
type State struct {
	// Current binds the node's replica until another node has stored its end. It may be nil.
	Current *Suspension
	// Ended is the highest ID whose end the node has stored, as a member or as a witness.
	Ended ID
}

// GetOpen returns Current unless it has ended.
func (s State) GetOpen() *Suspension {
	if s.Current == nil || !s.Current.ID.IsAbove(s.Ended) {
		return nil
	}
	return s.Current
}

// PutState encodes s.
func PutState(w *wire.Writer, s State) {
	PutID(w, s.Ended)
	w.PutBool(s.Current != nil)
	if c := s.Current; c != nil {
		PutID(w, c.ID)
		w.PutUint(c.Epoch)
		w.PutUint(c.LastIndex)
		w.PutUint32(uint32(c.Node))
		w.PutUint32(uint32(c.Partner))
		topology.PutNodes(w, c.Witnesses)
		w.PutBool(c.IsEffective)
	}
}

// ReadState decodes the output of PutState, or fails r.
func ReadState(r *wire.Reader) State {
	s := State{Ended: ReadID(r)}
	if hasCurrent := r.GetBool(); hasCurrent {
		s.Current = &Suspension{ID: ReadID(r), Epoch: r.GetUint(), LastIndex: r.GetUint(), Node: ident.NodeID(r.GetUint32()),
			Partner: ident.NodeID(r.GetUint32()), Witnesses: topology.GetNodes(r), IsEffective: r.GetBool()}
	}
	return s
}

// Table has the State of each group for which it is not zero.
type Table map[ident.GroupID]State

// PutTable encodes t.
func PutTable(w *wire.Writer, t Table) {
	w.PutCount(len(t))
	for _, group := range slices.Sorted(maps.Keys(t)) {
		w.PutUint32(uint32(group))
		PutState(w, t[group])
	}
}

// ReplaceEncoded replaces the elements of t that the output of PutTable has, or fails r.
func (t Table) ReplaceEncoded(r *wire.Reader) {
	for range r.GetCount() {
		group, state := ident.GroupID(r.GetUint32()), ReadState(r)
		if r.Err == nil {
			t[group] = state
		}
	}
}

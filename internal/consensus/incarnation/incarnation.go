// Package incarnation orders the processes that have run a node's replica of a group.
//
// A starting replica takes an ID above every one that the other members know for its node. Each member keeps the
// highest ID of every node in a Vector, and ignores any other process of that node.
//
// Invariant: no element of a Vector ever decreases. The caller sends a Vector only once it is durable.
package incarnation

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxCounter bounds a decoded counter, so that an increment cannot overflow.
const maxCounter = math.MaxUint64 >> 2

// ID identifies one start of a replica. The zero ID precedes all others.
type ID struct {
	Counter uint64
	// Nonce identifies the process. It orders two copies of a disk that have taken the same Counter.
	Nonce uint64
}

// IsAbove reports whether id supersedes other.
func (id ID) IsAbove(other ID) bool {
	return cmp.Or(cmp.Compare(id.Counter, other.Counter), cmp.Compare(id.Nonce, other.Nonce)) > 0
}

// Vector has the highest known ID of each present or former member of one group.
type Vector map[ident.NodeID]ID

// AllocateID records and returns an ID of the process nonce above the known one of node, with a
// Counter above minCounter.
func (v Vector) AllocateID(node ident.NodeID, nonce, minCounter uint64) ID {
	v[node] = ID{Counter: max(v[node].Counter, minCounter) + 1, Nonce: nonce}
	return v[node]
}

// MergeVector raises each element of v to that of other. It returns the raised nodes in ascending order.
func (v Vector) MergeVector(other Vector) (raised []ident.NodeID) {
	for node, id := range other {
		if id.IsAbove(v[node]) {
			v[node] = id
			raised = append(raised, node)
		}
	}
	slices.Sort(raised)
	return raised
}

func (v Vector) computeChecksum() (sum uint64) {
	for node, id := range v {
		sum += uint64(node) + id.Counter + id.Nonce
	}
	return sum
}

// PutVector encodes v with a checksum, because a corrupt ID could stop a process.
func PutVector(w *wire.Writer, v Vector) {
	w.PutCount(len(v))
	for _, node := range slices.Sorted(maps.Keys(v)) {
		w.PutUint32(uint32(node))
		w.PutUint(v[node].Counter)
		w.PutFixed(v[node].Nonce)
	}
	w.PutFixed(v.computeChecksum())
}

// ReadVector decodes the output of PutVector, or fails r.
func ReadVector(r *wire.Reader) Vector {
	v := Vector{}
	for range r.GetCount() {
		node := ident.NodeID(r.GetUint32())
		v[node] = ID{Counter: r.GetUint(), Nonce: r.GetFixed()}
		if v[node].Counter > maxCounter {
			r.Fail()
		}
	}
	if r.GetFixed() != v.computeChecksum() {
		r.Fail()
	}
	return v
}

// Table has the Vector of each group that a node hosts or has hosted.
type Table map[ident.GroupID]Vector

// GetOrCreateVector returns the Vector of group, which stays part of t.
func (t Table) GetOrCreateVector(group ident.GroupID) Vector {
	if t[group] == nil {
		t[group] = Vector{}
	}
	return t[group]
}

// PutTable encodes t.
func PutTable(w *wire.Writer, t Table) {
	w.PutCount(len(t))
	for _, group := range slices.Sorted(maps.Keys(t)) {
		w.PutUint32(uint32(group))
		PutVector(w, t[group])
	}
}

// MergeEncoded merges the output of PutTable into t, or fails r.
func (t Table) MergeEncoded(r *wire.Reader) {
	for range r.GetCount() {
		group, vector := ident.GroupID(r.GetUint32()), ReadVector(r)
		if r.Err == nil {
			t.GetOrCreateVector(group).MergeVector(vector)
		}
	}
}

package revocation

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// subtreesMarker precedes the Subtrees of an encoded revocation. Any other starts with its coordinator, which is not 0.
const subtreesMarker = 0

// Subtrees has the Count aborted children of Parent from the index First, and their descendants (rule N12).
type Subtrees struct {
	Parent       ident.Path
	First, Count uint32
}

// GetFact returns the failure that the revocation of s implies.
func (s Subtrees) GetFact() nesting.Fact {
	return nesting.Fact{Status: nesting.Aborted, Parent: s.Parent, First: s.First, Last: s.First + s.Count - 1}
}

// IsPartial reports whether r covers only r.Subtrees, so that its transaction may commit.
func (r Revocation) IsPartial() bool { return r.Subtrees.Count > 0 }

func putSubtrees(w *wire.Writer, subtrees Subtrees) {
	if subtrees.Count > 0 {
		w.PutByte(subtreesMarker)
		protocol.PutPath(w, subtrees.Parent)
		w.PutUint32(subtrees.First)
		w.PutUint32(subtrees.Count)
	}
}

func readSubtrees(r *wire.Reader) Subtrees {
	if len(r.Data) == 0 || r.Data[0] != subtreesMarker {
		return Subtrees{}
	}
	r.GetByte()
	subtrees := Subtrees{Parent: protocol.GetPath(r), First: r.GetUint32(), Count: r.GetUint32()}
	if subtrees.First+subtrees.Count <= subtrees.First {
		r.Fail()
	}
	return subtrees
}

// partialIndex has the partial revocations of a Set.
type partialIndex struct {
	byParent map[protocol.ActivityID][]Subtrees
	count    int
}

func (r Revocation) getParentID() protocol.ActivityID {
	return protocol.ActivityID{Transaction: r.Transaction, Path: r.Subtrees.Parent}
}

// containsRevocation ignores the expiry, because a caller revokes the same Subtrees at most once.
func (x *partialIndex) containsRevocation(revocation Revocation) bool {
	return slices.Contains(x.byParent[revocation.getParentID()], revocation.Subtrees)
}

func (x *partialIndex) addRevocation(revocation Revocation) {
	if x.byParent == nil {
		x.byParent = map[protocol.ActivityID][]Subtrees{}
	}
	parent := revocation.getParentID()
	x.byParent[parent] = append(x.byParent[parent], revocation.Subtrees)
	x.count++
}

func (x *partialIndex) removeRevocation(revocation Revocation) {
	parent := revocation.getParentID()
	x.byParent[parent] = slices.DeleteFunc(x.byParent[parent], func(other Subtrees) bool { return other == revocation.Subtrees })
	if len(x.byParent[parent]) == 0 {
		delete(x.byParent, parent)
	}
	x.count--
}

func (x *partialIndex) coversActivity(id protocol.ActivityID) bool {
	for id.Path != "" {
		var index uint32
		id.Path, index = id.Path.GetParent()
		for _, subtrees := range x.byParent[id] {
			if subtrees.First <= index && index < subtrees.First+subtrees.Count {
				return true
			}
		}
	}
	return false
}

// CoversActivity reports whether id, one of its ancestors or its transaction is revoked.
func (s *Set) CoversActivity(id protocol.ActivityID) bool {
	return s.Covers(id.Transaction) || s.partials.count > 0 && s.mayContain(id.Transaction) && s.partials.coversActivity(id)
}

// GetPartialCount returns the number of partial revocations.
func (s *Set) GetPartialCount() int { return s.partials.count }

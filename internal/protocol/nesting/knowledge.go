// Package nesting represents what is known about the outcomes of a transaction's activities (rule F7).
//
// Invariant: whoever knows that an activity has settled also knows every failure in its subtree.
// So an activity's work is inherited by an ancestor exactly if the ancestor's child that contains it
// has settled, and it is discarded exactly if a failure covers it.
package nesting

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Status is what a Fact states. Failures sort before Settled.
type Status uint8

// The statuses. Their values are part of the disk format.
const (
	// Aborted activities are quiesced and passed no data to their parent. All their locks go.
	Aborted Status = iota
	// Undone activities failed with an error that is data. Their writes go and their observations stay.
	Undone
	// Settled activities have ended, and their parent holds whatever remains of their locks.
	Settled
)

// Fact states the Status of the children of Parent with indexes First to Last. A fact never becomes false.
type Fact struct {
	Status      Status
	Parent      ident.Path
	First, Last uint32
}

// NewFact returns the fact about the single activity at path, which must not be the root.
func NewFact(status Status, path ident.Path) Fact {
	parent, index := path.GetParent()
	return Fact{Status: status, Parent: parent, First: index, Last: index}
}

// Covers reports whether path is one of the fact's activities or a descendant of one.
func (f Fact) Covers(path ident.Path) bool {
	index, isDescendant := path.GetBranch(f.Parent)
	return isDescendant && f.First <= index && index <= f.Last
}

// Knowledge is a set of facts, sorted by status, parent and index, with adjacent ranges merged.
type Knowledge []Fact

// findIndex returns the index of the first fact that is not wholly before the child index of parent.
func (k Knowledge) findIndex(status Status, parent ident.Path, index uint32) int {
	return sort.Search(len(k), func(position int) bool {
		switch fact := &k[position]; {
		case fact.Status != status:
			return fact.Status > status
		case fact.Parent != parent:
			return fact.Parent > parent
		default:
			return fact.Last >= index
		}
	})
}

// ContainsFact reports whether k has the status of fact for each of its activities.
func (k Knowledge) ContainsFact(fact Fact) bool {
	position := k.findIndex(fact.Status, fact.Parent, fact.Last)
	return position < len(k) && k[position].Status == fact.Status && k[position].Parent == fact.Parent && k[position].First <= fact.First
}

// Before more than maxMovedFacts facts, a merge moves the shorter side of the slice.
const maxMovedFacts = 64

// Add inserts fact and reports whether it was new.
func (k *Knowledge) Add(fact Fact) bool {
	if k.ContainsFact(fact) {
		return false
	}
	facts := *k
	start := facts.findIndex(fact.Status, fact.Parent, max(fact.First, 1)-1)
	end := start
	for ; end < len(facts) && facts[end].Status == fact.Status && facts[end].Parent == fact.Parent && facts[end].First <= fact.Last+1; end++ {
		fact.First, fact.Last = min(fact.First, facts[end].First), max(fact.Last, facts[end].Last)
	}
	if removedCount := end - start - 1; removedCount > 0 && len(facts)-end > max(start, maxMovedFacts) {
		// Otherwise the acceptance of all remaining children, in order, would move every later range for each.
		copy(facts[removedCount:], facts[:start])
		facts[end-1], *k = fact, facts[removedCount:]
		return true
	}
	*k = slices.Replace(facts, start, end, fact)
	return true
}

// FindInheritingAncestor returns the common ancestor of owner and requester, and whether it is known to have
// inherited owner's locks. Only then may requester pass them.
func (k Knowledge) FindInheritingAncestor(owner, requester ident.Path) (ancestor ident.Path, hasInherited bool) {
	ancestor = owner.GetCommonAncestor(requester)
	index, isDescendant := owner.GetBranch(ancestor)
	return ancestor, !isDescendant || k.ContainsFact(Fact{Status: Settled, Parent: ancestor, First: index, Last: index})
}

// HasEnded reports whether a fact covers the activity at path.
func (k Knowledge) HasEnded(path ident.Path) bool {
	for len(k) > 0 && path != "" {
		fact := NewFact(Aborted, path)
		for ; fact.Status <= Settled; fact.Status++ {
			if k.ContainsFact(fact) {
				return true
			}
		}
		path = fact.Parent
	}
	return false
}

// FindFailure returns a failure that covers the activity at path, with the lowest status that any has.
func (k Knowledge) FindFailure(path ident.Path) (failure Fact, exists bool) {
	if len(k) == 0 {
		return Fact{}, false
	}
	for status := k[0].Status; status < Settled; status++ {
		for ancestor := path; ancestor != ""; ancestor = failure.Parent {
			failure = NewFact(status, ancestor)
			if k.ContainsFact(failure) {
				return failure, true
			}
		}
	}
	return Fact{}, false
}

// GetFailures returns the facts whose status is not Settled. The result aliases k.
func (k Knowledge) GetFailures() []Fact { return k[:k.findIndex(Settled, "", 0)] }

// ForgetSubtree removes the Settled facts within the activity at path. Once it has settled itself,
// no requester has a common ancestor there.
func (k *Knowledge) ForgetSubtree(path ident.Path) {
	start := k.findIndex(Settled, path, 0)
	end := start
	for end < len(*k) && path.Contains((*k)[end].Parent) {
		end++
	}
	*k = slices.Delete(*k, start, end)
}

// SelectFacts returns a copy of the facts that decide which locks the activity at path has inherited: all failures, and
// the settled children of that activity and of its ancestors.
func (k Knowledge) SelectFacts(path ident.Path) []Fact {
	return k.appendSettled(append([]Fact(nil), k.GetFailures()...), path)
}

func (k Knowledge) appendSettled(facts []Fact, path ident.Path) []Fact {
	if path != "" {
		parent, _ := path.GetParent()
		facts = k.appendSettled(facts, parent)
	}
	return append(facts, k[k.findIndex(Settled, path, 0):k.findIndex(Settled, path, math.MaxUint32)]...)
}

// GetMaxEncodedBytes returns an upper bound of the size of facts after PutFact.
func GetMaxEncodedBytes(facts []Fact) (byteCount int) {
	for _, fact := range facts {
		byteCount += 1 + 3*binary.MaxVarintLen32 + len(fact.Parent)
	}
	return byteCount
}

// PutFact encodes fact.
func PutFact(w *wire.Writer, fact Fact) {
	w.PutByte(byte(fact.Status))
	w.PutString(string(fact.Parent))
	w.PutUint32(fact.First)
	w.PutUint32(fact.Last)
}

// GetFact decodes the result of PutFact.
func GetFact(r *wire.Reader) Fact {
	fact := Fact{Status: Status(r.GetByte()), Parent: ident.Path(r.GetString()), First: r.GetUint32(), Last: r.GetUint32()}
	if fact.Status > Settled || fact.First > fact.Last {
		r.Fail()
	}
	return fact
}

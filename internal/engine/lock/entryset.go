package lock

import (
	"iter"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// entrySet has the entries of one holder, at most one for each activity. The zero value is empty.
type entrySet struct {
	// Most holders have one entry. It is then only, and root is nil.
	only    entry
	hasOnly bool
	// factCount is the number of the transaction's facts that the entries reflect.
	factCount int32
	root      *entryNode
}

func (s *entrySet) getCount() int {
	if s.hasOnly {
		return 1
	}
	return int(s.root.getTotals().count)
}

func (s *entrySet) getTotals() subtreeTotals {
	if e := &s.only; s.hasOnly {
		return subtreeTotals{effect: newInterval(e.delta, e.delta).includeZero(), sum: newWide(e.delta),
			bounds: newInterval(e.low, e.high), count: 1, traits: e.getTraits()}
	}
	return *s.root.getTotals()
}

// iterateEntries yields the entries from the path first on that have one of traits. An ancestor precedes its descendants,
// which is also the order of any two writes. The loop body must not change s, or use the low and high of an entry.
func (s *entrySet) iterateEntries(first ident.Path, traits trait) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if !s.hasOnly {
			s.root.yieldNodes(first, traits, func(n *entryNode) bool { return yield(&n.entry) })
		} else if s.only.getTraits()&traits != 0 && comparePaths(s.only.owner, first) >= 0 {
			yield(&s.only)
		}
	}
}

// findEntry returns the first element of iterateEntries, or nil.
func (s *entrySet) findEntry(first ident.Path, traits trait) *entry {
	for e := range s.iterateEntries(first, traits) {
		return e
	}
	return nil
}

func (s *entrySet) replaceSubtree(path ident.Path, replace func(subtree *entryNode) *entryNode) {
	root := s.root
	if e := &s.only; s.hasOnly {
		root = newEntryNode(e, newWide(e.delta), newInterval(e.low, e.high)).updateTotals()
	}
	root = root.replaceSubtree(path, replace)
	if root.getTotals().count != 1 {
		s.only, s.hasOnly, s.root = entry{}, false, root
		return
	}
	s.only, s.hasOnly, s.root = root.entry, true, nil
	s.only.low, s.only.high = root.bounds.clampToInt64()
}

// insertEntry adds granted, whose bounds allow for the deltas of the concurrent entries. view is overwritten.
func (s *entrySet) insertEntry(granted *entry, view *entryView) {
	switch {
	case s.getCount() == 0:
		s.only, s.hasOnly = *granted, true
	case s.hasOnly && s.only.owner == granted.owner:
		s.only.mergeEntry(granted)
	default:
		s.buildView(granted.owner, view)
		added := newEntryNode(granted, newWide(granted.delta), view.convertToNodeBounds(newInterval(granted.low, granted.high)))
		s.replaceSubtree(granted.owner, func(subtree *entryNode) *entryNode { return subtree.absorbNode(added) })
	}
}

func (s *entrySet) removeSubtree(path ident.Path) {
	s.replaceSubtree(path, func(*entryNode) *entryNode { return nil })
}

// undoSubtree discards the writes of the activity at path and of its descendants, and keeps their observations.
func (s *entrySet) undoSubtree(path ident.Path) (hasRemovedEntry bool) {
	s.replaceSubtree(path, func(subtree *entryNode) *entryNode {
		// The results of the subtree depend on its own deltas, which the totals are about to lose.
		bounds := subtree.getTotals().bounds
		return subtree.filterNodes(func(n *entryNode) bool {
			if n.isBlindWrite() {
				// The escrow results of its descendants depend only on the discarded value.
				n.descendants = n.descendants.filterNodes(func(descendant *entryNode) bool { return descendant.mode != 0 })
				hasRemovedEntry = true
				return false
			}
			n.undoWrites()
			n.exactDelta, n.bounds = wide{}, bounds
			return true
		})
	})
	return hasRemovedEntry
}

// passToParent merges the entries of the activity at path and of its descendants into that of its parent. There must be one.
func (s *entrySet) passToParent(path ident.Path, knowledge nesting.Knowledge) {
	parent, _ := path.GetParent()
	if s.hasOnly {
		s.only.passToAncestor(parent, knowledge)
		return
	}
	s.replaceSubtree(parent, func(rest *entryNode) *entryNode {
		var merged *entryNode
		rest = rest.replaceSubtree(path, func(subtree *entryNode) *entryNode {
			merged = subtree.mergeAll(parent, knowledge)
			return nil
		})
		// The remaining siblings may be serialized before the merged work. Their later Adds inherit it, and cannot.
		siblings := rest
		if rest != nil && rest.owner == parent {
			siblings, merged.bounds = rest.descendants, merged.bounds.subtractInterval(rest.margin)
		}
		merged.bounds = merged.bounds.subtractInterval(siblings.getTotals().effect)
		return rest.absorbNode(merged)
	})
}

// mergeAll returns one node of ancestor for all entries of a treap.
func (n *entryNode) mergeAll(ancestor ident.Path, knowledge nesting.Knowledge) (merged *entryNode) {
	n.yieldNodes("", traitAny, func(next *entryNode) bool {
		next.passToAncestor(ancestor, knowledge)
		if merged == nil {
			merged = newEntryNode(&next.entry, next.exactDelta, next.bounds)
		} else {
			merged.mergeNode(next)
		}
		return true
	})
	merged.bounds = n.totals.bounds
	return merged
}

// dropObservations keeps only the writes. The commit timestamp of an in-doubt transaction is in the
// past, so no later writer can precede it.
func (s *entrySet) dropObservations() {
	s.replaceSubtree("", func(all *entryNode) *entryNode {
		return all.filterNodes(func(n *entryNode) bool {
			n.bounds = unbounded
			if n.mode&modeValue == 0 {
				n.mode = 0
			}
			return n.isMutation()
		})
	})
}

package lock

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// trait is a bit for a property of an entry by which a search selects.
type trait uint8

const (
	// traitAny is true of every entry.
	traitAny trait = 1 << iota
	traitShared
	traitExclusive
	traitDelta

	traitMutation = traitExclusive | traitDelta
)

func (e *entry) getTraits() trait {
	traits := traitAny
	if e.mode&modeShared != 0 {
		traits |= traitShared
	}
	if e.mode&modeExclusive != 0 {
		traits |= traitExclusive
	}
	if e.delta != 0 {
		traits |= traitDelta
	}
	return traits
}

// subtreeTotals describes the entries of concurrent subtrees of activities. Each subtree may be serialized before or
// after the others, and each activity may be undone with its descendants. The zero value describes no entry.
type subtreeTotals struct {
	// effect has the lowest and the highest sum of the deltas that can commit together, and sum is that of all.
	effect interval
	sum    wide
	// All escrow results hold, under each such outcome and order, if the value before the transaction is in bounds.
	bounds interval
	count  int32
	traits trait
}

// addConcurrent adds subtrees that are concurrent with those of t.
func (t *subtreeTotals) addConcurrent(other *subtreeTotals) {
	switch {
	case other.count == 0:
	case t.count == 0:
		*t = *other
	default:
		t.bounds = t.bounds.subtractInterval(other.effect).intersectInterval(other.bounds.subtractInterval(t.effect))
		t.effect, t.sum = t.effect.addInterval(other.effect), t.sum.addWide(other.sum)
		t.count, t.traits = t.count+other.count, t.traits|other.traits
	}
}

func (t *subtreeTotals) getBounds() interval {
	if t.count == 0 {
		return unbounded
	}
	return t.bounds
}

// entryNode is the entry of one activity. The nodes with the same nearest ancestor that has an entry form a treap, in
// the order of comparePaths. A change therefore costs logarithmic time at each level, whatever the number of siblings.
type entryNode struct {
	// bounds replaces the low and high of entry, and exactDelta its delta, which may have wrapped.
	entry
	bounds     interval
	exactDelta wide
	// The bounds of descendants are too wide by margin, which sums by sign the deltas that the node has gained beside them.
	margin                   interval
	descendants, left, right *entryNode
	priority                 uint64
	// totals covers the node, left and right, and all their descendants.
	totals subtreeTotals
}

var noTotals subtreeTotals

func newEntryNode(e *entry, exactDelta wide, bounds interval) *entryNode {
	// The priority is a hash of the owner, so that the treap is balanced and deterministic.
	const multiplier = 0x9e3779b97f4a7c15
	var hash uint64
	for index := range len(e.owner) {
		hash = (hash ^ hash>>32 ^ uint64(e.owner[index]) + 1) * multiplier
	}
	return &entryNode{entry: *e, exactDelta: exactDelta, bounds: bounds, priority: (hash ^ hash>>32) * multiplier}
}

// comparePaths puts an activity before its descendants, and siblings in the order of their indexes.
func comparePaths(left, right ident.Path) int {
	ancestor := left.GetCommonAncestor(right)
	if len(ancestor) == min(len(left), len(right)) {
		return cmp.Compare(len(left), len(right))
	}
	leftIndex, _ := left.GetBranch(ancestor)
	rightIndex, _ := right.GetBranch(ancestor)
	return cmp.Compare(leftIndex, rightIndex)
}

// The methods of entryNode that take a treap accept nil, which is the empty one.

func (n *entryNode) getTotals() *subtreeTotals {
	if n == nil {
		return &noTotals
	}
	return &n.totals
}

// getOwnTotals covers n and its descendants, which commit only if n does.
func (n *entryNode) getOwnTotals() subtreeTotals {
	inner := n.descendants.getTotals()
	totals := subtreeTotals{
		effect: inner.effect.addOffset(n.exactDelta).includeZero(),
		bounds: inner.getBounds().subtractInterval(n.margin).intersectInterval(n.bounds),
		sum:    inner.sum.addWide(n.exactDelta),
		count:  inner.count + 1,
		traits: inner.traits | n.getTraits(),
	}
	if n.isBlindWrite() {
		// The bounds apply to the written value, and not to the one before it.
		totals.bounds = unbounded
	}
	return totals
}

func (n *entryNode) updateTotals() *entryNode {
	n.totals = n.getOwnTotals()
	n.totals.addConcurrent(n.left.getTotals())
	n.totals.addConcurrent(n.right.getTotals())
	return n
}

// splitNodes divides a treap into a prefix, for whose owners isInPrefix is true, and the rest.
func (n *entryNode) splitNodes(isInPrefix func(owner ident.Path) bool) (prefix, rest *entryNode) {
	switch {
	case n == nil:
		return nil, nil
	case isInPrefix(n.owner):
		n.right, rest = n.right.splitNodes(isInPrefix)
		return n.updateTotals(), rest
	default:
		prefix, n.left = n.left.splitNodes(isInPrefix)
		return prefix, n.updateTotals()
	}
}

// joinNodes is the inverse of splitNodes.
func joinNodes(prefix, rest *entryNode) *entryNode {
	switch {
	case prefix == nil || rest == nil:
		return cmp.Or(prefix, rest)
	case prefix.priority > rest.priority:
		prefix.right = joinNodes(prefix.right, rest)
		return prefix.updateTotals()
	default:
		rest.left = joinNodes(prefix, rest.left)
		return rest.updateTotals()
	}
}

// findAncestor returns the node of the treap whose owner is a proper ancestor of path, or nil.
func (n *entryNode) findAncestor(path ident.Path) *entryNode {
	for n != nil && !n.isAncestorOf(path) {
		if comparePaths(n.owner, path) < 0 {
			n = n.right
		} else {
			n = n.left
		}
	}
	return n
}

func (n *entryNode) isAncestorOf(path ident.Path) bool {
	return len(n.owner) < len(path) && n.owner.Contains(path)
}

// replaceSubtree applies replace to the treap of the entries of the activity at path and of its descendants.
func (n *entryNode) replaceSubtree(path ident.Path, replace func(subtree *entryNode) *entryNode) *entryNode {
	if n == nil {
		return replace(nil)
	}
	if n.findAncestor(path) == nil {
		before, rest := n.splitNodes(func(owner ident.Path) bool { return comparePaths(owner, path) < 0 })
		subtree, after := rest.splitNodes(path.Contains)
		return joinNodes(before, joinNodes(replace(subtree), after))
	}
	return n.replaceBelowAncestor(path, replace)
}

func (n *entryNode) replaceBelowAncestor(path ident.Path, replace func(subtree *entryNode) *entryNode) *entryNode {
	switch {
	case n.isAncestorOf(path):
		n.descendants = n.descendants.replaceSubtree(path, replace)
	case comparePaths(n.owner, path) < 0:
		n.right = n.right.replaceBelowAncestor(path, replace)
	default:
		n.left = n.left.replaceBelowAncestor(path, replace)
	}
	return n.updateTotals()
}

// filterNodes removes the nodes for which shouldKeep, which may change them, is false. It resets every margin.
func (n *entryNode) filterNodes(shouldKeep func(*entryNode) bool) *entryNode {
	if n == nil {
		return nil
	}
	n.left, n.descendants, n.right = n.left.filterNodes(shouldKeep), n.descendants.filterNodes(shouldKeep), n.right.filterNodes(shouldKeep)
	n.margin = interval{}
	if shouldKeep(n) {
		return n.updateTotals()
	}
	return joinNodes(n.left, joinNodes(n.descendants, n.right))
}

// yieldNodes yields, in the order of comparePaths, the nodes from the path first on that have one of traits.
func (n *entryNode) yieldNodes(first ident.Path, traits trait, yield func(*entryNode) bool) (shouldContinue bool) {
	if n.getTotals().traits&traits == 0 {
		return true
	}
	isIncluded := first == "" || comparePaths(n.owner, first) >= 0
	if isIncluded && (!n.left.yieldNodes(first, traits, yield) || n.getTraits()&traits != 0 && !yield(n)) {
		return false
	}
	if (isIncluded || n.isAncestorOf(first)) && !n.descendants.yieldNodes(first, traits, yield) {
		return false
	}
	return n.right.yieldNodes(first, traits, yield)
}

// absorbNode gives added, a node without relatives, to its owner. The treap has the entries of that activity's subtree.
// The descendants with an entry may be serialized after added, so their results must hold with its delta too.
func (n *entryNode) absorbNode(added *entryNode) *entryNode {
	delta := added.exactDelta
	if n == nil || n.owner != added.owner {
		added.descendants, n = n, added
	} else {
		n.mergeNode(added)
	}
	n.margin = n.margin.addInterval(interval{delta, delta}.includeZero())
	return n.updateTotals()
}

func (n *entryNode) mergeNode(later *entryNode) {
	if later.mode&modeValue != 0 {
		n.exactDelta = wide{}
	}
	n.exactDelta, n.bounds = n.exactDelta.addWide(later.exactDelta), n.bounds.intersectInterval(later.bounds)
	n.mergeEntry(&later.entry)
}

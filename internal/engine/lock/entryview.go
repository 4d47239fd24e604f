package lock

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// entryView is an entrySet as one activity sees it. It has inherited the entries of its ancestors, and all others
// are concurrent: a holder passes those of a settled activity to its parent before any view is built.
type entryView struct {
	// levels has one element for each proper ancestor with an entry, from the root down, and a last one for the activity.
	levels []viewLevel
	// descendants covers those of the activity.
	descendants subtreeTotals
	// hasBlindWrite reports that the activity's own entry is a blind write.
	hasBlindWrite bool
}

// viewLevel is one treap on the way to an activity.
type viewLevel struct {
	// The next three fields are those of the inherited entry, and zero without one.
	value  *protocol.Value
	delta  wide
	margin interval
	// concurrent covers the other entries of the treap, except the activity's descendants.
	concurrent subtreeTotals
}

// unlockedView is the view of a transaction that is no holder. It is never changed.
var unlockedView = entryView{levels: []viewLevel{{}}}

// buildView sets view to that of the activity at path.
func (s *entrySet) buildView(path ident.Path, view *entryView) {
	*view = entryView{levels: append(view.levels[:0], viewLevel{})}
	root := s.root
	if e := &s.only; s.hasOnly {
		root = &entryNode{entry: *e, exactDelta: newWide(e.delta), bounds: newInterval(e.low, e.high)}
	}
	view.addNodes(root, path, false, false)
}

// addNodes adds a treap to the last level. followsDescendant and precedesDescendant compare it with those of path.
func (v *entryView) addNodes(n *entryNode, path ident.Path, followsDescendant, precedesDescendant bool) {
	switch level := &v.levels[len(v.levels)-1]; {
	case n == nil:
	case followsDescendant && precedesDescendant:
		v.descendants.addConcurrent(&n.totals)
	case n.owner.Contains(path):
		level.value, level.delta, level.margin = n.value, n.exactDelta, n.margin
		level.concurrent.addConcurrent(n.left.getTotals())
		level.concurrent.addConcurrent(n.right.getTotals())
		if n.owner == path {
			v.descendants, v.hasBlindWrite = *n.descendants.getTotals(), n.isBlindWrite()
			return
		}
		v.levels = append(v.levels, viewLevel{})
		v.addNodes(n.descendants, path, false, false)
	case path.Contains(n.owner):
		v.descendants.addConcurrent(new(n.getOwnTotals()))
		v.addNodes(n.left, path, followsDescendant, true)
		v.addNodes(n.right, path, true, precedesDescendant)
	case comparePaths(n.owner, path) < 0:
		level.concurrent.addConcurrent(new(n.getOwnTotals()))
		level.concurrent.addConcurrent(n.left.getTotals())
		v.addNodes(n.right, path, false, precedesDescendant)
	default:
		level.concurrent.addConcurrent(new(n.getOwnTotals()))
		level.concurrent.addConcurrent(n.right.getTotals())
		v.addNodes(n.left, path, followsDescendant, false)
	}
}

// getValue returns committed with the inherited changes.
func (v *entryView) getValue(committed protocol.Value) protocol.Value {
	for index := range v.levels {
		if value := v.levels[index].value; value != nil {
			committed = *value
		}
		committed.Counter += int64(v.levels[index].delta.low)
	}
	return committed
}

func (v *entryView) getInheritedDelta() (sum wide) {
	for index := range v.levels {
		sum = sum.addWide(v.levels[index].delta)
	}
	return sum
}

// summarizeConcurrent returns the traits of the concurrent entries, and the sums of their deltas that may precede the activity.
func (v *entryView) summarizeConcurrent() (traits trait, effect interval) {
	traits, effect = v.descendants.traits, v.descendants.effect
	for index := range v.levels {
		concurrent := &v.levels[index].concurrent
		traits, effect = traits|concurrent.traits, effect.addInterval(concurrent.effect)
	}
	return traits, effect
}

// simulateAdd returns the effect of the holder after the activity has added delta, and the bounds that the results of
// the concurrent entries then need.
func (v *entryView) simulateAdd(delta wide) (effect, concurrentBounds interval) {
	effect = v.descendants.effect.addOffset(delta)
	concurrentBounds = v.descendants.getBounds().subtractInterval(interval{delta, delta}.includeZero())
	for _, level := range slices.Backward(v.levels) {
		totals := subtreeTotals{effect: effect.addOffset(level.delta).includeZero(), bounds: concurrentBounds.subtractInterval(level.margin), count: 1}
		totals.addConcurrent(&level.concurrent)
		effect, concurrentBounds = totals.effect, totals.bounds
	}
	return effect, concurrentBounds
}

// convertToNodeBounds returns the bounds of the activity's node that have the effect of bounds in the holder's totals.
func (v *entryView) convertToNodeBounds(bounds interval) interval {
	for index := range v.levels {
		bounds = bounds.addInterval(v.levels[index].concurrent.effect)
		if index < len(v.levels)-1 {
			bounds = bounds.addInterval(v.levels[index].margin)
		}
	}
	return bounds
}

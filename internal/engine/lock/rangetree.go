package lock

import "github.com/galloway-freight/fencetx/internal/protocol"

// rangeNode is the record of a locked range. The nodes form an interval tree: a treap in the order of the
// ranges' starts, in which each node has the highest end of its subtree.
type rangeNode struct {
	protocol.KeyRange
	record      *Record
	left, right *rangeNode
	maxEnd      protocol.Key
	priority    uint64
}

func (n *rangeNode) isBefore(other protocol.KeyRange) bool {
	if n.Start != other.Start {
		return protocol.CompareKeys(n.Start, other.Start) < 0
	}
	return protocol.CompareKeys(n.End, other.End) < 0
}

func (n *rangeNode) updateMaxEnd() *rangeNode {
	n.maxEnd = n.End
	for _, child := range [...]*rangeNode{n.left, n.right} {
		if child != nil && protocol.CompareKeys(child.maxEnd, n.maxEnd) > 0 {
			n.maxEnd = child.maxEnd
		}
	}
	return n
}

// insertNode returns the subtree of n, which may be nil, with added.
func (n *rangeNode) insertNode(added *rangeNode) *rangeNode {
	switch {
	case n == nil:
		n = added
	case n.isBefore(added.KeyRange):
		n.right = n.right.insertNode(added)
		if child := n.right; child.priority > n.priority {
			n.right = child.left
			child.left, n = n.updateMaxEnd(), child
		}
	default:
		n.left = n.left.insertNode(added)
		if child := n.left; child.priority > n.priority {
			n.left = child.right
			child.right, n = n.updateMaxEnd(), child
		}
	}
	return n.updateMaxEnd()
}

// removeRange returns the subtree of n without removed, which it must have.
func (n *rangeNode) removeRange(removed protocol.KeyRange) *rangeNode {
	switch {
	case n.KeyRange == removed:
		return joinRanges(n.left, n.right)
	case n.isBefore(removed):
		n.right = n.right.removeRange(removed)
	default:
		n.left = n.left.removeRange(removed)
	}
	return n.updateMaxEnd()
}

func joinRanges(lower, upper *rangeNode) *rangeNode {
	switch {
	case lower == nil:
		return upper
	case upper == nil:
		return lower
	case lower.priority > upper.priority:
		lower.right = joinRanges(lower.right, upper)
		return lower.updateMaxEnd()
	default:
		upper.left = joinRanges(lower, upper.left)
		return upper.updateMaxEnd()
	}
}

// yieldHolders yields the holders of the ranges in the subtree of n that contain key.
func (n *rangeNode) yieldHolders(key protocol.Key, yield func(*holder) bool) (shouldContinue bool) {
	for ; n != nil && protocol.CompareKeys(key, n.maxEnd) < 0; n = n.right {
		if !n.left.yieldHolders(key, yield) {
			return false
		}
		if protocol.CompareKeys(key, n.Start) < 0 {
			break
		}
		if !n.Contains(key) {
			continue
		}
		for h := range n.record.locks.iterateHolders() {
			if !yield(h) {
				return false
			}
		}
	}
	return true
}

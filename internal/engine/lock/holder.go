package lock

import (
	"math"
	"slices"

	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

type mode uint8

// The modes are bits of an entry, and part of the disk format.
const (
	// modeShared marks a read. An exclusive lock without it belongs to a blind write.
	modeShared mode = 1 << iota
	modeExclusive
	// modeValue marks a tentative value, under an exclusive lock.
	modeValue
)

// entry is what one activity has on one record. It commits or fails as a whole.
type entry struct {
	owner ident.Path
	mode  mode
	// value is nil without modeValue. It is immutable.
	value *protocol.Value
	// delta is added to the counter, after value.
	delta int64
	// The activity's escrow results hold if the value before the transaction is in [low, high].
	low, high int64
}

func newEntry(owner ident.Path, lockMode mode) entry {
	return entry{owner: owner, mode: lockMode, low: math.MinInt64, high: math.MaxInt64}
}

// newExclusiveEntry returns the exclusive lock of access, without a value. Every operation but a Put
// has a result that depends on the record, which its lock must protect after an undo.
func newExclusiveEntry(access *Access) entry {
	if access.Operation.Kind == protocol.OperationPut {
		return newEntry(access.Path, modeExclusive)
	}
	return newEntry(access.Path, modeExclusive|modeShared)
}

// checkObservation precedes the grant of the entry to access.
func (e *entry) checkObservation(access *Access) {
	invariant.Check(e.mode == 0 || e.mode&modeShared != 0 || access.Operation.Kind == protocol.OperationPut,
		"a result that depends on a record has a lock that survives an undo")
}

func (e *entry) isMutation() bool { return e.mode&modeExclusive != 0 || e.delta != 0 }

// mergeEntry merges a later entry of the same owner into e.
func (e *entry) mergeEntry(later *entry) {
	if later.mode&modeValue != 0 {
		e.value, e.delta = later.value, 0
	}
	if (e.mode == 0) != (later.mode == 0) {
		// An escrow result shows at least that the counter exists.
		e.mode |= modeShared
	}
	e.mode |= later.mode
	e.delta += later.delta
	e.low, e.high = max(e.low, later.low), min(e.high, later.high)
}

// isBlindWrite reports whether the entry has a write and protects no observation.
func (e *entry) isBlindWrite() bool { return e.mode == modeExclusive|modeValue }

// undoWrites discards the entry's writes and keeps its observations.
func (e *entry) undoWrites() {
	e.mode &= modeShared
	e.value, e.delta = nil, 0
}

// findPendingFailure returns a known failure that covers the entry and has yet to be applied to it.
func (e *entry) findPendingFailure(knowledge nesting.Knowledge) (failure nesting.Fact, exists bool) {
	failure, exists = knowledge.FindFailure(e.owner)
	return failure, exists && (failure.Status == nesting.Aborted || e.isMutation())
}

// passToAncestor is the only change of an entry's owner. The failures below ancestor do not cover the entry afterwards.
func (e *entry) passToAncestor(ancestor ident.Path, knowledge nesting.Knowledge) {
	_, hasFailure := e.findPendingFailure(knowledge)
	invariant.Check(!hasFailure, "a known failure is applied to an entry before an ancestor inherits it")
	e.owner = ancestor
}

// holder is what one transaction has on one record. Its entries are in the order of their operations.
type holder struct {
	previous, next *holder
	transaction    *Transaction
	record         *Record
	locks          *recordLocks
	listKind       listKind
	// isImplied reports that a range lock of the transaction implies each entry.
	isImplied bool
	// index is that of the holder in transaction.holders.
	index      int32
	summary    summary
	entries    []entry
	firstEntry [1]entry
}

// getValue returns the record as the transaction has changed it.
func (h *holder) getValue() protocol.Value {
	value := h.record.Value
	for index := range h.entries {
		e := &h.entries[index]
		if e.mode&modeValue != 0 {
			value = *e.value
		}
		value.Counter += e.delta
	}
	return value
}

// findSibling returns the owner of an entry that conflicts with requester, and that their common
// ancestor is not known to have inherited.
func (h *holder) findSibling(requester ident.Path, isRead bool) (owner ident.Path, exists bool) {
	for index := range h.entries {
		if e := &h.entries[index]; h.isSiblingConflict(e, requester, isRead) {
			return e.owner, true
		}
	}
	return "", false
}

func (h *holder) isSiblingConflict(e *entry, requester ident.Path, isRead bool) bool {
	if isRead && !e.isMutation() {
		return false
	}
	_, hasInherited := h.transaction.knowledge.FindInheritingAncestor(e.owner, requester)
	return !hasInherited
}

// appendEntry adds granted. It first passes inherited entries to their new owners and merges neighbours with
// one owner, so that sequential operations on a record keep a bounded number of entries.
func (h *holder) appendEntry(granted *entry) {
	// A sweep may not have reached h.
	h.applyKnownFailures()
	length := 0
	for index := range h.entries {
		e := &h.entries[index]
		if ancestor, hasInherited := h.transaction.knowledge.FindInheritingAncestor(e.owner, granted.owner); hasInherited {
			e.passToAncestor(ancestor, h.transaction.knowledge)
		}
		if length > 0 && h.entries[length-1].owner == e.owner {
			h.entries[length-1].mergeEntry(e)
			continue
		}
		if length != index {
			h.entries[length] = *e
		}
		length++
	}
	clear(h.entries[length:])
	if h.entries = h.entries[:length]; length > 0 && h.entries[length-1].owner == granted.owner {
		h.entries[length-1].mergeEntry(granted)
	} else {
		h.entries = append(h.entries, *granted)
	}
}

// applyFailure undoes or removes the entries that failure covers, and reports whether there were any.
func (h *holder) applyFailure(failure nesting.Fact) (isChanged bool) {
	length := 0
	for _, e := range h.entries {
		if failure.Covers(e.owner) {
			isChanged = true
			if failure.Status == nesting.Aborted {
				continue
			}
			if e.isBlindWrite() {
				h.transaction.hasUndoneWrites = true
				continue
			}
			e.undoWrites()
		}
		h.entries[length] = e
		length++
	}
	clear(h.entries[length:])
	h.entries = h.entries[:length]
	return isChanged
}

// dropObservations keeps only the writes. The commit timestamp of an in-doubt transaction is in the
// past, so no later writer can precede it.
func (h *holder) dropObservations() {
	h.entries = slices.DeleteFunc(h.entries, func(e entry) bool { return e.mode&modeValue == 0 && e.delta == 0 })
	for index := range h.entries {
		e := &h.entries[index]
		e.low, e.high = math.MinInt64, math.MaxInt64
		if e.mode&modeValue == 0 {
			e.mode = 0
		}
	}
}

// summarizeEntries sets h.summary. h must have an entry.
func (h *holder) summarizeEntries() {
	s := &h.summary
	*s = emptySummary
	s.holders = 1
	for index := range h.entries {
		e := &h.entries[index]
		if e.mode&modeShared != 0 {
			s.readers = 1
		}
		if e.mode&modeExclusive != 0 {
			s.writers = 1
		}
		if e.delta != 0 {
			s.adders = 1
		}
		s.negative, s.positive = s.negative+min(e.delta, 0), s.positive+max(e.delta, 0)
		s.floor, s.ceiling = max(s.floor, e.low), min(s.ceiling, e.high)
	}
	// low and high bound the counter without this holder's deltas, and the record's range includes them.
	s.floor, s.ceiling = newWide(s.floor).addWide(newWide(s.negative)).clampToInt64(), newWide(s.ceiling).addWide(newWide(s.positive)).clampToInt64()
	if t := h.transaction; t.isInDoubt {
		s.inDoubt = 1
	} else if t.IsInteractive && !t.isPrepared {
		s.idle = 1
	}
}

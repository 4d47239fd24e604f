package lock

import (
	"math"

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
	if (e.mode == 0) != (later.mode == 0) && !e.isBlindWrite() {
		// An escrow result shows at least that the counter exists, unless it follows a blind write.
		e.mode |= modeShared
	}
	e.mode |= later.mode
	e.delta += later.delta
	e.low, e.high = max(e.low, later.low), min(e.high, later.high)
}

// isBlindWrite reports whether the entry has a write and protects no observation.
func (e *entry) isBlindWrite() bool { return e.mode == modeExclusive|modeValue }

// removeReadLock applies to the grant of an Add that has read only its owner's blind write. Both are undone together.
func (e *entry) removeReadLock() {
	if e.mode &^= modeShared; e.mode&modeValue == 0 {
		e.mode = 0
	}
}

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
	failure, hasFailure := e.findPendingFailure(knowledge)
	hasFailure = hasFailure && !failure.Covers(ancestor)
	invariant.Check(!hasFailure, "a known failure is applied to an entry before an ancestor inherits it")
	e.owner = ancestor
}

// holder is what one transaction has on one record.
type holder struct {
	previous, next *holder
	transaction    *Transaction
	record         *Record
	locks          *recordLocks
	listKind       listKind
	// isImplied reports that a range lock of the transaction implies each entry.
	isImplied bool
	// index is that of the holder in transaction.holders.
	index   int32
	summary summary
	entries entrySet
}

// getValue returns the record as the activities outside failed have changed it, and whether one has replaced its value.
func (h *holder) getValue(failed nesting.Knowledge) (value protocol.Value, isReplaced bool) {
	value = h.record.Value
	for e := range h.entries.iterateEntries("", traitMutation) {
		if failed.HasEnded(e.owner) {
			continue
		}
		if e.mode&modeValue != 0 {
			value, isReplaced = *e.value, true
		}
		value.Counter += e.delta
	}
	return value, isReplaced
}

// summarizeEntries sets h.summary. h must have an entry.
func (h *holder) summarizeEntries() {
	s, totals := &h.summary, h.entries.getTotals()
	*s = summary{holders: 1}
	if totals.traits&traitShared != 0 {
		s.readers = 1
	}
	if totals.traits&traitExclusive != 0 {
		s.writers = 1
	}
	if totals.traits&traitDelta != 0 {
		s.adders = 1
	}
	s.negative, s.positive = totals.effect.clampToInt64()
	// The bounds are those of the counter without this holder's deltas, and the record's range includes them.
	s.floor, s.ceiling = totals.bounds.addInterval(totals.effect).clampToInt64()
	if t := h.transaction; t.isInDoubt {
		s.inDoubt = 1
	} else if t.IsInteractive && !t.isPrepared {
		s.idle = 1
	}
}

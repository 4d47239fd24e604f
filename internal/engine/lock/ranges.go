package lock

import (
	"iter"
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A range lock is a shared lock on an absent record whose key encodes the range. It is therefore inherited, logged,
// restored and released like any other lock.
//
// It stands for a shared lock on each key of the range. Before an access that may write, the table gives the range's
// holders such an implied lock on that one record, so the access meets an ordinary conflict. An implied lock is not logged.
//
// The table's owner must lock a range only in a step in which it has read, through the table, each record of
// the range for which MayBlockRead is true. It must grant no mutating slot for which IsInLockedRange is true.

// maxImpliedLocks bounds the locks that one evaluation implies. The end of those causes another evaluation.
const maxImpliedLocks = maxQuestionedHolders

// rangeSet has the locked ranges of a table.
type rangeSet struct {
	root *rangeNode
	// lastPriority is the state of a linear congruential generator.
	lastPriority uint64
	// implied has each holder with isImplied. Its elements may have been released and reused since.
	implied []impliedHolder
}

type impliedHolder struct {
	transaction *Transaction
	record      *Record
}

// NewRangeKey returns the key whose shared lock locks keyRange.
func NewRangeKey(keyRange protocol.KeyRange) protocol.Key {
	var w wire.Writer
	protocol.PutKeyRange(&w, keyRange)
	return protocol.Key{Space: protocol.SpaceRange, Name: string(w.Data)}
}

func (r *Record) isRange() bool { return r.Key.Space == protocol.SpaceRange }

func (r *Record) getRange() protocol.KeyRange {
	return protocol.GetKeyRange(&wire.Reader{Data: []byte(r.Key.Name)})
}

// readLockedKey is protocol.GetKey for a key that may be a result of NewRangeKey.
func readLockedKey(r *wire.Reader) protocol.Key {
	if r.HasMore() && protocol.Space(r.Data[0]) == protocol.SpaceRange {
		return protocol.Key{Space: protocol.Space(r.GetByte()), Name: r.GetString()}
	}
	return protocol.GetKey(r)
}

func (s *rangeSet) addRecord(record *Record) {
	s.lastPriority = s.lastPriority*6364136223846793005 + 1442695040888963407
	s.root = s.root.insertNode(&rangeNode{KeyRange: record.getRange(), record: record, priority: s.lastPriority})
}

func (s *rangeSet) removeRecord(record *Record) { s.root = s.root.removeRange(record.getRange()) }

// IsInLockedRange reports whether any transaction has locked a range that contains key.
func (table *Table) IsInLockedRange(key protocol.Key) bool {
	return table.ranges.root != nil && table.ranges.containsKey(key)
}

func (s *rangeSet) containsKey(key protocol.Key) bool {
	return !s.root.yieldHolders(key, func(*holder) bool { return false })
}

// MayBlockRead reports whether a read of the record may have to wait, or may see a tentative write.
func (r *Record) MayBlockRead() bool {
	locks := r.locks
	return r.HasMutatingSlots() || r.isClaimed || locks != nil && (locks.totals.writers+locks.totals.adders > 0 || locks.waitQueue != nil)
}

// findBlockingRead returns a shared lock of h that excludes a write by access, or nil. A sweep may not have reached h.
func (h *holder) findBlockingRead(access *Access) *entry {
	t := h.transaction
	if t.isReleased || t.hasLostObservations() || t.isInstalling {
		return nil
	}
	for e := range h.entries.iterateEntries("", traitShared) {
		failure, hasFailed := t.knowledge.FindFailure(e.owner)
		if hasFailed && failure.Status == nesting.Aborted {
			continue
		}
		if t != access.Transaction || h.isConcurrent(e, access.Path) {
			return e
		}
	}
	return nil
}

// grantImpliedLocks precedes the evaluation of an access that may write.
func (table *Table) grantImpliedLocks(access *Access) {
	blockerCount := 0
	var ownHolders []*holder
	table.ranges.root.yieldHolders(access.Record.Key, func(rangeHolder *holder) bool {
		if rangeHolder.transaction == access.Transaction && rangeHolder.entries.getCount() > 1 {
			ownHolders = append(ownHolders, rangeHolder)
		}
		if read := rangeHolder.findBlockingRead(access); read != nil {
			table.grantImpliedLock(rangeHolder.transaction, access, newEntry(read.owner, modeShared))
			blockerCount++
		}
		return blockerCount < maxImpliedLocks
	})
	// The next write then does not pass each of their settled entries again.
	for _, h := range ownHolders {
		table.applyPendingFacts(h)
	}
}

func (table *Table) grantImpliedLock(t *Transaction, access *Access, granted entry) {
	h := t.findHolder(access.Record)
	if h == nil {
		h = table.createHolder(t, access.Record)
		h.isImplied = true
		table.ranges.implied = append(table.ranges.implied, impliedHolder{transaction: t, record: access.Record})
	} else if h.findBlockingRead(access) != nil {
		return
	}
	table.addEntry(h, &granted)
}

// dropImpliedLocks removes the implied locks for which nothing waits, so that refused writes leave no state.
func (table *Table) dropImpliedLocks() {
	table.ranges.implied = slices.DeleteFunc(table.ranges.implied, func(implied impliedHolder) bool {
		h := implied.transaction.findHolder(implied.record)
		if h == nil || !h.isImplied {
			return true
		}
		if h.locks.waitQueue != nil {
			return false
		}
		h.entries = entrySet{}
		table.updateHolder(h)
		return true
	})
}

// IterateLocks yields the locks on record and then those on the ranges that contain it. The caller sets their Holder.
func (table *Table) IterateLocks(record *Record) iter.Seq2[*Transaction, inspection.Lock] {
	return func(yield func(*Transaction, inspection.Lock) bool) {
		for t, held := range record.IterateLocks() {
			if !yield(t, held) {
				return
			}
		}
		table.ranges.root.yieldHolders(record.Key, func(h *holder) bool { return h.yieldLocks(yield) })
	}
}

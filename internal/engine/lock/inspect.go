package lock

import (
	"iter"
	"strings"

	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// HolderCounts counts the transactions that name it in Transaction.Counts. The table keeps it current, so
// that a status request need not visit them.
type HolderCounts struct {
	// Holders is the number of transactions with a lock, and InDoubt the number of those that are in doubt.
	Holders, InDoubt int
}

// updateCounts follows a change of t.holders or t.isInDoubt.
func (t *Transaction) updateCounts() {
	if t.Counts != nil {
		updateCount(&t.Counts.Holders, &t.isCountedAsHolder, t.HasLocks())
		updateCount(&t.Counts.InDoubt, &t.isCountedInDoubt, t.isInDoubt && t.HasLocks())
	}
}

func updateCount(count *int, isCounted *bool, shouldCount bool) {
	if *isCounted {
		*count--
	}
	if *isCounted = shouldCount; shouldCount {
		*count++
	}
}

// CopyKey returns a key that stays valid after the record's cache has reused the memory of its name.
func (r *Record) CopyKey() protocol.Key {
	return protocol.Key{Space: r.Key.Space, Name: strings.Clone(r.Key.Name)}
}

// GetRecordCount returns the number of records on which t has a lock.
func (t *Transaction) GetRecordCount() int { return len(t.holders) }

// HasLockOn reports whether t is a holder of record.
func (t *Transaction) HasLockOn(record *Record) bool { return t.findHolder(record) != nil }

// IterateLocks yields the locks of t. The caller sets their Holder.
func (t *Transaction) IterateLocks() iter.Seq2[*Transaction, inspection.Lock] {
	return func(yield func(*Transaction, inspection.Lock) bool) {
		for _, h := range t.holders {
			if !h.yieldLocks(yield) {
				return
			}
		}
	}
}

// IterateLocks yields the locks on r, those of prepared writers first. The caller sets their Holder.
func (r *Record) IterateLocks() iter.Seq2[*Transaction, inspection.Lock] {
	return func(yield func(*Transaction, inspection.Lock) bool) {
		if r.locks == nil {
			return
		}
		for h := range r.locks.iterateHolders() {
			if !h.yieldLocks(yield) {
				return
			}
		}
	}
}

func (h *holder) yieldLocks(yield func(*Transaction, inspection.Lock) bool) (shouldContinue bool) {
	for e := range h.entries.iterateEntries("", traitAny) {
		held := inspection.Lock{Owner: e.owner, Key: h.record.CopyKey(), Mode: "escrow", Delta: e.delta}
		if e.mode&modeExclusive != 0 {
			held.Mode = "exclusive"
		} else if e.mode&modeShared != 0 && e.delta == 0 {
			held.Mode = "shared"
		}
		if e.mode&modeValue != 0 {
			held.Value = e.value
		}
		if h.record.isRange() {
			keyRange := h.record.getRange()
			held.Mode, held.Key, held.RangeEnd = inspection.ModeRange, keyRange.Start, keyRange.End
		}
		if !yield(h.transaction, held) {
			return false
		}
	}
	return true
}

// GetQueue returns the numbers of transactions that hold a lock on r and of its waiters, and the first limit waiters.
func (r *Record) GetQueue(limit int) (holderCount, waiterCount int, waiters []*Request) {
	locks := r.locks
	if locks == nil {
		return 0, 0, nil
	}
	if locks.waitQueue == nil {
		return int(locks.totals.holders), 0, nil
	}
	for _, requests := range []iter.Seq[*Request]{locks.waiters.iterateWaiters(matchAll), locks.deferred.Iterate()} {
		for request := range requests {
			if len(waiters) >= limit {
				break
			}
			waiters = append(waiters, request)
		}
	}
	return int(locks.totals.holders), locks.waiters.count + locks.deferred.GetLength(), waiters
}

// DescribeWait returns the lock that r waits for. The caller sets its Holder.
func (r *Request) DescribeWait(now clock.Timestamp) inspection.Lock {
	awaited := inspection.Lock{Owner: r.Path, Key: r.Record.CopyKey(), Mode: "exclusive", IsWaiting: true,
		WaitTime: now.Sub(r.since), TimeoutIn: r.deadline.Sub(now)}
	switch r.Operation.Kind {
	case protocol.OperationGet:
		awaited.Mode = "shared"
	case protocol.OperationAdd:
		awaited.Mode, awaited.Delta = "escrow", r.Operation.Delta
	case protocol.OperationPut, protocol.OperationInsert:
		awaited.Value = new(r.Operation.Value)
	}
	return awaited
}

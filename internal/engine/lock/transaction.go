package lock

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxUnindexedHolders is the number of holders up to which a transaction searches them linearly.
const maxUnindexedHolders = 16

// Transaction is the locks of one top-level transaction and all its activities at one shard. It must
// not be copied while it has locks.
type Transaction struct {
	ID         ident.TransactionID
	preparedAt clock.Timestamp
	// IsInteractive and Age must not change while the transaction has locks.
	IsInteractive                       bool
	isPrepared, isInDoubt, hasNewGrants bool
	isCountedAsHolder, isCountedInDoubt bool
	// urgency is that with which a waiter last asked about the transaction, at questionedAt.
	urgency protocol.Urgency
	// failureCount stops at maxUnindexedFailures.
	failureCount uint8
	// hasUndoneWrites reports that an undone blind write has left no lock.
	hasUndoneWrites bool
	// inlineHolder is in use if its transaction is set. Most transactions need no other at a shard.
	inlineHolder holder

	Age, questionedAt clock.Timestamp
	// Counts may be nil. It must not change while the transaction has locks.
	Counts       *HolderCounts
	changes      *wire.Writer
	changedBytes int
	knowledge    nesting.Knowledge
	holders      []*holder
	firstHolders [2]*holder
	index        map[*Record]*holder
	// subtrees is nil until the failures exceed maxUnindexedFailures.
	subtrees subtreeIndex
}

// IsPrepared reports whether the transaction has voted.
func (t *Transaction) IsPrepared() bool { return t.isPrepared }

// IsInDoubt reports whether the transaction's locks are in-doubt intents.
func (t *Transaction) IsInDoubt() bool { return t.isInDoubt }

// HasLocks reports whether the transaction holds a lock.
func (t *Transaction) HasLocks() bool { return len(t.holders) > 0 }

// IsParticipant reports whether the transaction's root may count on the shard's vote, or ask for it.
func (t *Transaction) IsParticipant() bool { return t.HasLocks() || t.hasUndoneWrites }

func (t *Transaction) compareAge(other *Transaction) int {
	return cmp.Or(cmp.Compare(t.Age, other.Age), t.ID.Compare(other.ID))
}

func (t *Transaction) findHolder(record *Record) *holder {
	if t.index != nil {
		return t.index[record]
	}
	for _, h := range t.holders {
		if h.record == record {
			return h
		}
	}
	return nil
}

func (t *Transaction) addHolder(h *holder) {
	if t.holders == nil {
		t.holders = t.firstHolders[:0]
	}
	h.index, t.holders = int32(len(t.holders)), append(t.holders, h)
	t.updateCounts()
	if t.index != nil {
		t.index[h.record] = h
	} else if len(t.holders) > maxUnindexedHolders {
		t.index = make(map[*Record]*holder, 2*len(t.holders))
		for _, h := range t.holders {
			t.index[h.record] = h
		}
	}
}

// Learn applies facts about the activities of t, and reports whether it lost locks or writes.
func (table *Table) Learn(t *Transaction, facts []nesting.Fact) (hasLostLocks bool) {
	isChanged := false
	for index, fact := range facts {
		// Each call repeats its caller's sorted knowledge, so most facts are known at the same index.
		if index < len(t.knowledge) && t.knowledge[index] == fact {
			continue
		}
		// A failure precedes no lock that it covers, so it is of no use to a transaction without locks.
		if (!t.HasLocks() && fact.Status != nesting.Settled) || !t.knowledge.Add(fact) {
			continue
		}
		isChanged = true
		w := table.getChangeWriter(t)
		w.PutByte(changeFact)
		nesting.PutFact(w, fact)
		if fact.Status != nesting.Settled && table.applyFailure(t, fact) {
			hasLostLocks = true
		}
	}
	if isChanged {
		table.markWaitsDirty(t)
	}
	return hasLostLocks
}

// changeHolders applies change to each holder of t, and updates the records of those that it changed.
func (table *Table) changeHolders(t *Transaction, change func(*holder) (isChanged bool)) {
	for _, h := range slices.Backward(t.holders) {
		if change(h) {
			table.updateHolder(h)
		}
	}
	t.updateCounts()
}

// updateHolder follows a change of h.entries. If none remains, the transaction's last holder takes the index of h.
func (table *Table) updateHolder(h *holder) {
	if len(h.entries) > 0 {
		table.refreshHolder(h)
		return
	}
	t := h.transaction
	lastIndex := len(t.holders) - 1
	last := t.holders[lastIndex]
	t.holders[h.index], last.index = last, h.index
	t.holders[lastIndex], t.holders = nil, t.holders[:lastIndex]
	delete(t.index, h.record)
	table.removeHolder(h)
}

// Prepare records the vote of t at now, which is below its commit timestamp.
func (table *Table) Prepare(t *Transaction, now clock.Timestamp) {
	t.isPrepared, t.preparedAt = true, now
	for _, h := range t.holders {
		if t.IsInteractive {
			table.refreshHolder(h)
		} else {
			table.linkHolder(h)
		}
	}
}

// SetInDoubt turns the locks of t into in-doubt intents, which nobody waits for and which protect no
// observation, or turns the intents back into locks.
func (table *Table) SetInDoubt(t *Transaction, isInDoubt bool) {
	t.isInDoubt = isInDoubt
	table.changeHolders(t, func(h *holder) bool {
		h.dropObservations()
		return true
	})
}

// Commit installs the writes of t, except those that failures cover. It calls onWrite after each
// change of a record. isDelta reports that the change commutes with other deltas. Release must follow.
func (table *Table) Commit(t *Transaction, failures []nesting.Fact, onWrite func(record *Record, previous protocol.Value, isDelta bool)) {
	var failed nesting.Knowledge
	for _, failure := range failures {
		failed.Add(failure)
	}
	for _, h := range t.holders {
		for index := range h.entries {
			if failed.HasEnded(h.entries[index].owner) {
				h.entries[index].undoWrites()
			}
		}
		hasValue := slices.ContainsFunc(h.entries, func(e entry) bool { return e.mode&modeValue != 0 })
		previous, value := h.record.Value, h.getValue()
		if hasValue || value.Counter != previous.Counter {
			h.record.Value = value
			onWrite(h.record, previous, !hasValue)
		}
	}
}

// Release removes every lock of t, which must have no waiting request, and resets t for reuse.
func (table *Table) Release(t *Transaction) {
	for _, h := range t.holders {
		table.removeHolder(h)
	}
	t.holders = nil
	t.updateCounts()
	table.ClearChanges(t)
	*t = Transaction{}
}

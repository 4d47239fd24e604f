package lock

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxUnindexedHolders is the number of holders up to which a transaction searches them linearly.
const maxUnindexedHolders = 16

// maxBytesWithFacts is the size of a transaction's changes above which it learns no fact. All its accesses are
// refused by then, and its commit carries every failure.
const maxBytesWithFacts = protocol.MaxShardBytes + 4<<20

// Transaction is the locks of one top-level transaction and all its activities at one shard. It must
// not be copied while it has locks.
type Transaction struct {
	ID         ident.TransactionID
	preparedAt clock.Timestamp
	// IsInteractive and Age must not change while the transaction has locks.
	IsInteractive                       bool
	isPrepared, isInDoubt, hasNewGrants bool
	isCountedAsHolder, isCountedInDoubt bool
	// HasClientAge reports that the transaction may have begun long after Age.
	HasClientAge bool
	// keepsObservations reports that the activities of an in-doubt transaction may still run.
	keepsObservations bool
	// urgency is that with which a waiter last asked about the transaction, at questionedAt.
	urgency protocol.Urgency
	// failureCount stops at maxUnindexedFailures.
	failureCount uint8
	// hasUndoneWrites reports that an undone blind write has left no lock.
	hasUndoneWrites bool
	isReleased      bool
	// isInstalling reports a call of CommitLastRecord. The commit timestamp is then in the past, so its reads need no lock.
	isInstalling bool
	// freesRecords reports a lock on protocol.FreedBytesKey while the disk was full.
	freesRecords bool
	// inlineHolder is in use if its transaction is set. Most transactions need no other at a shard.
	inlineHolder holder

	Age, questionedAt clock.Timestamp
	// CalledAt is at most the time at which the transaction's last call to the shard was sent.
	CalledAt clock.Timestamp
	// Counts may be nil. It must not change while the transaction has locks.
	Counts                  *HolderCounts
	changes                 *wire.Writer
	changedBytes, factCount int32
	knowledge               nesting.Knowledge
	// recent is nil until a holder has several entries.
	recent       *recentFacts
	holders      []*holder
	firstHolders [2]*holder
	index        map[*Record]*holder
	// sweep is nil while every holder reflects the transaction's state.
	sweep *sweep
	// subtrees is nil until the failures exceed maxUnindexedFailures.
	subtrees *subtreeIndex
}

// IsPrepared reports whether the transaction has voted.
func (t *Transaction) IsPrepared() bool { return t.isPrepared }

// GetVoteTimestamp returns the argument of Prepare.
func (t *Transaction) GetVoteTimestamp() clock.Timestamp { return t.preparedAt }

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

// Learn applies facts about the activities of t, and reports whether it may have lost locks or writes.
func (table *Table) Learn(t *Transaction, facts []nesting.Fact) (hasLostLocks bool) {
	isChanged := false
	for index, fact := range facts {
		if t.changedBytes > maxBytesWithFacts {
			break
		}
		// Each call repeats its caller's sorted knowledge, so most facts are known at the same index.
		if index < len(t.knowledge) && t.knowledge[index] == fact {
			continue
		}
		// A failure precedes no lock that it covers, so it is of no use to a transaction without locks.
		if (!t.HasLocks() && fact.Status != nesting.Settled) || !t.knowledge.Add(fact) {
			continue
		}
		isChanged = true
		table.logFact(t, fact)
		if fact.Status != nesting.Settled {
			hasLostLocks = table.applyFailure(t, fact) || hasLostLocks
		}
	}
	if isChanged {
		table.markWaitsDirty(t)
	}
	return hasLostLocks
}

// updateHolder follows a change of h.entries. If none remains, the transaction's last holder takes the index of h.
func (table *Table) updateHolder(h *holder) {
	if h.entries.getCount() > 0 {
		table.refreshHolder(h)
		return
	}
	t := h.transaction
	lastIndex := len(t.holders) - 1
	last := t.holders[lastIndex]
	t.holders[h.index], last.index = last, h.index
	t.holders[lastIndex], t.holders = nil, t.holders[:lastIndex]
	delete(t.index, h.record)
	t.updateCounts()
	table.removeHolder(h)
}

// Prepare records the vote of t at now, which is below its commit timestamp. It may start a sweep.
func (table *Table) Prepare(t *Transaction, now clock.Timestamp) {
	t.isPrepared, t.preparedAt = true, now
	if t.IsInteractive || !table.Budget.CanAfford(len(t.holders)) {
		table.reconcileHolders(t)
		return
	}
	// No summary changes.
	table.Budget.Spend(len(t.holders))
	for _, h := range t.holders {
		table.linkHolder(h)
	}
}

// SetInDoubt turns the locks of t into in-doubt intents, which nobody waits for and which protect no
// observation, or turns the intents back into locks. It may start a sweep.
func (table *Table) SetInDoubt(t *Transaction, isInDoubt bool) {
	t.isInDoubt, t.keepsObservations = isInDoubt, false
	t.updateCounts()
	table.reconcileHolders(t)
}

// SetUnreachable is SetInDoubt for a transaction without a release time, whose observations stay protected.
func (table *Table) SetUnreachable(t *Transaction) {
	t.isInDoubt, t.keepsObservations = true, true
	t.updateCounts()
	table.reconcileHolders(t)
}

func (t *Transaction) hasLostObservations() bool { return t.isInDoubt && !t.keepsObservations }

// Release removes every lock of t, which must have no waiting request, and resets t. If that exceeds the budget it
// starts a sweep instead, and t must never be reused.
func (table *Table) Release(t *Transaction) (isReusable bool) {
	invariant.Check(!t.isReleased, "a transaction is released once")
	if !table.Budget.CanAfford(len(t.holders)) && t.HasLocks() {
		t.isReleased = true
		table.startSweep(t)
		return false
	}
	table.Budget.Spend(len(t.holders))
	for _, h := range t.holders {
		table.removeHolder(h)
	}
	t.holders = nil
	t.updateCounts()
	table.resetTransaction(t)
	return true
}

func (table *Table) resetTransaction(t *Transaction) {
	if t.sweep != nil {
		t.sweep.link.Remove()
	}
	table.changedBytes -= int(t.changedBytes)
	table.ClearChanges(t)
	*t = Transaction{}
}

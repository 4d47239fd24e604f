package lock

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// Decision selects the writes that a commit installs.
type Decision struct {
	failed      nesting.Knowledge
	replacement *protocol.Replacement
}

// NewDecision returns the decision of commit.
func NewDecision(commit *protocol.Commit) Decision {
	decision := Decision{replacement: commit.Replacement}
	for _, failure := range commit.Failures {
		decision.failed.Add(failure)
	}
	return decision
}

// WriteHandler is called after each change of a record. isDelta reports that the change commutes with other deltas.
type WriteHandler func(record *Record, previous protocol.Value, isDelta bool)

// Commit installs the writes of t, as decision selects them, whatever the budget. Release must follow.
func (table *Table) Commit(t *Transaction, decision Decision, onWrite WriteHandler) {
	for _, h := range t.holders {
		h.installWrites(decision, onWrite)
		table.removeCommittedClaim(h)
	}
	table.Budget.Spend(int(t.changedBytes) / BytesPerUnit)
}

// GetRecordFromEnd returns the record that CommitLastRecord commits after offset others, or nil if t has too few.
func (t *Transaction) GetRecordFromEnd(offset int) *Record {
	if offset >= len(t.holders) {
		return nil
	}
	return t.holders[len(t.holders)-1-offset].record
}

// CommitLastRecord is Commit and Release for one record. The caller logs the write and the changes of t atomically.
func (table *Table) CommitLastRecord(t *Transaction, decision Decision, onWrite WriteHandler) {
	h := t.holders[len(t.holders)-1]
	t.isInstalling = true
	h.installWrites(decision, onWrite)
	table.removeCommittedClaim(h)
	table.Budget.Spend(1 + (2*len(h.record.Key.Name)+len(h.record.Value.Bytes))/BytesPerUnit)
	table.logRemoval(t, h.record.Key)
	h.entries = entrySet{}
	table.updateHolder(h)
}

func (h *holder) installWrites(decision Decision, onWrite WriteHandler) {
	h.record.CheckLoaded()
	if h.transaction.IsSweeping() {
		h.applyKnownFailures("")
	}
	if decision.replacement != nil {
		h.applyReplacement(decision.replacement)
	}
	previous := h.record.Value
	value, hasValue := h.getValue(decision.failed)
	if hasValue || value.Counter != previous.Counter {
		h.record.Value = value
		onWrite(h.record, previous, !hasValue)
	}
}

// applyReplacement changes the tentative writes of h as a decision specifies (rule N5).
func (h *holder) applyReplacement(replacement *protocol.Replacement) {
	// An insert also succeeds after the transaction has deleted the record, which keeps its value if that deletion is discarded.
	switch discardsWrites := replacement.IsOnlyWrite; {
	case h.record.Key == replacement.Key && (h.record.Value.Kind == protocol.ValueAbsent || !discardsWrites):
		// No failure covers the root's path.
		replaced := newEntry("", modeExclusive|modeValue)
		replaced.value = &protocol.Value{Kind: protocol.ValueBytes, Bytes: replacement.Value}
		h.entries = entrySet{only: replaced, hasOnly: true}
	case discardsWrites:
		h.entries = entrySet{}
	}
}

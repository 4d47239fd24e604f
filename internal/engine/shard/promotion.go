package shard

import (
	"math/bits"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// promotionUnits is the cost of one promotion, in units of lock.Budget.
const promotionUnits = 8

// getMaxSlotAge returns the age at which a slot is promoted. It is far above a round trip, because under overload
// promotions would add to the load.
func (l *Leader) getMaxSlotAge() time.Duration { return min(l.env.Policy.Deadline/3, time.Second) }

// findTransaction returns the transaction with the given ID, or nil. It promotes one that has slots.
func (l *Leader) findTransaction(id ident.TransactionID) *transaction {
	if int(id.Coordinator) < len(l.origins) && l.origins[id.Coordinator] != nil {
		l.origins[id.Coordinator].promoteTransaction(id)
	}
	return l.transactions.Get(id)
}

// promoteTransaction moves the slots of a transaction, if it has any, to the lock table. One entry has both its
// recordLocks and the end of its slots.
func (o *coordinatorState) promoteTransaction(id ident.TransactionID) {
	indexes := o.slots.findSlots(id.Term, id.Sequence, &slotIndexes{})
	if len(indexes) == 0 {
		return
	}
	l, vote := o.leader, clock.Never
	invariant.Check(len(l.slotWriter.ended) == 0, "the ends of slots are logged before any other record")
	var t *transaction
	for _, index := range slices.Backward(indexes) {
		promoted, record := o.releaseSlot(index)
		call := l.slotWriter.readCall(promoted)
		t = l.insertTransaction(id, call.release)
		if !t.HasLocks() {
			t.Age = call.age
		}
		if promoted.kind.IsMutation() {
			vote = min(vote, promoted.grantedAt)
		}
		t.lastReply = promoted.reply
		l.table.PromoteSlot(&t.Transaction, record, l.slotWriter.getSuffix(promoted.runPosition, promoted.grantOffset))
	}
	o.slots.endSlots(indexes)
	if vote != clock.Never {
		l.table.PreparePromoted(&t.Transaction, vote)
	}
	l.logTransaction(t)
	l.slotWriter.ended = append(l.slotWriter.ended, id.Sequence)
	o.logSlotEnds()
}

// promoteOldest promotes the transaction of the first slot.
func (o *coordinatorState) promoteOldest() {
	o.promoteTransaction(o.getSlotID(o.slots.slots.GetElements()[0].sequence))
}

// promoteOldSlots promotes the slots above their maximum age, and the first of sparse queues, within the budget.
// It reports whether such slots remain.
func (l *Leader) promoteOldSlots() (hasMore bool) {
	horizon := l.env.Clock.GetNow().Add(-l.getMaxSlotAge())
	for _, o := range l.originList {
		for o.slots.transactionCount > 0 && (o.slots.slots.GetElements()[0].grantedAt <= horizon || o.slots.isSparse()) {
			if !l.table.Budget.CanAfford(1) {
				return true
			}
			l.table.Budget.Spend(promotionUnits)
			o.promoteOldest()
		}
	}
	return false
}

// promoteForAccess precedes an access through the lock table, which does not see slots.
func (l *Leader) promoteForAccess(access *lock.Access) {
	if access.Record.HasSlots() && access.Record.ClassifySlot(&access.Operation) == lock.SlotNone {
		l.promoteRecord(access.Record)
	}
}

// promoteRecord promotes each transaction with a slot on record.
func (l *Leader) promoteRecord(record *lock.Record) {
	for mask := record.SlotOrigins; mask != 0; mask &= mask - 1 {
		for index := bits.TrailingZeros64(mask); index < len(l.originList); index += slotBitCount {
			l.originList[index].promoteHolders(record)
		}
	}
	invariant.Check(!record.HasSlots(), "SlotOrigins has the coordinator of each slot of its record")
}

func (o *coordinatorState) promoteHolders(record *lock.Record) {
	var sequences []uint64
	for index := o.slots.findRecord(record.Reference, 0); index >= 0; index = o.slots.findRecord(record.Reference, index+1) {
		sequences = append(sequences, o.slots.slots.GetElements()[index].sequence)
	}
	for _, sequence := range sequences {
		o.promoteTransaction(o.getSlotID(sequence))
	}
}

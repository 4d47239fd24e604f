package shard

import (
	"bytes"
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// The common transaction is one-shot, gets a few locks at once, votes with its reply and ends a round trip later. It has
// only slots. Anything else that happens to it, or to one of its records, first promotes it to the lock table. So a
// transaction either has slots or is in Leader.transactions.

const (
	// maxSlotBytes bounds the arguments of a call that gets slots, and each value that it reads.
	maxSlotBytes = 4 << 10
	// maxUnloggedEnds bounds the transactions of one recordSlotEnds.
	maxUnloggedEnds = 1024
)

// plannedSlot is an operation for which lock.Record.ClassifySlot has returned kind.
type plannedSlot struct {
	access lock.Access
	kind   lock.SlotKind
}

func (o *coordinatorState) getSlotID(sequence uint64) ident.TransactionID {
	return ident.TransactionID{Coordinator: o.coordinator, Term: o.slots.term, Sequence: sequence}
}

// trySlotCall executes a direct call, which is an operation or a sequence, if each of its operations can have a slot.
// Otherwise it takes no lock.
func (l *Leader) trySlotCall(from ident.NodeID, call *protocol.Call) (isAccepted bool) {
	id := call.Activity.Transaction
	o := l.getOrigin(id.Coordinator)
	if !o.admitsSlots(id.Term, call.Release) || len(call.Arguments) > maxSlotBytes || l.transactions.Get(id) != nil {
		return false
	}
	earlier := o.slots.findSlots(id.Term, id.Sequence, &slotIndexes{})
	// A later call repeats what has settled, and a failure covers no later lock.
	if len(earlier) > 0 && slices.ContainsFunc(call.Facts, func(fact nesting.Fact) bool { return fact.Status != nesting.Settled }) {
		return false
	}
	plan, hasWrites := o.planSlots(call, earlier)
	if len(plan) == 0 || (hasWrites && call.Flags&protocol.CallPrepare == 0) {
		return false
	}
	logged := slotCall{id: id, age: call.Age, release: call.Release, grantCount: len(plan), isPrepared: hasWrites}
	w, granted := o.beginSlotCall(&logged, earlier)
	for index := range plan {
		access := &plan[index].access
		granted.kind, granted.delta, granted.grantOffset = plan[index].kind, access.Operation.Delta, l.slotWriter.getOffset(w)
		lock.GrantSlot(w, access, granted.kind)
		o.addSlot(granted, access.Record)
		l.observeAccess(access, true)
	}
	reply := l.endSlotCall(w, &logged, from, call.Activity.Path)
	reply.result = l.encodeSlotResults(call, plan)
	if len(earlier) > 0 {
		reply.previous = o.slots.slots.GetElements()[earlier[0]].reply
	}
	return true
}

func (o *coordinatorState) admitsSlots(term uint32, release clock.Timestamp) bool {
	l, length := o.leader, o.slots.slots.GetLength()
	if length+maxTransactionSlots > maxQueuedSlots || l.slotWriter.log.GetLength() > maxSlotLogBytes {
		return false
	}
	// A slot has no timer, so it must be promoted before its release time.
	if release < l.env.Clock.GetNow().Add(l.getMaxSlotAge()+2*inspectionInterval) {
		return false
	}
	return (length == 0 || o.slots.term == term) && !l.table.MemoryPressure.RefusesTransaction(false) && !l.table.IsDiskFull
}

// planSlots returns the operations of call, or nil unless each can have a slot. earlier has the transaction's other slots.
func (o *coordinatorState) planSlots(call *protocol.Call, earlier []uint16) (plan []plannedSlot, hasWrites bool) {
	l, r := o.leader, wire.Reader{Data: call.Arguments}
	records := make([]uint32, 0, maxTransactionSlots)
	for _, index := range earlier {
		records = append(records, o.slots.records.GetElements()[index])
	}
	for count := 1; len(records) < maxTransactionSlots; count++ {
		planned := &l.direct.plan[count-1]
		access := &planned.access
		access.Path, access.Operation, access.Value = call.Activity.Path, protocol.GetOperation(&r), protocol.Value{}
		isLoaded := l.loadDirectRecord(access)
		if !isLoaded || slices.Contains(records, access.Record.Reference) || len(access.Record.Value.Bytes) > maxSlotBytes {
			return nil, false
		}
		planned.kind = access.Record.ClassifySlot(&access.Operation)
		records, hasWrites = append(records, access.Record.Reference), hasWrites || planned.kind.IsMutation()
		switch {
		case l.isFrozen(access.Operation.Key):
			return nil, false
		case planned.kind == lock.SlotNone, planned.kind == lock.SlotRead && access.Operation.IsRequired:
			return nil, false
		case planned.kind.IsMutation() && l.table.IsInLockedRange(access.Operation.Key):
			return nil, false
		case planned.kind == lock.SlotWrite && l.table.CreatesExpiredID(access):
			return nil, false
		case call.Flags&protocol.CallSequence == 0 || !r.HasMore():
			return l.direct.plan[:count], hasWrites
		case r.Data[0] != protocol.FallbackMarker:
		case planned.kind == lock.SlotRead && protocol.NeedsFallback(&access.Operation, access.Record.Value, nil):
			return nil, false
		default:
			return l.direct.plan[:count], hasWrites
		}
	}
	return nil, false
}

// beginSlotCall logs call up to its grants, and returns the fields that its slots share. earlier has the transaction's other slots.
func (o *coordinatorState) beginSlotCall(call *slotCall, earlier []uint16) (*wire.Writer, slot) {
	l := o.leader
	if len(earlier) == 0 {
		o.slots.term = call.id.Term
		o.slots.transactionCount++
	}
	granted := slot{sequence: call.id.Sequence, grantedAt: l.env.Clock.Tick(), reply: l.direct.getNextReply()}
	w, runPosition := l.continueGrants(call)
	granted.runPosition, granted.callOffset = runPosition, l.slotWriter.getOffset(w)
	l.slotWriter.header.putCall(w, call)
	return w, granted
}

func (o *coordinatorState) addSlot(granted slot, record *lock.Record) {
	record.SlotOrigins |= o.slotBit
	o.slots.pushSlot(granted, record.Reference)
}

// endSlotCall follows the grants of call, and returns its queued reply, which lacks the result.
func (l *Leader) endSlotCall(w *wire.Writer, call *slotCall, caller ident.NodeID, path ident.Path) *directReply {
	l.slotWriter.finishGrants(w)
	reply := directReply{activity: protocol.ActivityID{Transaction: call.id, Path: path}, batch: l.batcher.GetOpenBatch(), caller: caller,
		flags: protocol.ParticipantInView, hasWrites: call.isPrepared}
	if call.isPrepared {
		reply.flags |= protocol.ParticipantHasWrites | protocol.ParticipantPrepared
	}
	l.direct.replies.Push(reply)
	return l.direct.replies.Get(l.direct.replies.GetLength() - 1)
}

func (l *Leader) encodeSlotResults(call *protocol.Call, plan []plannedSlot) []byte {
	d := &l.direct
	if call.Flags&protocol.CallSequence == 0 {
		return l.retainResult(plan[0].access.Value)
	}
	d.sequenceResult = d.sequenceResult[:0]
	for index := range plan {
		d.sequenceResult = protocol.AppendStepResult(d.sequenceResult, l.encodeResult(plan[index].access.Value), nil)
	}
	if len(d.sequenceResult) > wire.MaxBorrowedBytes {
		return bytes.Clone(d.sequenceResult)
	}
	return d.retainer.Retain(d.sequenceResult)
}

// releaseSlot removes the slot at index from its record, and returns both.
func (o *coordinatorState) releaseSlot(index uint16) (*slot, *lock.Record) {
	released, record := &o.slots.slots.GetElements()[index], &o.leader.cache.getRecord(o.slots.records.GetElements()[index]).Record
	record.ReleaseSlot(released.kind, released.delta)
	if !record.HasSlots() {
		record.SlotOrigins = 0
	}
	return released, record
}

// endSlots releases the result of findSlots, and installs its writes unless commit is nil. The caller calls
// logSlotEnds before it logs anything else, so that a write and the end of its slot share an entry.
func (o *coordinatorState) endSlots(indexes []uint16, commit *protocol.Commit) {
	l, last := o.leader, &o.slots.slots.GetElements()[indexes[0]]
	if len(l.slotWriter.ended) == maxUnloggedEnds || l.batcher.IsFull() {
		o.logSlotEnds()
	}
	if len(l.slotWriter.ended) == 0 {
		l.batcher.BeginRecords()
	}
	l.slotWriter.ended = append(l.slotWriter.ended, last.sequence)
	o.reads.markDecided(o.getSlotID(last.sequence))
	l.abortDirectReplies(o.getSlotID(last.sequence), last.reply, txerror.Aborted)
	for _, index := range indexes {
		released, record := o.releaseSlot(index)
		if commit != nil && released.kind.IsMutation() {
			o.installSlot(released, record, commit)
		}
	}
	o.slots.endSlots(indexes)
}

func (o *coordinatorState) installSlot(released *slot, record *lock.Record, commit *protocol.Commit) {
	l, previous := o.leader, record.Value
	w := l.batcher.ContinueRecords()
	if released.kind == lock.SlotAdd {
		record.Value.Counter += released.delta
		l.logWrite(w, record)
	} else {
		grant := l.slotWriter.getSuffix(released.runPosition, released.grantOffset)
		r := wire.Reader{Data: grant}
		lock.ReadSlotWrite(&r)
		record.Value = protocol.GetValue(&r)
		record.Value.Bytes = bytes.Clone(record.Value.Bytes)
		l.beginWrite(w, recordSlotWrite, record)
		w.PutCount(len(grant))
	}
	l.recordChange(record, previous, released.kind == lock.SlotAdd, o.coordinator, commit.Timestamp)
}

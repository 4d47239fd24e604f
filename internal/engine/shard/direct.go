package shard

import (
	"bytes"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// directFlags are the flags that a direct call may have.
const directFlags = protocol.CallOperation | protocol.CallSequence | protocol.CallPrepare | protocol.CallSnapshot | protocol.CallFresh

// directReply is the reply to a direct call that has taken a lock. It waits for the entry batch (rule F4).
type directReply struct {
	activity protocol.ActivityID
	result   []byte
	busyTime time.Duration
	batch    uint64
	caller   ident.NodeID
	// previous is the transaction's lastReply before this one.
	previous             uint32
	flags                protocol.ParticipantFlags
	hasWrites, isAborted bool
}

// directCalls is the state of the calls that the leader executes without an activity.
type directCalls struct {
	// replies is in the order of the log. Its first element has the number firstReply, which wraps.
	replies    container.Queue[directReply]
	firstReply uint32
	reads      directReads
	// retainer has the results of replies.
	retainer wire.Retainer

	// These are reused by each call.
	access                 lock.Access
	reply                  protocol.Reply
	participants           [1]protocol.Participant
	result, sequenceResult []byte
	plan                   [maxTransactionSlots]plannedSlot
}

// TryDirectCall executes an operation or a sequence without an activity, and sends its reply when that is due. It accepts
// only the common case, in which nothing fences, delays or fails the operation. If it returns false, the caller must
// pass the call to Admit in the same step. It keeps no alias of call.Arguments.
// A refused call has left no write, and at most a lock that its repeat takes too.
func (l *Leader) TryDirectCall(from ident.NodeID, call *protocol.Call) (isAccepted bool) {
	if call.Flags&^directFlags != 0 || !l.canStartCalls() {
		return false
	}
	if l.env.Clock.GetNow() >= call.Quiesce || l.env.Revocations.CoversActivity(call.Activity) {
		return false
	}
	if call.Flags&protocol.CallSnapshot == 0 {
		isAccepted = l.trySlotCall(from, call)
	}
	if isAccepted || call.Flags&protocol.CallSequence != 0 {
		return isAccepted
	}
	access := &l.direct.access
	*access = lock.Access{Path: call.Activity.Path, Operation: protocol.GetOperation(&wire.Reader{Data: call.Arguments})}
	isLoaded := l.loadDirectRecord(access)
	switch {
	case !isLoaded:
		return false
	case call.Flags&protocol.CallSnapshot != 0:
		return l.tryDirectRead(from, call, access)
	case access.Record.IsScarce():
		// The operation probably waits or fails, and the table would count it again when an activity repeats it.
		return false
	default:
		return !l.isFrozen(access.Operation.Key) && l.tryDirectLock(from, call, access)
	}
}

// loadDirectRecord sets access.Record, and reports whether the operation is valid and its record is owned and in memory.
func (l *Leader) loadDirectRecord(access *lock.Access) (isLoaded bool) {
	if access.Operation.Validate() != nil || !l.ownsKey(access.Operation.Key) {
		return false
	}
	access.Record = l.requestRecord(access.Operation.Key, readInBackground)
	return !l.isFailed && !access.Record.IsUnloaded
}

func (l *Leader) tryDirectLock(from ident.NodeID, call *protocol.Call, access *lock.Access) (isAccepted bool) {
	t := l.joinTransaction(call)
	if t.isCommitting || t.IsInteractive {
		return false
	}
	l.applyFacts(t, call.Facts)
	if l.table.HasSweeps() || !l.table.Budget.CanAfford(t.GetRecordCount()+1) {
		// The vote might have to wait for a sweep.
		return false
	}
	access.Transaction = &t.Transaction
	// The record would otherwise keep the whole frame in memory.
	access.Operation.Value.Bytes = bytes.Clone(access.Operation.Value.Bytes)
	l.promoteForAccess(access)
	isFinished := l.table.Try(access)
	if !isFinished || access.Err != nil || access.HasFailedRequirement() || len(access.Value.Bytes) > link.MaxUnlimitedBytes {
		invariant.Check(!access.HasWritten, "an operation that is repeated by an activity has left no write")
		return false
	}
	l.observeAccess(access, true)
	flags := protocol.ParticipantInView
	if access.HasWritten {
		flags |= protocol.ParticipantHasWrites
	}
	if access.HasWritten && (call.Flags&protocol.CallPrepare != 0 || t.IsPrepared()) {
		flags |= protocol.ParticipantPrepared
		l.prepareTransaction(t)
		invariant.Check(!t.IsSweeping(), "every lock shows the vote of a direct call")
	}
	l.logTransaction(t)
	d := &l.direct
	d.replies.Push(directReply{activity: call.Activity, result: l.retainResult(access.Value), batch: t.batch, caller: from, previous: t.lastReply,
		flags: flags, hasWrites: access.HasWritten || access.Operation.Kind == protocol.OperationGetForUpdate})
	t.lastReply = d.getNextReply() - 1
	return true
}

// sendDirectReplies sends the replies whose locks are committed. It reads none of their transactions.
func (l *Leader) sendDirectReplies() {
	d := &l.direct
	for d.replies.GetLength() > 0 && l.batcher.IsApplied(d.replies.Get(0).batch) {
		pending := d.replies.Pop()
		d.firstReply++
		if !pending.isAborted {
			d.participants[0] = protocol.Participant{Shard: l.replica.group, Flags: pending.flags}
			d.reply = protocol.Reply{Activity: pending.activity, HasWrites: pending.hasWrites, Participants: d.participants[:],
				Result: pending.result, BusyTime: pending.busyTime}
			l.env.Links.Send(pending.caller, &d.reply)
		}
	}
}

// encodeResult returns the result of an operation, for the next message.
func (l *Leader) encodeResult(value protocol.Value) []byte {
	result := protocol.AppendOperationResult(l.direct.result[:0], value)
	l.direct.result = result
	if len(result) > link.MaxCopiedBytes {
		// The link keeps it.
		l.direct.result = nil
	}
	return result
}

// retainResult is encodeResult for a later message.
func (l *Leader) retainResult(value protocol.Value) []byte {
	if value.Kind == protocol.ValueAbsent {
		return nil
	}
	return l.direct.retainer.Retain(l.encodeResult(value))
}

func (d *directCalls) getNextReply() uint32 { return d.firstReply + uint32(d.replies.GetLength()) }

// abortDirectReplies evicts the direct calls of a transaction whose last reply, if it has had any, has the given number.
func (l *Leader) abortDirectReplies(id ident.TransactionID, number uint32, code txerror.Code) {
	for d := &l.direct; number-d.firstReply < uint32(d.replies.GetLength()); {
		pending := d.replies.Get(int(number - d.firstReply))
		if pending.activity.Transaction != id || pending.isAborted {
			return
		}
		number = pending.previous
		l.abortDirectReply(pending, l.newEndedError(id, code))
	}
}

// abortDirectReply is the eviction of a direct call.
func (l *Leader) abortDirectReply(pending *directReply, cause *txerror.Error) {
	pending.isAborted = true
	l.env.Links.Send(pending.caller, &protocol.Reply{Activity: pending.activity, Status: protocol.ReplyAborted, Err: cause,
		HasWrites: pending.hasWrites, Participants: []protocol.Participant{{Shard: l.replica.group}}})
}

func (l *Leader) abortDirectCalls(cause *txerror.Error) {
	for d := &l.direct; d.replies.GetLength() > 0; d.firstReply++ {
		pending := d.replies.Pop()
		if !pending.isAborted {
			l.abortDirectReply(&pending, cause)
		}
	}
	l.abortDirectReads(cause)
}

func (d *directCalls) getCount() int { return d.replies.GetLength() + d.reads.all.GetLength() }

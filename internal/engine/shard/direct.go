package shard

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/link"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// directFlags are the flags that a direct call may have.
const directFlags = protocol.CallOperation | protocol.CallPrepare | protocol.CallSnapshot | protocol.CallFresh

// directReply is the reply to a direct call that has taken a lock. It waits for the entry batch (rule F4).
type directReply struct {
	activity protocol.ActivityID
	value    protocol.Value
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

	// These are reused by each call.
	access       lock.Access
	reply        protocol.Reply
	participants [1]protocol.Participant
	result       []byte
}

// TryDirectCall executes a call of one operation without an activity, and sends its reply when that is due. It accepts
// only the common case, in which nothing fences, delays or fails the operation. If it returns false, the caller must
// pass the call to Admit in the same step. The call has then left no write, and at most a lock that its repeat takes too.
func (l *Leader) TryDirectCall(from ident.NodeID, call *protocol.Call) (isAccepted bool) {
	if call.Flags&^directFlags != 0 || !l.canStartCalls() {
		return false
	}
	if l.env.Clock.GetNow() >= call.Quiesce || l.env.Revocations.Covers(call.Activity.Transaction) {
		return false
	}
	access := &l.direct.access
	*access = lock.Access{Path: call.Activity.Path, Operation: protocol.GetOperation(&wire.Reader{Data: call.Arguments})}
	if access.Operation.Validate() != nil {
		return false
	}
	access.Record = l.requestRecord(access.Operation.Key, readInBackground)
	switch {
	case l.isFailed || access.Record.IsUnloaded:
		return false
	case call.Flags&protocol.CallSnapshot != 0:
		return l.tryDirectRead(from, call, access)
	default:
		return l.tryDirectLock(from, call, access)
	}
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
	if access.HasWritten && call.Flags&protocol.CallPrepare != 0 {
		flags |= protocol.ParticipantPrepared
		l.prepareTransaction(t)
		invariant.Check(!t.IsSweeping(), "every lock shows the vote of a direct call")
	}
	l.logTransaction(t)
	d := &l.direct
	d.replies.Push(directReply{activity: call.Activity, value: access.Value, batch: t.batch, caller: from, previous: t.lastReply,
		flags: flags, hasWrites: access.HasWritten || access.Operation.Kind == protocol.OperationGetForUpdate})
	t.lastReply = d.firstReply + uint32(d.replies.GetLength()-1)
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
				Result: l.encodeResult(pending.value)}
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

// findDirectReply returns the latest reply that t still waits to send, or nil.
func (t *transaction) findDirectReply() *directReply {
	d := &t.origin.leader.direct
	index := t.lastReply - d.firstReply
	if index >= uint32(d.replies.GetLength()) {
		return nil
	}
	if pending := d.replies.Get(int(index)); pending.activity.Transaction == t.ID && !pending.isAborted {
		return pending
	}
	return nil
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

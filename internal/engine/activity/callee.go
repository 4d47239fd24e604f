package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// errQuiesced is the cause of an activity whose caller cancelled it.
var errQuiesced = txerror.New(txerror.Aborted, "the caller aborted the activity")

// HandleCall hosts a call at leader.
func (r *Runtime) HandleCall(from ident.NodeID, leader *shard.Leader, call *protocol.Call) {
	t := &tree{replyState: replyState{runtime: r, flags: call.Flags}, id: call.Activity.Transaction, age: call.Age, quiesce: call.Quiesce, release: call.Release,
		knowledge: call.Facts, ancestors: call.Ancestors, caller: from, shard: call.Shard}
	t.top.registerInTree(t, call.Activity.Path)
	t.top.payload, t.busyTime = call.Arguments, -r.env.Clock.GetElapsed()
	if call.Flags&(protocol.CallOperation|protocol.CallPrepareOnly) == 0 {
		if t.top.procedure = r.procedures[string(call.ProcedureBytes)]; t.top.procedure == nil {
			_, err := r.findProcedure(string(call.ProcedureBytes))
			t.top.procedure = func(*Activity, []byte) ([]byte, error) { return nil, err }
		}
	}
	t.setTimer()
	if t.isTraced() {
		r.tracer.BeginSpan(call.Activity, getCallName(call.Flags, string(call.ProcedureBytes)), call.Shard)
	}
	leader.Admit(&t.residency, t, call)
}

// Start implements shard.Resident.
func (t *tree) Start() {
	a := &t.top
	if t.top.procedure != nil {
		t.busyTime += t.runtime.env.Clock.GetElapsed()
	}
	switch {
	case a.checkFence() != nil:
	case t.flags&protocol.CallOperation != 0:
		a.runOperation()
	case t.flags&protocol.CallPrepareOnly == 0:
		a.spawnBody(a.procedure, a.payload)
	case t.residency.HasLocks():
		t.hasAccessed, t.hasWritten = true, true
		a.handleReturn(nil, nil)
	default:
		t.fenceTree(txerror.New(txerror.Aborted, "transaction %s has no locks to prepare at shard %s", t.id, t.runtime.env.Topology.GetGroup(t.shard).Name))
	}
}

// Evict implements shard.Resident.
func (t *tree) Evict(cause *txerror.Error) { t.fenceTree(cause) }

// RaiseQuiesce implements shard.Resident. A quiesced activity never resumes (rule F8).
func (t *tree) RaiseQuiesce(quiesce clock.Timestamp) {
	if t.flags&protocol.CallLongRunning != 0 && t.top.err == nil && t.runtime.env.Clock.GetNow() < t.quiesce {
		t.quiesce = max(t.quiesce, quiesce)
	}
}

func (t *tree) getNodeAtDepth(depth int) ident.NodeID {
	if depth < len(t.ancestors) {
		return t.ancestors[depth]
	}
	return t.caller
}

// GetAncestorNode implements shard.Resident.
func (t *tree) GetAncestorNode(path ident.Path) ident.NodeID {
	switch r := t.runtime; {
	case r.activities.findActivity(protocol.ActivityID{Transaction: t.id, Path: path}) != nil:
		return r.env.Self
	case path.Contains(t.top.path):
		return t.getNodeAtDepth(path.GetDepth())
	default:
		return 0
	}
}

// prepareReply ends a called activity whose subtree is quiesced. Its reply waits for its locks to be committed.
func (t *tree) prepareReply() {
	a := &t.top
	t.isReplyPending = true
	t.busyTime += t.runtime.env.Clock.GetElapsed()
	switch {
	case a.isFenced || t.isUnconfirmed:
		// An unconfirmed call may still read the activity's writes, so they are not undone.
		t.sendReply()
		return
	case a.err != nil && a.hasWrites:
		t.residency.Learn(nesting.NewFact(nesting.Undone, a.path))
	case a.err == nil && t.isVoting():
		t.residency.Prepare()
	}
	t.residency.WaitDurable(t)
}

func (t *tree) isVoting() bool {
	return t.hasWritten && t.flags&(protocol.CallPrepare|protocol.CallPrepareOnly) != 0
}

// HandleDurable implements shard.DurableWaiter.
func (t *tree) HandleDurable() {
	if t.isReplyPending {
		t.sendReply()
	}
}

func (t *tree) sendReply() {
	a, r := &t.top, t.runtime
	t.isReplyPending = false
	t.timer.Stop()
	r.activities.removeActivity(a)
	a.endSpan(a.err)

	reply := &r.reply
	*reply = protocol.Reply{Activity: a.getID(), HasWrites: a.hasWrites, BusyTime: t.busyTime, Participants: reply.Participants[:0], Result: a.payload, Err: a.err}
	own := protocol.Participant{Shard: t.shard, Flags: protocol.ParticipantInView}
	if t.hasWritten {
		own.Flags |= protocol.ParticipantHasWrites
	}
	if t.isVoting() {
		own.Flags |= protocol.ParticipantPrepared
	}
	mask := ^protocol.ParticipantFlags(0)
	switch {
	case t.isUnconfirmed:
		reply.Status, mask = protocol.ReplyLost, 0
		reply.Err = txerror.New(txerror.Expired, "activity %s reached its quiesce time before its long-running calls had stopped", a.getID())
	case a.isFenced:
		// Nothing has left the quiesced subtree, so its locks protect no view.
		reply.Status, mask = protocol.ReplyAborted, 0
		t.residency.Learn(nesting.NewFact(nesting.Aborted, a.path))
	case a.err != nil:
		reply.Status, mask = protocol.ReplyFailed, protocol.ParticipantInView
	}
	if !t.isSnapshot() && (t.hasAccessed || t.flags&protocol.CallTracked != 0) {
		reply.Participants = append(reply.Participants, protocol.Participant{Shard: own.Shard, Flags: own.Flags & mask})
	}
	for _, p := range t.participants {
		reply.Participants = append(reply.Participants, protocol.Participant{Shard: p.Shard, Flags: p.Flags & mask})
	}
	for _, failure := range t.knowledge.GetFailures() {
		if a.path.Contains(failure.Parent) {
			reply.Failures = append(reply.Failures, failure)
		}
	}
	r.env.Links.Send(t.caller, reply)
	t.residency.Leave()
}

// HandleQuiesce fences a called activity. Its reply is the acknowledgement.
func (r *Runtime) HandleQuiesce(from ident.NodeID, message *protocol.Quiesce) {
	if a := r.activities.findActivity(message.Activity); a != nil {
		a.tree.fenceTree(errQuiesced)
		return
	}
	// The call has been answered, or it was lost and the link will never deliver it. A long-running
	// activity may also have been forgotten while its own calls were unconfirmed.
	reply := &protocol.Reply{Activity: message.Activity, Status: protocol.ReplyAborted, Err: errQuiesced}
	if message.IsLongRunning {
		reply.Status, reply.Err = protocol.ReplyLost, nil
	}
	r.env.Links.Send(from, reply)
}

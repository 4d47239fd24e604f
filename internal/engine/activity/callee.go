package activity

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// HandleCall hosts a call at leader.
func (r *Runtime) HandleCall(from ident.NodeID, leader *shard.Leader, call *protocol.Call) {
	if call.Flags&(protocol.CallOperation|protocol.CallSequence) != 0 {
		r.hostOperation(from, leader, call)
		return
	}
	t := r.treePool.Get()
	r.initializeCallee(t, from, call)
	if call.Flags&protocol.CallPrepareOnly == 0 {
		if t.top.procedure = r.procedures[string(call.ProcedureBytes)]; t.top.procedure == nil {
			_, err := r.findProcedure(string(call.ProcedureBytes))
			t.top.procedure = func(*Activity, []byte) ([]byte, error) { return nil, err }
		}
	}
	r.activities.addActivity(&t.top)
	t.setTimer()
	leader.Admit(&t.registration, t, call)
}

// initializeCallee makes the zero tree t that of call.
func (r *Runtime) initializeCallee(t *tree, from ident.NodeID, call *protocol.Call) {
	// These alias the frame.
	call.ProcedureBytes, call.Arguments = r.retainer.Retain(call.ProcedureBytes), r.retainer.Retain(call.Arguments)
	t.runtime, t.id, t.caller, t.shard, t.flags = r, call.Activity.Transaction, from, call.Shard, call.Flags
	t.initialFlags = call.Flags
	t.age, t.quiesce, t.release, t.busyTime = call.Age, call.Quiesce, call.Release, -r.env.Clock.GetElapsed()
	t.knowledge, t.ancestors, t.timeoutAt = call.Facts, call.Ancestors, call.TimeoutAt
	t.top.tree, t.top.path, t.top.payload, t.procedureBytes = t, call.Activity.Path, call.Arguments, call.ProcedureBytes
	t.top.client = r.callers.decodeCaller(call.PrincipalBytes)
	if t.isTraced() {
		remote := *cmp.Or(call.Trace, &protocol.TraceParent{})
		r.tracer.BeginSpan(call.Activity, getCallName(call.Flags, string(call.ProcedureBytes)), call.Shard, remote)
	}
}

// Start implements shard.Resident.
func (t *tree) Start() { t.runtime.queueEffect((*startEffect)(t)) }

type startEffect tree

func (e *startEffect) applyEffect() {
	t := (*tree)(e)
	a := &t.top
	if t.top.procedure != nil {
		t.busyTime += t.runtime.env.Clock.GetElapsed()
	}
	if a.checkFence() != nil {
		return
	}
	switch {
	case t.flags&protocol.CallOperation != 0:
		t.runOperation()
	case t.flags&protocol.CallSequence != 0:
		t.runSequence()
	case t.flags&protocol.CallPrepareOnly == 0:
		a.spawnBody(a.procedure, a.payload)
	case t.registration.CanVote():
		t.hasAccessed, t.hasWritten = true, true
		t.nameSplitTargets()
		a.handleReturn(nil, nil)
	default:
		t.fenceTree(txerror.New(txerror.Aborted, "transaction %s has no locks to prepare at shard %s", t.id, t.runtime.env.Topology.GetGroup(t.shard).Name))
	}
}

// Evict implements shard.Resident.
func (t *tree) Evict(cause *txerror.Error) { t.fenceTree(cause) }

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
	if !t.isFresh() {
		t.finishBusyTime()
	}
	if t.hasWritten && t.registration.HasVoted() {
		// The vote of an earlier call covers these writes too.
		t.flags |= protocol.CallPrepare
	}
	isDirect := t.tryDirectReply()
	switch {
	case isDirect:
		return
	case a.isFenced:
		t.sendReply()
		return
	case a.err != nil && a.hasWrites:
		t.registration.Learn(nesting.NewFact(nesting.Undone, a.path))
	case a.err == nil && t.isVoting():
		t.registration.Prepare()
	}
	t.registration.WaitDurable(t)
	if len(a.payload) > link.MaxUnlimitedBytes {
		t.chargeOutputBytes(len(a.payload))
	}
}

// finishBusyTime stops the stopwatch for good. The caller would subtract a clock step from its lowest round trip.
func (t *tree) finishBusyTime() {
	localClock := t.runtime.env.Clock
	t.busyTime = localClock.DiscardIfJumped(t.busyTime + localClock.GetElapsed())
}

// directReplyFlags are the flags with which a call's reply may be left to the shard.
const directReplyFlags = protocol.CallPrepare | protocol.CallOperation | protocol.CallSequence | protocol.CallContextTimeout

// tryDirectReply ends a successful activity that has used only its own shard, if the shard takes over its reply.
func (t *tree) tryDirectReply() (isDirect bool) {
	a := &t.top
	if t.flags&^directReplyFlags != 0 || a.isFenced || a.err != nil || a.hasWrites != t.isVoting() {
		return false
	}
	if len(t.participants) > 0 || len(a.events) > 0 || len(t.knowledge.GetFailures()) > 0 {
		return false
	}
	isDirect = t.registration.TryDirectReply(t.caller, a.path, a.hasWrites, a.payload, t.busyTime)
	if isDirect {
		t.unregisterCallee()
		if t.isRecyclable {
			t.HandleDurable()
		}
	}
	return isDirect
}

func (t *tree) unregisterCallee() {
	t.isReplyPending = false
	t.releaseOutputBytes(t.outputBytes)
	t.timer.Stop()
	if t.reporter != nil {
		t.reporter.timer.Stop()
	}
	t.runtime.activities.removeActivity(&t.top)
}

func (t *tree) isVoting() bool {
	return t.hasWritten && t.flags&(protocol.CallPrepare|protocol.CallPrepareOnly) != 0
}

// HandleDurable implements shard.DurableWaiter.
func (t *tree) HandleDurable() { t.runtime.queueEffect((*durableEffect)(t)) }

type durableEffect tree

func (e *durableEffect) applyEffect() {
	t := (*tree)(e)
	t.sendPendingReply()
	if t.isRecyclable {
		t.runtime.freedTrees = append(t.runtime.freedTrees, t)
	}
}

func (t *tree) sendPendingReply() {
	if t.isReplyPending {
		t.sendReply()
	}
}

func (t *tree) sendReply() {
	a, r := &t.top, t.runtime
	if err := r.checkLinkCapacity(t.caller, a.payload); err != nil {
		a.isFenced, a.payload, a.err = true, nil, err
	}
	t.unregisterCallee()
	a.endSpan(a.err)
	if t.registration.IsRemote() {
		r.remoteCount--
	}
	if a.err == errNotStarted {
		r.env.Links.Send(t.caller, &protocol.Reply{Activity: a.getID(), Status: protocol.ReplyRefused})
		return
	}

	if t.isFresh() {
		// Admission control would take the wait for the read index for queueing, because other reads have none.
		t.finishBusyTime()
	}
	reply := &r.reply
	reply.Activity, reply.Status, reply.HasWrites, reply.BusyTime = a.getID(), protocol.ReplySucceeded, a.hasWrites, t.busyTime
	reply.Participants, reply.Failures, reply.Result, reply.Err = reply.Participants[:0], nil, a.payload, a.err
	reply.Writers, reply.Events, reply.TimeoutAt = nil, nil, t.timeoutAt
	if t.isFresh() {
		reply.Writers = *t.getWriters()
	}
	own := protocol.Participant{Shard: t.shard, Flags: protocol.ParticipantInView}
	if t.hasWritten {
		own.Flags |= protocol.ParticipantHasWrites
	}
	if t.isVoting() {
		own.Flags |= protocol.ParticipantPrepared
	}
	mask := ^protocol.ParticipantFlags(0)
	switch {
	case a.isFenced:
		// Nothing has left the quiesced subtree, so its locks protect no view.
		reply.Status, mask = protocol.ReplyAborted, 0
		aborted := nesting.NewFact(nesting.Aborted, a.path)
		t.registration.Learn(aborted)
		t.sendFacts([]nesting.Fact{aborted})
	case a.err != nil:
		reply.Status, mask = protocol.ReplyFailed, protocol.ParticipantInView
	default:
		reply.Events = a.events
	}
	if !t.isSnapshot() && (t.hasAccessed || t.flags&protocol.CallTracked != 0) {
		reply.Participants = append(reply.Participants, protocol.Participant{Shard: own.Shard, Flags: own.Flags & mask})
	}
	reply.Releases = t.listReleases(len(reply.Participants))
	for _, p := range t.participants {
		reply.Participants = append(reply.Participants, protocol.Participant{Shard: p.Shard, Flags: p.Flags & mask})
	}
	if t.flags&protocol.CallRequiredFailed != 0 {
		if len(reply.Participants) == 0 {
			reply.Participants = append(reply.Participants, protocol.Participant{Shard: t.shard})
		}
		reply.Participants[0].Flags |= protocol.ParticipantRequiredFailed
	}
	if len(t.knowledge) > 0 && !a.isFenced {
		reply.Failures = t.listOwnFailures()
	}
	r.env.Links.Send(t.caller, reply)
	t.attachMarks()
	t.registration.Leave()
}

// attachMarks follows a reply, which may report locks and votes of shards that this node does not lead.
func (t *tree) attachMarks() {
	links := t.runtime.env.Links
	if t.registration.IsRemote() {
		links.AttachMarks(t.caller, t.shard)
	}
	for _, p := range t.participants {
		links.AttachMarks(t.caller, p.Shard)
	}
}

package activity

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/engine/route"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// quiesceInterval separates the repeats of a Quiesce message.
const quiesceInterval = 250 * time.Millisecond

// inheritedFlags pass from an activity to its calls.
const inheritedFlags = protocol.CallPrepare | protocol.CallInteractive | protocol.CallSnapshot | protocol.CallTracked | protocol.CallSampled |
	protocol.CallFresh

// Call describes a child activity that runs a registered procedure or one operation.
type Call struct {
	// Shard is where the child runs. With 0 it is a local child, and Timeout and IsLongRunning have no effect.
	Shard ident.GroupID
	// IsOperation reports that Arguments is the result of protocol.PutOperation. Shard must not be 0.
	IsOperation bool
	// IsLongRunning lets the call outlast one deadline. Its loss always aborts the transaction.
	IsLongRunning bool
	Procedure     string
	// Arguments is kept by the runtime.
	Arguments []byte
	// Timeout, if not 0, bounds the call and lets the parent outlive its loss. Without it a lost call
	// aborts the transaction at once, because the parent could learn of the failure only at the quiesce time.
	Timeout time.Duration
}

// call is the part of a Child that only a remote call uses.
type call struct {
	shard     ident.GroupID
	flags     protocol.CallFlags
	mayFail   bool
	procedure string
	// The callee stops at quiesce, or if it is long-running at most at the root's quiesce time.
	quiesce, release clock.Timestamp
	delivery         route.Delivery
}

func (c *call) isLongRunning() bool { return c.flags&protocol.CallLongRunning != 0 }

// StartCall starts one call.
func (a *Activity) StartCall(call Call) *Child {
	r := a.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	return a.startProcedure(&Child{}, &call)
}

// startProcedure starts call as the new child c.
func (a *Activity) startProcedure(c *Child, call *Call) *Child {
	var invalid *txerror.Error
	switch t := a.tree; {
	case len(call.Arguments) > protocol.MaxPayloadBytes:
		invalid = txerror.New(txerror.InvalidArgument, "arguments of procedure %q have %d bytes, above the limit %d", call.Procedure, len(call.Arguments), protocol.MaxPayloadBytes)
	case call.Timeout < 0:
		invalid = txerror.New(txerror.InvalidArgument, "timeout %s of procedure %q is negative", call.Timeout, call.Procedure)
	case call.Shard == 0:
		procedure, err := t.runtime.findProcedure(call.Procedure)
		return a.startLocal(c, procedure, call.Arguments, err)
	case call.IsLongRunning && (t.isSnapshot() || (t.root == nil && t.flags&protocol.CallLongRunning == 0)):
		invalid = txerror.New(txerror.InvalidArgument, "call of procedure %q is long-running, but its caller is a snapshot or a call that is not", call.Procedure)
	}
	a.startCall(c, call, invalid)
	return c
}

func (a *Activity) startCall(c *Child, call *Call, invalid *txerror.Error) {
	var flags protocol.CallFlags
	if call.IsOperation {
		flags = protocol.CallOperation
	}
	if invalid == nil && !a.tree.runtime.env.HasRole(call.Shard, topology.RoleShard) {
		invalid = txerror.New(txerror.InvalidArgument, "shard %d does not exist", call.Shard)
	}
	if a.addChild(c, invalid) {
		c.dispatchCall(call, flags)
	}
}

// dispatchCall sets the call's deadlines (rule F2) and dispatches it once its caller's locks are committed.
func (c *Child) dispatchCall(call *Call, flags protocol.CallFlags) {
	t := c.parent.tree
	env := t.runtime.env
	now := env.Clock.GetNow()
	c.shard, c.procedure, c.payload = call.Shard, call.Procedure, call.Arguments
	c.flags, c.quiesce, c.release = t.flags&inheritedFlags|flags, t.quiesce, t.release
	if facts := t.announceFacts(); facts != nil {
		c.ensureExtra().facts = facts
	}
	if call.Timeout > 0 {
		c.ensureExtra().timeoutAt = addTimeout(now, call.Timeout)
	}
	if call.IsLongRunning {
		c.flags = c.flags&^protocol.CallPrepare | protocol.CallLongRunning | protocol.CallTracked
	} else {
		c.quiesce, c.mayFail = min(c.quiesce, c.getExtra().timeoutAt), call.Timeout > 0
	}
	if t.root != nil {
		c.release = t.root.getMaxRelease()
		if call.IsLongRunning {
			t.root.HandleCallee(c.shard)
		}
	} else if t.flags&protocol.CallTracked != 0 {
		c.release = max(c.release, t.residency.GetRelease())
		t.residency.AddCallee(c.shard)
	} else if t.isVoting() {
		// The vote shares the entry that the call waits for, so that the reply needs none of its own.
		t.residency.Prepare()
	}
	t.runtime.activities.registerCaller(c.parent)
	// Otherwise the call expires with its tree, unless a root's extension sets the timer first.
	if c.getExtra().timeoutAt != clock.Never || t.flags&protocol.CallLongRunning != 0 {
		c.setTimer()
	}
	t.waitDurable((*callEvents)(c))
}

// addTimeout returns now plus timeout, without overflow.
func addTimeout(now clock.Timestamp, timeout time.Duration) clock.Timestamp {
	return now.Add(min(timeout, clock.Never.Sub(now)))
}

func (c *Child) getID() protocol.ActivityID {
	return protocol.ActivityID{Transaction: c.parent.tree.id, Path: c.getPath()}
}

// getQuiescedAt returns the time by which the callee's subtree has stopped without any message.
func (c *Child) getQuiescedAt() clock.Timestamp {
	t := c.parent.tree
	switch {
	case !c.isLongRunning():
		return c.quiesce
	case t.top.err != nil:
		return t.quiesce
	default:
		return clock.Never
	}
}

func (c *Child) setTimer() {
	env := c.parent.tree.runtime.env
	due := min(c.getQuiescedAt(), c.getExtra().timeoutAt)
	if c.getExtra().cause != nil {
		due = min(c.getQuiescedAt(), env.Clock.GetNow().Add(quiesceInterval))
	}
	if due != clock.Never {
		env.Timers.Set(&c.ensureExtra().timer, due, (*callEvents)(c))
	}
}

// cancelCall runs phase 1 of a revoke (rule F5).
func (c *Child) cancelCall(cause *txerror.Error) {
	if c.getExtra().cause != nil {
		return
	}
	c.ensureExtra().cause = cause
	if c.state == childUnsent {
		c.settleChild(nesting.Settled, nil, cause)
		return
	}
	c.sendQuiesce()
	if c.parent.IsSnapshot() {
		// A snapshot holds no lock whose release would have to wait.
		c.settleChild(nesting.Settled, nil, cause)
	}
}

// isReachable reports whether messages still go to the process that received the call. Only that one can acknowledge.
func (c *Child) isReachable() bool {
	return c.parent.tree.runtime.env.Links.Connect(c.delivery.Node) == c.delivery.Incarnation
}

func (c *Child) sendQuiesce() {
	if c.isReachable() {
		c.parent.tree.runtime.env.Links.Send(c.delivery.Node, &protocol.Quiesce{Activity: c.getID(), IsLongRunning: c.isLongRunning()})
	}
	c.setTimer()
}

// abandonCall settles a call whose subtree is known to be fenced, although it has not replied.
func (c *Child) abandonCall(cause *txerror.Error) {
	if c.state == childUnsent {
		c.settleChild(nesting.Settled, nil, cause)
		return
	}
	c.parent.tree.addParticipant(c.shard, 0)
	c.settleChild(nesting.Aborted, nil, cause)
}

// callEvents receives the events of a call without exporting methods from Child.
type callEvents Child

func (e *callEvents) HandleDurable() {
	if e.state == childUnsent {
		e.parent.tree.runtime.env.Routes.Dispatch(&e.delivery, e.shard, e)
	}
}

func (e *callEvents) Transmit(node ident.NodeID) {
	c, t := (*Child)(e), e.parent.tree
	c.state = childRunning
	message := &t.runtime.call
	message.Activity, message.Shard, message.Flags = c.getID(), c.shard, c.flags
	message.Age, message.Quiesce, message.Release = t.age, c.quiesce, c.release
	message.Ancestors, message.Facts, message.Procedure, message.Arguments = message.Ancestors[:0], c.getExtra().facts, c.procedure, c.payload
	for depth := range t.top.path.GetDepth() {
		message.Ancestors = append(message.Ancestors, t.getNodeAtDepth(depth))
	}
	t.runtime.env.Counters.Calls++
	t.runtime.env.Links.Send(node, message)
}

func (e *callEvents) HandleLoss() { (*Child)(e).handleLoss(nil) }

// handleLoss handles a call that will not be acknowledged. cause is nil unless the callee gave one.
func (c *Child) handleLoss(cause *txerror.Error) {
	t := c.parent.tree
	if cause == nil {
		cause = txerror.New(txerror.Unavailable, "call %s to shard %s lost its leader or its connection", c.getID(), t.runtime.env.Topology.GetGroup(c.shard).Name)
	}
	if c.mayFail {
		c.cancelCall(cause)
	} else {
		t.fenceTree(cause)
	}
	if t.top.phase == phaseEnding && t.top.err != nil {
		t.handleStall(cause)
	}
}

func (e *callEvents) HandleTimer() {
	c, t := (*Child)(e), e.parent.tree
	now := t.runtime.env.Clock.GetNow()
	expiry := txerror.New(txerror.Expired, "call %s to shard %s timed out", c.getID(), t.runtime.env.Topology.GetGroup(c.shard).Name)
	switch {
	case now >= c.getQuiescedAt():
		// Only a root knows the highest quiesce time that a long-running call may have been granted.
		t.isUnconfirmed = t.isUnconfirmed || (c.isLongRunning() && t.root == nil)
		if c.getExtra().cause != nil {
			expiry = c.getExtra().cause
		}
		c.abandonCall(expiry)
	case c.getExtra().cause != nil:
		c.sendQuiesce()
	default:
		c.cancelCall(expiry)
	}
}

// handleStall reports that a failed tree cannot finish before a quiesce time, so that its ancestors need not wait for it.
func (t *tree) handleStall(cause *txerror.Error) {
	if t.root != nil {
		t.root.releaseUnannounced()
	} else {
		t.runtime.env.Links.Send(t.caller, &protocol.Reply{Activity: t.top.getID(), Status: protocol.ReplyLost, Err: cause})
	}
}

// HandleReply settles a call.
func (r *Runtime) HandleReply(from ident.NodeID, reply *protocol.Reply) {
	parentPath, index := reply.Activity.Path.GetParent()
	parent := r.activities.findCaller(protocol.ActivityID{Transaction: reply.Activity.Transaction, Path: parentPath})
	if parent == nil || int(index) >= len(parent.children) {
		return
	}
	c := parent.children[index]
	if c == nil || c.state != childRunning || c.delivery.Node != from || !c.isReachable() {
		return
	}
	switch reply.Status {
	case protocol.ReplyLost:
		c.handleLoss(reply.Err)
	case protocol.ReplyRefused:
		if c.state = childUnsent; c.getExtra().cause != nil {
			c.abandonCall(c.getExtra().cause)
		} else {
			r.env.Routes.Redispatch(&c.delivery)
		}
	default:
		c.observeDelay(reply)
		c.acceptReply(reply)
		r.recycleChild(c)
	}
}

// observeDelay tells admission control how long a root's call queued.
func (c *Child) observeDelay(reply *protocol.Reply) {
	t := c.parent.tree
	switch env := t.runtime.env; {
	case t.root == nil || reply.Status == protocol.ReplyAborted || c.isLongRunning():
	case env.Clock.HasJumpedSince(c.delivery.ChangedAt):
		t.root.delay.ObserveStalledCall()
	default:
		now, path := env.Clock.GetElapsed(), admission.Path{Shard: c.shard, IsReplicated: len(reply.Participants) > 0}
		env.Gate.ObserveCall(&t.root.delay, now, path, c.delivery.Node, max(now-c.delivery.ChangedAt-reply.BusyTime, 0))
	}
}

func (c *Child) acceptReply(reply *protocol.Reply) {
	t := c.parent.tree
	for _, reported := range reply.Participants {
		if p := t.addParticipant(reported.Shard, reported.Flags); reported.Flags&protocol.ParticipantInView != 0 {
			p.limitRelease(c.release)
		}
	}
	if t.isFresh() {
		t.getWriters().AddAll(reply.Writers)
	}
	t.addFacts(reply.Failures...)
	switch {
	case reply.Status == protocol.ReplySucceeded:
		c.parent.hasWrites = c.parent.hasWrites || reply.HasWrites
		c.settleChild(nesting.Settled, reply.Result, nil)
	case reply.Status == protocol.ReplyAborted && c.getExtra().cause != nil:
		c.abandonCall(c.getExtra().cause)
	case reply.Status == protocol.ReplyAborted:
		c.abandonCall(reply.Err)
	case reply.HasWrites:
		c.settleChild(nesting.Undone, nil, reply.Err)
	default:
		c.settleChild(nesting.Settled, nil, reply.Err)
	}
}

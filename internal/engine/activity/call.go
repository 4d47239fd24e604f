package activity

import (
	"cmp"
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/route"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/txerror"
)

// inheritedFlags pass from an activity to its calls.
const inheritedFlags = protocol.CallPrepare | protocol.CallInteractive | protocol.CallSnapshot | protocol.CallTracked | protocol.CallSampled |
	protocol.CallFresh | protocol.CallSerial | protocol.CallClientAge

// call is the part of a Child that only a remote call uses.
type call struct {
	shard ident.GroupID
	flags protocol.CallFlags
	// isSent is false while the call waits for its caller's locks to be committed, for credit or for a leader.
	isSent bool
	// mayFail reports that the caller outlives the loss of the call.
	mayFail bool
	// hasContextTimeout reports that timeoutAt is the deadline of the caller's context.
	hasContextTimeout bool
	// isExtended reports that the call counts in root.longCalls, or in the callees of its caller's shard.
	isExtended bool
	// hasRequiredOperation marks an operation or a sequence whose failure, for any cause, prevents the commit.
	hasRequiredOperation bool
	// shardFlags is what the reply of a tentative call said about the called shard.
	shardFlags protocol.ParticipantFlags
	// creditSequence is the result of admission.Gate.ChargeCall.
	creditSequence uint32
	procedure      string
	// quiesce is the highest quiesce time that the callee may have. It rises at most to timeoutAt.
	quiesce, timeoutAt, release clock.Timestamp
	delivery                    route.Delivery
	// creditWait is nil unless the call waits for credit.
	creditWait *creditWait
}

func (c *call) isLongRunning() bool { return c.flags&protocol.CallLongRunning != 0 }

func (c *call) isOperation() bool { return c.flags&protocol.CallOperation != 0 }

// StartCall starts one call.
func (a *Activity) StartCall(call Call) *Child { return a.StartCallContext(a.GetContext(), call) }

// StartCallContext is StartCall for a call that fails when ctx ends.
func (a *Activity) StartCallContext(ctx context.Context, call Call) *Child {
	return a.startFuture(ctx, func(c *Child, caller callerContext) { a.startProcedure(c, &call, &caller) })
}

// RunCall runs one call and returns its result. The end of ctx interrupts it.
func (a *Activity) RunCall(ctx context.Context, call Call) ([]byte, error) {
	r, caller, c := a.tree.runtime, a.inspectContext(ctx), &Child{defersAcceptance: call.Decoder != nil}
	r.mutex.Lock()
	defer r.unlockEngine()
	a.startProcedure(c, &call, &caller)
	return c.receiveResult(&caller, call.Decoder)
}

// startProcedure starts call as the new child c.
func (a *Activity) startProcedure(c *Child, call *Call, caller *callerContext) {
	var invalid *txerror.Error
	c.omitsClient = call.OmitsCaller
	switch t := a.tree; {
	case len(call.Arguments) > protocol.MaxPayloadBytes:
		invalid = txerror.New(txerror.InvalidArgument, "arguments of procedure %q have %d bytes, above the limit %d",
			call.Procedure, len(call.Arguments), protocol.MaxPayloadBytes)
	case call.Timeout < 0:
		invalid = txerror.New(txerror.InvalidArgument, "timeout %s of procedure %q is negative", call.Timeout, call.Procedure)
	case call.HasAlternatives:
		a.startSelector(c, call, caller)
		return
	case call.Shard == 0:
		procedure, err := t.runtime.findProcedure(call.Procedure)
		a.startLocal(c, procedure, call.Arguments, cmp.Or(caller.err, err))
		if c.local != nil && (call.Timeout > 0 || caller.getTimeout(t) > 0) {
			c.local.isHedged = true
		}
		return
	case call.IsLongRunning && (t.isSnapshot() || (t.root == nil && t.flags&protocol.CallLongRunning == 0)):
		invalid = txerror.New(txerror.InvalidArgument,
			"call of procedure %q is long-running, but its caller is a snapshot or a call that is not", call.Procedure)
	}
	a.startCall(c, call, caller, invalid)
}

func (a *Activity) startCall(c *Child, call *Call, caller *callerContext, invalid *txerror.Error) {
	t := a.tree
	env := t.runtime.env
	if invalid == nil && !env.HasRole(call.Shard, topology.RoleShard) {
		invalid = cmp.Or(keyspace.CheckGroupIsKnown(env.Topology, call.Shard), txerror.New(txerror.InvalidArgument, "shard %d does not exist", call.Shard))
	}
	if invalid == nil {
		invalid = caller.err
	}
	if invalid == nil && len(call.Arguments) > link.MaxUnlimitedBytes {
		invalid = t.runtime.checkLinkCapacity(env.Routes.GetLeader(call.Shard), call.Arguments)
	}
	c.hasRequiredOperation = (call.IsOperation || call.IsSequence) && protocol.HasRequiredOperation(call.Arguments)
	a.addChild(c, invalid)
	if !c.isRunning() {
		return
	}
	if c.hasRequiredOperation {
		a.addRequiredCount(1)
	}
	if isCompleted := c.tryCopies(call); isCompleted {
		return
	}
	c.mayFail = a.isHedged
	// A timeout that travels with the call lets the caller continue without an acknowledgement or a revocation.
	timeout := caller.getTimeout(t)
	c.mayFail = c.mayFail || timeout > 0
	if timeout > 0 && (call.Timeout == 0 || timeout < call.Timeout) && (call.IsLongRunning || timeout < env.Policy.Deadline) {
		limited := *call
		limited.Timeout = timeout
		call, c.hasContextTimeout = &limited, true
	}
	if t.isSerial() {
		c.dispatchSerially(call)
	} else {
		c.dispatchCall(call, 0)
	}
}

// setCall stores the target, the arguments and the kind of call in c.
func (c *Child) setCall(call *Call, flags protocol.CallFlags) {
	t := c.parent.tree
	c.shard, c.procedure, c.payload = call.Shard, call.Procedure, call.Arguments
	c.flags = t.flags&inheritedFlags | flags
	if c.parent.hasRequiredFailure() {
		c.flags |= protocol.CallRequiredFailed
	}
	if call.IsOperation {
		c.flags |= protocol.CallOperation
	}
	if call.IsSequence {
		c.flags |= protocol.CallSequence
	}
}

// dispatchCall sets the call's deadlines (rule F2) and dispatches it, if necessary once its caller's locks are committed.
func (c *Child) dispatchCall(call *Call, flags protocol.CallFlags) {
	t := c.parent.tree
	c.setCall(call, flags)
	if call.IsLongRunning {
		c.flags = c.flags&^protocol.CallPrepare | protocol.CallLongRunning | protocol.CallTracked
	}
	if facts := t.announceFacts(c.parent.path); facts != nil {
		c.ensureExtra().facts = facts
	}
	c.setDeadlines(call.Timeout)
	inheritsContextTimeout := t.flags&protocol.CallContextTimeout != 0 && c.timeoutAt == t.timeoutAt
	if (c.hasContextTimeout || inheritsContextTimeout) && !call.IsOperation && !call.IsSequence {
		c.flags |= protocol.CallContextTimeout
	}
	t.runtime.activities.registerCaller(c.parent)
	// Otherwise the call expires with its tree, unless an extension sets the timer first.
	if call.Timeout > 0 {
		c.setTimer()
	}
	c.startExtension()
	if t.root != nil {
		c.routeCall()
		return
	}
	t.scheduleStatus()
	if t.flags&protocol.CallTracked == 0 && t.isVoting() {
		// The vote shares the entry of the caller's locks, so that the reply needs none of its own.
		t.registration.Prepare()
	}
	t.hasCalledProcedure = t.hasCalledProcedure || c.mayRunProcedure()
	if c.needsCommittedLocks() {
		t.registration.WaitDurable((*callEvents)(c))
		return
	}
	t.registration.LogLocks()
	c.routeCall()
}

// needsCommittedLocks reports whether a nested call could pass its caller's view to a procedure, which the caller's lease
// does not fence (rule F4). Its facts let an earlier call read the writes of settled siblings. The shard of a tracked call
// must have logged it (rule F8).
func (c *Child) needsCommittedLocks() bool {
	informsProcedure := c.parent.tree.hasCalledProcedure && c.getExtra().facts != nil
	return c.mayRunProcedure() || informsProcedure || c.flags&protocol.CallTracked != 0
}

func (c *Child) setDeadlines(timeout time.Duration) {
	t := c.parent.tree
	env := t.runtime.env
	now := env.Clock.GetNow()
	c.timeoutAt = t.timeoutAt
	if timeout > 0 {
		c.timeoutAt = min(c.timeoutAt, addTimeout(now, timeout))
		c.mayFail = true
	}
	if !c.isLongRunning() {
		c.timeoutAt = min(c.timeoutAt, now.Add(env.Policy.Deadline))
	}
	switch {
	case t.isSnapshot():
		c.release = c.timeoutAt
	case t.root != nil:
		c.release = t.root.getMaxRelease()
	case t.flags&protocol.CallTracked != 0:
		c.release = max(t.release, t.registration.GetRelease())
	default:
		c.release = max(t.release, t.grant)
	}
	if c.flags&protocol.CallTracked == 0 {
		// No round extends the locks of the call's subtree before its reply.
		c.timeoutAt = min(c.timeoutAt, c.release)
	}
	c.quiesce = min(t.quiesce, c.timeoutAt)
}

// addTimeout returns now plus timeout, without overflow.
func addTimeout(now clock.Timestamp, timeout time.Duration) clock.Timestamp {
	return now.Add(min(timeout, clock.Never.Sub(now)))
}

// callEvents receives the events of a call without exporting methods from Child.
type callEvents Child

func (e *callEvents) HandleDurable() { e.parent.tree.runtime.queueEffect(e) }

// applyEffect follows HandleDurable.
func (e *callEvents) applyEffect() { (*Child)(e).routeCall() }

func (e *callEvents) Transmit(node ident.NodeID) {
	c, t := (*Child)(e), e.parent.tree
	invariant.Check(c.quiesce <= t.quiesce, "a child's quiesce time is at most its parent's (rule F2)")
	c.isSent = true
	c.creditSequence = t.runtime.env.Gate.ChargeCall(c.shard, node, len(c.payload))
	message := &t.runtime.call
	message.Activity, message.Shard, message.Flags = c.getID(), c.shard, c.flags
	message.Age, message.Quiesce, message.Release, message.TimeoutAt = t.getLockAge(), c.quiesce, c.release, c.timeoutAt
	message.Ancestors, message.Facts = message.Ancestors[:0], c.getExtra().facts
	message.Procedure, message.Arguments, message.Delay = c.procedure, c.payload, t.getCallDelay()
	message.Principal = c.getPrincipal()
	if t.isTraced() {
		message.Trace = t.runtime.tracer.GetSpan(c.parent.getID())
	}
	for depth := range t.top.path.GetDepth() {
		message.Ancestors = append(message.Ancestors, t.getNodeAtDepth(depth))
	}
	t.runtime.env.Counters.Calls++
	t.runtime.env.Links.Send(node, message)
}

func (e *callEvents) HandleLoss() {
	e.parent.tree.runtime.queueFunction(func() { (*Child)(e).handleLoss(nil) })
}

func (e *callEvents) HandleTimer() { (*Child)(e).handleTimer() }

package activity

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// openCreditTimeout is how long a call waits for credit once its interactive transaction has sent a result. It covers an election.
const openCreditTimeout = 1500 * time.Millisecond

// creditState is the part of a tree that flow control uses.
type creditState struct {
	// creditWait, unless nil, has the tree's calls without a timeout of their own that wait for credit.
	creditWait *creditWait
	// principalShare is the result of admission.Gate.CountTransaction in a root.
	principalShare float32
	// priority is the last result of admission.Gate.DrawPriority. With keepsPriority, it serves the later waits too.
	priority      admission.Priority
	keepsPriority bool
	// isKeySampled is the result of admission.KeySketch.SampleTransaction in a root.
	isKeySampled           bool
	isRetry, hasDispatched bool
}

// creditWait has calls that start together or not at all. Without calls, it is the wait of root.startBody.
type creditWait struct {
	admission.Waiter
	tree *tree
	// calls also has those that have ended meanwhile. runningCount counts the others.
	calls        []*Child
	runningCount int
	// basePriority is Priority without the penalty of any call.
	basePriority admission.Priority
}

// countTransaction tells flow control of a new root.
func (t *root) countTransaction(request *protocol.Request) {
	gate := t.runtime.env.Gate
	t.principalShare, t.isRetry = gate.CountTransaction(request.Principal), request.Age > 0
	t.isKeySampled = gate.GetKeySketch(t.isSnapshot()).SampleTransaction()
}

func (c *call) isProcedure() bool { return c.flags&(protocol.CallOperation|protocol.CallSequence) == 0 }

// getTargetName returns the name of the call's first record or, if that is unknown, of its procedure.
func (c *Child) getTargetName() string {
	if c.isProcedure() {
		return c.procedure
	}
	return protocol.GetOperationKey(c.payload).Name
}

// routeCall sends a running call to its shard's leader once it has credit. A prepare ends work and a poll saves
// it, so they need none.
func (c *Child) routeCall() {
	if !c.isRunning() {
		return
	}
	t := c.parent.tree
	gate := t.runtime.env.Gate
	if t.isKeySampled {
		gate.GetKeySketch(t.isSnapshot()).CountKey(c.shard, c.getTargetName())
	}
	if gate.IsLimiting() && c.flags&protocol.CallPrepareOnly == 0 && !t.belongsToPoll() {
		c.waitForCredit()
	} else {
		c.dispatchToLeader()
	}
}

func (c *Child) dispatchToLeader() {
	t := c.parent.tree
	t.hasDispatched = true
	t.runtime.env.Routes.Dispatch(&c.delivery, c.shard, (*callEvents)(c))
	if !c.isSent {
		t.runtime.env.Gate.ReportUnsentCall()
	}
}

func (c *Child) waitForCredit() {
	t := c.parent.tree
	w := t.creditWait
	// The caller outlives the failure of a call with a timeout, so that call must not delay the others.
	if w == nil || c.mayFail {
		w = t.startCreditWait()
	}
	if !c.mayFail {
		t.creditWait = w
	}
	c.creditWait = w
	w.runningCount++
	w.calls, w.Groups = append(w.calls, c), append(w.Groups, c.shard)
	if t.root != nil {
		penalty := t.runtime.env.Gate.GetKeySketch(t.isSnapshot()).GetPenalty(c.shard, c.getTargetName())
		w.Priority = min(w.Priority, w.basePriority-penalty)
	}
}

func (t *tree) startCreditWait() *creditWait {
	w, gate := t.runtime.creditWaitPool.Get(), t.runtime.env.Gate
	w.Owner, w.tree, w.IsRetry = w, t, t.isRetry
	if !t.keepsPriority {
		t.priority = gate.DrawPriority(cmp.Or(t.principalShare, 1))
	}
	w.basePriority = t.priority
	if t.root == nil || t.hasDispatched {
		w.basePriority += admission.ContinuationBonus
	} else {
		w.basePriority -= t.getStartPenalty()
		w.IsScarce = t.needsScarceCounter
	}
	if t.root != nil && t.root.session != nil && t.root.session.hasSentResult {
		w.MinTimeout = openCreditTimeout
	}
	w.Priority = w.basePriority
	gate.EnqueueCalls(&w.Waiter)
	return w
}

// getStartPenalty returns by how much the priority of a root's first round is below that of an ordinary one.
func (t *tree) getStartPenalty() (penalty admission.Priority) {
	if t.isRetry {
		penalty += admission.RetryPenalty
	}
	if t.needsScarceCounter {
		penalty += admission.ScarcityPenalty
	}
	return penalty
}

// withdrawCreditWait follows the end of a call that waited for credit. Its tree may then be recycled.
func (c *Child) withdrawCreditWait() {
	w := c.creditWait
	c.creditWait = nil
	w.runningCount--
	if w.runningCount == 0 {
		w.Withdraw()
		w.detachFromTree()
	}
}

func (w *creditWait) detachFromTree() {
	if w.tree.creditWait == w {
		w.tree.creditWait = nil
	}
}

// HandleAdmission implements admission.Owner.
func (w *creditWait) HandleAdmission(delay time.Duration, refusal admission.Refusal) {
	t, r := w.tree, w.tree.runtime
	w.detachFromTree()
	var cause *txerror.Error
	if refusal.RetryAfter > 0 {
		cause = r.RefuseCalls(refusal)
	} else if t.root != nil && !t.hasDispatched {
		t.root.stages.CreditDelay += delay
	}
	if len(w.calls) == 0 {
		w.finishReadmission(refusal, cause)
	}
	for _, c := range w.calls {
		if c.creditWait != w {
			continue
		}
		c.creditWait = nil
		switch {
		case cause == nil:
			c.dispatchToLeader()
		case c.mayFail || t.root != nil && t.root.session != nil:
			// The client of an interactive transaction may repeat a refused request.
			c.cancelCall(cause)
		default:
			w.refuseTree(refusal, cause)
		}
	}
	clear(w.calls)
	*w = creditWait{Waiter: admission.Waiter{Groups: w.Groups[:0]}, calls: w.calls[:0]}
	r.creditWaitPool.Put(w)
}

// RefuseCalls counts a refusal for lack of credit, and returns its error.
func (r *Runtime) RefuseCalls(refusal admission.Refusal) *txerror.Error {
	self := r.env.Topology.GetNode(r.env.Self).Name
	err := r.refuseForNode(refusal.Node, refusal.RetryAfter, "does not keep up with the calls of node "+self)
	if refusal.IsSilent {
		// No call is left that would reveal a new leader.
		r.env.Routes.Probe(refusal.Group)
		err.Code, err.Message = txerror.Unavailable, "node "+r.env.Topology.GetNode(refusal.Node).Name+" answers no call of node "+self
	}
	return err
}

// AdvanceAdmission starts or refuses the requests and calls that wait. hasInput reports that the executor has unhandled input.
func (r *Runtime) AdvanceAdmission(hasInput bool) (hasMore bool) {
	gate, now := r.env.Gate, r.env.Clock.GetElapsed()
	gate.Advance(now, r.env.Clock.GetNow(), hasInput || r.scheduler.HasRunnableTasks() || r.isExtensionLate())
	for waiter, refusal := range gate.DecideCalls() {
		waiter.Owner.HandleAdmission(now-waiter.QueuedAt, refusal)
		r.FinishStep()
	}
	for waiter, refusal := range gate.DecideStarts() {
		waiter.Owner.HandleAdmission(now-waiter.QueuedAt, refusal)
	}
	return gate.HasWaitingRequests()
}

// observeDelay tells flow control how long a call queued. It skips a call during which this node stalled, because
// local time omits most of a stall, one whose transfer took time, and a poll, which alone of its class waits for the log.
func (c *Child) observeDelay(reply *protocol.Reply) {
	env, sentAt := c.parent.tree.runtime.env, c.delivery.ChangedAt
	isLarge := len(c.payload)+len(reply.Result) > link.MaxUnlimitedBytes
	if reply.Status != protocol.ReplyAborted && !c.isLongRunning() && !isLarge && !c.parent.tree.belongsToPoll() && !env.Clock.HasJumpedSince(sentAt) {
		class := admission.Class{IsReplicated: len(reply.Participants) > 0, IsProcedure: c.isProcedure()}
		env.Gate.ObserveCall(c.shard, c.delivery.Node, class, env.Clock.GetElapsed()-sentAt-reply.BusyTime)
	}
}

// HandleCreditProbe answers a probe once the calls before it have started, or takes the credit of an answer.
func (r *Runtime) HandleCreditProbe(from ident.NodeID, probe *protocol.CreditProbe) {
	if probe.IsAnswer {
		r.env.Gate.Acknowledge(probe.Group, probe.Sequence)
		if !r.env.Clock.HasJumpedSince(probe.SentAt) {
			r.env.Gate.ObserveCall(probe.Group, from, admission.Class{}, r.env.Clock.GetElapsed()-probe.SentAt)
		}
		return
	}
	answer := &probeAnswer{runtime: r, caller: from, message: *probe}
	answer.message.IsAnswer = true
	if r.scheduler.HasRunnableTasks() {
		r.scheduler.Spawn(answer)
	} else {
		r.env.Links.Send(from, &answer.message)
	}
}

// probeAnswer is a Task.
type probeAnswer struct {
	runtime *Runtime
	caller  ident.NodeID
	message protocol.CreditProbe
}

func (a *probeAnswer) Run() {
	a.runtime.mutex.Lock()
	defer a.runtime.unlockEngine()
	a.runtime.env.Links.Send(a.caller, &a.message)
}

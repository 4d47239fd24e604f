package activity

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// errLateWait answers a Wait after the parent's body has ended, which may have accepted the child.
var errLateWait = txerror.New(txerror.OutcomeUnknown, "Wait was called after the parent's function had returned")

// stopChild ends the wait for a child whose subtree is quiesced or revoked.
func (c *Child) stopChild() {
	parent := c.parent
	c.delivery.Finish()
	if c.creditWait != nil {
		c.withdrawCreditWait()
	}
	if extra := c.extra; extra != nil {
		extra.facts = nil
		extra.timer.Stop()
		if extra.unbindContext != nil {
			extra.unbindContext()
		}
	}
	c.stopExtension()
	c.resolveUndecidedFailure()
	parent.tree.unlockSerial(c)
	parent.tree.scheduleStatus()
	parent.runningCount--
	if parent.runningCount >= narrowFanOut {
		parent.tree.runtime.wideChildCount--
	}
	if c.isAwaited {
		parent.awaitedCount--
		if parent.awaitedCount == 0 || parent.hasConcurrentWaits {
			parent.wakeWaiters()
		}
	}
	parent.scheduleFinish()
}

// completeChild records the success of a running child.
func (c *Child) completeChild(result []byte) {
	invariant.Check(c.outcome.IsRunning(), "a child finishes once")
	if c.isUncommittableAlternative() {
		c.failChild(c.getDataFailureStatus(), nesting.ErrRequiredFailed)
		return
	}
	c.outcome.MarkTentative()
	c.payload = result
	// RunCalls has returned, or will discard the result, if the parent has stopped running.
	isParentRunning := c.parent.phase == phaseRunning
	if c.result != nil && len(result) > 0 && isParentRunning {
		c.result.Output = result
	}
	c.stopChild()
	if !c.defersAcceptance || !isParentRunning || c.blocksRelative() {
		c.acceptChild()
	}
	if c.parent.isSelecting {
		c.parent.selectAlternative(c)
	}
}

// failChild records the failure of a running child. status is Settled unless it leaves something to discard.
func (c *Child) failChild(status nesting.Status, err *txerror.Error) {
	invariant.Check(c.outcome.IsRunning(), "a child finishes once")
	c.outcome.MarkFailed()
	c.payload, c.err = nil, err
	c.stopChild()
	if t := c.parent.tree; err.Reason == protocol.ReasonSiblingDeadlock && t.root != nil {
		t.recordDeadlock()
	}
	c.settleChild(status)
	if c.hasRequiredOperation {
		c.parent.recordRequiredFailure()
	}
	c.discardRequiredAfterFailure()
}

// acceptChild passes the writes and locks of a tentative child to its parent.
func (c *Child) acceptChild() {
	invariant.Check(c.outcome.IsTentative(), "only a tentative child is accepted")
	c.outcome.MarkAccepted()
	if !c.defersAcceptance {
		c.outcome.MarkReported()
	}
	c.parent.hasWrites = c.parent.hasWrites || c.hasWrites
	c.inheritParticipants()
	c.inheritEvents()
	if c.parent.isSelector {
		// Only losers could use the fact that c has settled, to read its writes. All others inherit from the selector.
		return
	}
	c.settleChild(nesting.Settled)
}

// undoChild discards a tentative child. Unless its view has reached the parent, all its locks go.
func (c *Child) undoChild(cause *txerror.Error, isViewShared bool) {
	invariant.Check(c.outcome.IsTentative(), "only a tentative child is undone")
	c.outcome.MarkFailed()
	c.discardRequired()
	c.dropOutput()
	c.err = cause
	if isViewShared {
		c.settleChild(c.getDataFailureStatus())
	} else {
		c.settleChild(nesting.Aborted)
	}
}

// settleChild makes the final outcome of c known to the tree and to the shards that wait for it.
func (c *Child) settleChild(status nesting.Status) {
	parent := c.parent
	if status != nesting.Settled {
		parent.tree.addFacts(nesting.Fact{Status: status, Parent: parent.path, First: c.index, Last: c.index})
	}
	parent.tree.addFacts(nesting.Fact{Status: nesting.Settled, Parent: parent.path, First: c.index, Last: c.index})
	if c.extra != nil {
		c.answerQuestions()
	}
	c.forgetIfKnown()
}

func (c *Child) forgetIfKnown() {
	if children := c.parent.children; c.outcome.IsKnown() && !c.parent.isSelector && int(c.index) < len(children) && children[c.index] == c {
		children[c.index] = nil
	}
}

// interruptChild makes a running child fail with cause, once it is quiesced.
func (c *Child) interruptChild(cause *txerror.Error) {
	switch {
	case !c.isRunning():
	case c.local != nil:
		c.local.fenceActivity(cause)
	default:
		c.cancelCall(cause)
	}
}

// discardChild makes c fail with cause, unless it has been accepted.
func (c *Child) discardChild(cause *txerror.Error) {
	if c.outcome.IsTentative() {
		c.undoChild(cause, c.local != nil || c.isDecoding)
	} else if !c.outcome.IsAccepted() {
		c.discardRequired()
		c.interruptChild(cause)
	}
}

// cancelChild is discardChild on behalf of the parent's code, which therefore expects the failure.
func (c *Child) cancelChild(cause *txerror.Error) {
	c.outcome.MarkCanceled()
	c.discardChild(cause)
	c.forgetIfKnown()
}

// rejectOutput handles a successful child whose output its parent cannot decode.
func (c *Child) rejectOutput(err *txerror.Error) {
	if c.outcome.IsTentative() {
		c.undoChild(err, true)
	} else if c.outcome.IsAccepted() {
		// A relative has used the child's writes, so they can be undone only with the parent's.
		c.parent.fenceActivity(err)
	}
}

// reportResult hands the outcome of a finished child to its parent's code, through the fence check.
func (c *Child) reportResult() ([]byte, *txerror.Error) {
	if err := c.parent.checkFence(); err != nil {
		return nil, err
	}
	c.outcome.MarkReported()
	if c.outcome.IsTentative() {
		c.acceptChild()
	}
	c.forgetIfKnown()
	c.parent.tree.uncountOutput(c.payload)
	return c.payload, c.err
}

// hasPendingOperation reports whether a goroutine has yet to receive a result that may belong to a.
func (a *Activity) hasPendingOperation() bool {
	return a.blockedCount > 0 || slices.ContainsFunc(a.children, func(c *Child) bool {
		return c != nil && c.waiterCount > 0 && !c.outcome.IsCanceled()
	})
}

// acceptTentativeChildren follows the success of the body of a.
func (a *Activity) acceptTentativeChildren() {
	for _, c := range a.children {
		if c != nil && c.outcome.IsTentative() {
			c.acceptChild()
		}
	}
}

// findUnknownOutcome returns the error of the first child about which the successful body of a was mistaken, or nil.
func (a *Activity) findUnknownOutcome() *txerror.Error {
	if a.isSelecting {
		return a.selectError()
	}
	for _, c := range a.children {
		if c == nil {
			continue
		}
		if err := c.outcome.GetParentError(c.err); err != nil {
			return txerror.Convert(err)
		}
	}
	return nil
}

// Cancel undoes c unless it has been accepted. Its failure then does not fail a parent that ignores it.
func (c *Child) Cancel() {
	r := c.parent.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	c.cancelChild(nesting.ErrCanceled)
}

// Wait returns the result of c once it has finished or its parent is fenced. The end of ctx interrupts c.
func (c *Child) Wait(ctx context.Context) ([]byte, error) { return c.WaitAndDecode(ctx, nil) }

// WaitAndDecode is Wait for a child that is accepted only if decoder, unless nil, takes its output.
func (c *Child) WaitAndDecode(ctx context.Context, decoder Decoder) ([]byte, error) {
	a := c.parent
	r, caller := a.tree.runtime, a.inspectContext(ctx)
	r.mutex.Lock()
	defer r.unlockEngine()
	if a.phase != phaseRunning && a.err == nil && c.err == nil && !c.outcome.IsCanceled() {
		return nil, errLateWait
	}
	return c.receiveResult(&caller, decoder)
}

// receiveResult is WaitAndDecode under the mutex.
func (c *Child) receiveResult(caller *callerContext, decoder Decoder) ([]byte, error) {
	a := c.parent
	c.waiterCount++
	if c.isRunning() {
		a.parkForChildren(caller, c.getRange())
		a.prefetchFutures()
	}
	a.parkForFailureAck()
	var decodeErr *txerror.Error
	if decoder != nil && c.err == nil && a.checkFence() == nil {
		output := c.payload
		c.isDecoding = true
		a.tree.runtime.runUnlocked(func() { decodeErr = txerror.Convert(decoder.DecodeOutput(output)) })
	}
	c.waiterCount--
	if decodeErr != nil {
		c.rejectOutput(decodeErr)
	}
	result, err := c.reportResult()
	return result, toError(err)
}

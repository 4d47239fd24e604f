package activity

import (
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxHolderIDBytes bounds the memory that an aborted subtransaction keeps of its client's request.
const maxHolderIDBytes = 32

// recordFailure makes a rollback-only: its commit, by any holder of its handle, fails with err or an earlier failure.
func (a *Activity) recordFailure(err *txerror.Error) { a.addChild(&Child{}, err) }

// recordLateOperation follows a request for a, which has committed without it. The open ancestor that has inherited the
// writes of a becomes rollback-only, because they may be only a part of its client's work.
func (a *Activity) recordLateOperation() {
	for a.phase != phaseRunning && a.self != nil {
		a = a.self.parent
	}
	a.recordFailure(nesting.ErrLateOperation)
}

// endHandle executes a RequestCommit or a RequestAbort on the handle of a.
func (a *Activity) endHandle(request *protocol.Request, respond func(protocol.Response)) {
	switch holderID, isTopLevel := strings.CutPrefix(string(request.Arguments), protocol.AbortTopLevel); {
	case request.Kind != protocol.RequestAbort || !isTopLevel:
		a.commitOrAbort(request, respond)
	case a.isDiscardedByClient() && !a.isAbortedByHolder(holderID):
		respond(protocol.Response{Outcome: protocol.OutcomeOpen})
	default:
		a.tree.top.commitOrAbort(request, respond)
	}
}

// isAbortedByHolder reports whether an abort from the holder with holderID has ended the subtransaction a.
func (a *Activity) isAbortedByHolder(holderID string) bool {
	return a.endedBy == protocol.RequestAbort && a.self.getExtra().abortArguments == holderID
}

// isDiscardedByClient reports whether a client has aborted or cancelled the subtransaction a or one around it, other
// than after a timeout. After any other end of a, the failure of its required operation counts.
func (a *Activity) isDiscardedByClient() bool {
	return a.self != nil && (a.err == errClientAborted || a.err == nesting.ErrCanceled || a.self.err == nesting.ErrCanceled || a.self.parent.isDiscardedByClient())
}

// commitOrAbort commits or aborts a, and responds with its outcome. A repeat gets the same outcome.
func (a *Activity) commitOrAbort(request *protocol.Request, respond func(protocol.Response)) {
	isCommit := request.Kind == protocol.RequestCommit
	if isCommit && a.phase == phaseRunning && a.runningCount > 0 {
		respond(protocol.Response{Outcome: protocol.OutcomeOpen,
			Err: txerror.New(txerror.InvalidArgument, "activity %s has %d unfinished operations or subtransactions; "+
				"each child must end first, and each holder of a shared handle must commit its own work", a.getID(), a.runningCount)})
		return
	}
	a.awaitOutcome(request, respond)
	if a.phase == phaseRunning {
		a.endedBy = request.Kind
		if !isCommit && a.keepsParent(request) {
			a.self.outcome.MarkReported()
		}
		if !isCommit && a.self != nil && len(request.Arguments) > 0 {
			a.self.ensureExtra().abortArguments = string(request.Arguments[:min(len(request.Arguments), maxHolderIDBytes)])
		}
	}
	switch {
	case isCommit:
		a.handleReturn(nil, nil)
	case string(request.Arguments) == protocol.AfterTimeout && a.self != nil:
		a.self.recordTimeoutOrLoss()
		a.fenceActivity(errClientTimeout)
	default:
		a.fenceActivity(errClientAborted)
	}
}

// keepsParent reports whether abort comes from the client that began a, and discards a on purpose. Any other holder's
// abort is a failure of which the code of the parent knows nothing.
func (a *Activity) keepsParent(abort *protocol.Request) bool {
	return a.self != nil && len(abort.Arguments) > 0 && string(abort.Arguments) == a.self.getExtra().keepParentArguments
}

// refuseOperation answers an operation on a, which has ended. A pending commit of a decides the answer.
func (a *Activity) refuseOperation(request *protocol.Request, respond func(protocol.Response)) {
	if a.hasAborted() {
		respond(protocol.Response{Err: a.findAbortCause().getError(request.Kind)})
	} else {
		a.awaitOutcome(request, respond)
	}
}

// awaitOutcome responds to request once a has committed or aborted.
func (a *Activity) awaitOutcome(request *protocol.Request, respond func(protocol.Response)) {
	report := func(response protocol.Response) {
		if cause := a.findAbortCause(); cause.err != nil {
			response.Outcome, response.Err = protocol.OutcomeAborted, cause.getError(request.Kind)
		}
		respond(adaptOutcome(request, response))
	}
	if t := a.tree.root; a.self == nil {
		t.listeners = append(t.listeners, report)
	} else {
		a.self.parent.notifyAfter(a.self.getRange(), func() { report(protocol.Response{Outcome: protocol.OutcomeCommitted}) })
	}
}

// adaptOutcome turns the outcome of a transaction that has ended into the response to request.
func adaptOutcome(request *protocol.Request, ended protocol.Response) protocol.Response {
	switch request.Kind {
	case protocol.RequestCommit:
	case protocol.RequestAbort, protocol.RequestGetOutcome:
		if ended.Outcome == protocol.OutcomeAborted {
			ended.Err = nil
		}
	default:
		if ended.Err == nil {
			ended.Err = txerror.New(txerror.InvalidArgument, "the handle of transaction %s has committed", request.Handle.Transaction)
			ended.Err.Reason = protocol.ReasonAlreadyCommitted
		}
	}
	return ended
}

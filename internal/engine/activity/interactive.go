package activity

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/memorybudget"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxHandles bounds the subtransactions of one interactive transaction.
const maxHandles = 1 << 16

// errClientAborted is the cause of an activity that its client aborted.
var errClientAborted = txerror.New(txerror.Aborted, "the client aborted the transaction")

// errClientTimeout replaces errClientAborted for protocol.AfterTimeout.
var errClientTimeout = txerror.NewTimeout(txerror.Aborted, "the client aborted the subtransaction after a timeout or a lost result")

// session is the part of a root that only an interactive transaction has. Its activities have no
// body: the client's requests act for them.
type session struct {
	principal string
	// secret is the half of the token that all handles share, and token is the root's.
	secret uint64
	token  [16]byte
	// children keeps finished subtransactions too, so that a commit or an abort can be repeated.
	children   map[[16]byte]*Activity
	cancelable cancelableSet
	// operationIDs has each Request.OperationID whose operation may have run.
	operationIDs map[uint64]bool
	// hasSentResult reports that the client may know the result of an operation or a call.
	hasSentResult bool
	// begunAt is the local time of the transaction's Begin.
	begunAt time.Duration
	// memory is for the operationCount operations so far.
	memory         memorybudget.Reservation
	operationCount int64
	// refusedAt is 0 unless the last operation was refused for memory. It is the time of the first such refusal in a row.
	refusedAt clock.Timestamp
}

func (r *Runtime) beginInteractive(leader *coordinator.Leader, request *protocol.Request) protocol.Response {
	t := r.beginRoot(leader, request, request.Timeout, protocol.CallInteractive)
	t.session = &session{principal: request.Principal, secret: r.newSecret(), begunAt: r.env.Clock.GetElapsed()}
	t.session.token, t.session.memory.Budget = r.newToken(t.id, t.session, 0), r.env.Memory
	t.observeStart("", request.TraceParent)
	t.renewDeadline()
	return protocol.Response{Handle: r.newHandle(t.id, t.session.token), Age: t.age,
		Outcome: protocol.OutcomeOpen, Deadline: r.env.Settings.Deadline}
}

// resolveHandle returns the activity of handle, if its transaction is undecided. Otherwise it returns the
// transaction's outcome, with an error unless it committed.
func (r *Runtime) resolveHandle(leader *coordinator.Leader, handle protocol.Handle, request *protocol.Request) (*Activity, protocol.Response) {
	id, kind := handle.Transaction, request.Kind
	principal := r.adaptPrincipal(handle.Token, request.Principal)
	if t, exists := leader.FindRoot(id).(*root); exists {
		s := t.session
		if s == nil || s.principal != principal || (handle.Token != s.token && s.children[handle.Token] == nil) {
			return nil, r.answerMismatch(leader, handle, principal)
		}
		if t.state != rootCommitting && (t.state == rootAborting || !t.checkFence()) {
			return nil, protocol.Response{Err: t.top.findAbortCause().getError(kind), Outcome: protocol.OutcomeAborted, Age: t.age}
		}
		if handle.Token == s.token {
			return &t.top, protocol.Response{}
		}
		return s.children[handle.Token], protocol.Response{}
	}
	outcome, retained := leader.FindOutcome(id)
	response := protocol.Response{Outcome: outcome, Timestamp: retained.Timestamp}
	secret := bindSecret(getSecret(handle.Token), principal)
	describesHandle := kind != protocol.RequestGetOutcome && kind != protocol.RequestAwaitRelease
	switch cause := r.abortCauses.causes.Get(id); {
	case outcome == protocol.OutcomeCommitted && retained.Secret != secret, cause.err != nil && cause.secret != secret:
		return nil, r.answerMismatch(leader, handle, principal)
	case outcome == protocol.OutcomeCommitted && describesHandle && retained.HasDroppedNonces && !r.isRootToken(handle.Token):
		return nil, protocol.Response{
			Err: txerror.New(txerror.OutcomeUnknown, "transaction %s has committed, and the outcomes of its subtransactions are no longer retained", id)}
	case outcome == protocol.OutcomeCommitted && describesHandle && retained.IsAborted(getNonce(handle.Token)):
		return nil, protocol.Response{Outcome: protocol.OutcomeAborted,
			Err: txerror.New(txerror.Aborted, "transaction %s has committed without this subtransaction, which was aborted", id)}
	case outcome == protocol.OutcomeCommitted:
	case cause.err != nil:
		response.Outcome, response.Err = protocol.OutcomeAborted, cause.getError(kind)
	case !r.hasAllChecksums(handle, principal):
		return nil, r.refuseHandle(handle)
	default:
		response = describePresumedOutcome(leader, id)
	}
	return nil, response
}

// answerMismatch answers a handle that its transaction does not have. If the checksums are forged, a refusal
// would reveal that the transaction is known, so the answer is that for an ID without a transaction.
func (r *Runtime) answerMismatch(leader *coordinator.Leader, handle protocol.Handle, principal string) protocol.Response {
	if r.hasAllChecksums(handle, principal) {
		return describePresumedOutcome(leader, handle.Transaction)
	}
	return r.refuseHandle(handle)
}

func describePresumedOutcome(leader *coordinator.Leader, id ident.TransactionID) protocol.Response {
	response := protocol.Response{Outcome: leader.GetPresumedOutcome(id)}
	switch response.Outcome {
	case protocol.OutcomeAborted:
		response.Err = txerror.New(txerror.Aborted, "transaction %s has aborted, or its coordinator's leader has changed", id)
	case protocol.OutcomeOpen:
		response.Err = txerror.New(txerror.Unavailable, "transaction %s is of a later term than the coordinator's leader in term %d", id, leader.GetTerm())
	default:
		response.Err = txerror.New(txerror.OutcomeUnknown, "the outcome of transaction %s is no longer retained", id)
	}
	return response
}

func (r *Runtime) executeOnHandle(leader *coordinator.Leader, request *protocol.Request, done func(protocol.Response)) Ticket {
	a, ended := r.resolveHandle(leader, request.Handle, request)
	if a == nil {
		done(adaptOutcome(request, ended))
		return nil
	}
	t := a.tree.root
	if request.Kind != protocol.RequestGetOutcome {
		t.renewDeadline()
	}
	if isOperation(request.Kind) {
		t.reserveTermIfLong()
	}
	if err := t.session.claimOperationID(request.OperationID); err != nil {
		done(protocol.Response{Err: err})
		return nil
	}
	respond := func(response protocol.Response) {
		response.Err = t.escalateRefusal(response.Err)
		if response.Err != nil && response.Err.Code == txerror.Overloaded {
			// The client may send the same request again.
			delete(t.session.operationIDs, request.OperationID)
		} else if response.Err != nil && request.FailsParent && request.Kind != protocol.RequestBeginChild {
			a.recordFailure(response.Err)
		}
		if response.Age = t.age; t.state == rootAborting || (t.state == rootEnded && t.top.err != nil) {
			response.Outcome = protocol.OutcomeAborted
		} else if response.Err != nil && isOperation(request.Kind) && a.isDiscardedByClient() {
			response.Outcome = protocol.OutcomeChildAborted
		}
		isAlive := response.Outcome == protocol.OutcomeOpen || response.Outcome == protocol.OutcomeCommitted && t.state != rootEnded
		if isAlive && response.Err == nil && request.Kind != protocol.RequestBeginChild {
			leader.SendConfirmed(response, done)
		} else {
			done(response)
		}
	}
	isRequiredWork := request.FailsParent || request.Kind == protocol.RequestBeginChild
	if isRequiredWork && a.phase != phaseRunning && !a.hasAborted() {
		a.recordLateOperation()
	}
	t.session.cancelable.acceptReceived(a, request.ReceivedIDs)
	if a.self != nil && request.Kind == protocol.RequestCommit {
		t.session.cancelable.acceptReceived(a.self.parent, request.ReceivedIDs)
	}
	if isOperation(request.Kind) && a.phase != phaseRunning {
		a.refuseOperation(request, respond)
		return nil
	}
	if isOperation(request.Kind) {
		if err := t.reserveOperation(); err != nil {
			respond(protocol.Response{Err: err})
			return nil
		}
	}
	switch request.Kind {
	case protocol.RequestBeginChild:
		respond(a.beginChild(request))
	case protocol.RequestAccess:
		c, err := t.session.cancelable.newChild(a, request.ChildID)
		a.startAccess(c, &Call{Shard: request.Shard, Timeout: request.Timeout}, &request.Operation, &callerContext{err: err})
		return c.awaitResult(func() {
			value, err := protocol.Value{}, cmp.Or(a.checkFence(), c.err)
			if err == nil {
				value, c.isDecoding = protocol.DecodeOperationResult(c.payload), true
			}
			respond(protocol.Response{Value: value, Err: err})
		})
	case protocol.RequestCall, protocol.RequestCallFirst:
		// The call's view has the results that the client knows, also those that are still tentative (rule F5).
		t.hasAnnounced = t.hasAnnounced || t.session.hasSentResult
		c, err := t.session.cancelable.newChild(a, request.ChildID)
		a.startProcedure(c, &Call{Shard: request.Shard, Procedure: request.Procedure, Arguments: request.Arguments,
			Timeout: request.Timeout, IsLongRunning: request.IsLongRunning, HasAlternatives: request.Kind == protocol.RequestCallFirst},
			&callerContext{err: err})
		return c.awaitResult(func() {
			if err := cmp.Or(a.checkFence(), c.err); err != nil {
				respond(protocol.Response{Err: err, Result: c.describeAbandoned()})
				return
			}
			// The client may decode the output before it accepts or cancels the call.
			c.isDecoding = true
			respond(protocol.Response{Result: c.payload})
		})
	case protocol.RequestEmit:
		respond(protocol.Response{Err: a.addEvent(request.Arguments)})
	case protocol.RequestCancelChild:
		if string(request.Arguments) == protocol.AfterTimeout {
			a.recordRequiredFailure()
		}
		response := t.session.cancelable.cancelChild(a, request.ChildID, string(request.Arguments) == protocol.CancelUnread)
		if response.Err != nil && a.isDiscardedByClient() {
			response.Outcome = protocol.OutcomeChildAborted
		}
		done(response)
	case protocol.RequestGetOutcome:
		respond(protocol.Response{Outcome: protocol.OutcomeOpen})
	default:
		a.endHandle(request, respond)
	}
	return nil
}

// isOperation reports whether a request of the given kind adds work to its handle.
func isOperation(kind protocol.RequestKind) bool {
	switch kind {
	case protocol.RequestBeginChild, protocol.RequestAccess, protocol.RequestCall, protocol.RequestCallFirst, protocol.RequestEmit:
		return true
	default:
		return false
	}
}

// hasExemptChild reports that a is at the fan-out limit only with an empty subtransaction that has Request.FailsParent,
// such as a holder of a shared handle keeps open, or with the lookup of an orderedAttempt.
func (a *Activity) hasExemptChild() bool {
	isEmptySubtransaction := func(c *Child) bool {
		return c.isRunning() && c.local != nil && len(c.local.children) == 0 && !c.outcome.IsReported()
	}
	root := a.tree.root
	lookup := root.getAttemptLookup()
	return a.runningCount == protocol.MaxRunningChildren &&
		(lookup.isRunning() && lookup.parent == a || root != nil && root.session != nil && slices.ContainsFunc(a.children, isEmptySubtransaction))
}

// claimOperationID refuses an operation that a proxy has repeated.
func (s *session) claimOperationID(id uint64) *txerror.Error {
	switch {
	case id == 0:
	case s.operationIDs[id]:
		return txerror.New(txerror.OutcomeUnknown, "another copy of operation %d may already have run; abort its handle", id)
	case s.operationIDs == nil:
		s.operationIDs = map[uint64]bool{id: true}
	default:
		s.operationIDs[id] = true
	}
	return nil
}

// childTicket cancels a client's operation.
type childTicket Child

func (c *childTicket) Cancel() {
	child := (*Child)(c)
	child.abandonRequired()
	child.interruptChild(appendWait(protocol.ErrRequestCanceled, child.describeWait()))
}

// awaitResult calls onDone once a client's operation has a result.
func (c *Child) awaitResult(onDone func()) Ticket {
	// A subtransaction is how a client asks to survive a failure, so the loss of its operation fails only that.
	c.mayFail = c.mayFail || (c.parent.self != nil && !c.isLongRunning())
	t := c.parent.tree.root
	c.parent.notifyAfter(c.getRange(), func() {
		t.session.hasSentResult = true
		onDone()
		if !c.isRunning() {
			c.dropOutput()
		}
	})
	return (*childTicket)(c)
}

// childTimeout aborts an interactive subtransaction.
type childTimeout Child

func (c *childTimeout) HandleTimer() {
	cause := txerror.NewTimeout(txerror.Expired, "subtransaction %s reached its timeout", c.local.getID())
	(*Child)(c).recordTimeoutOrLoss()
	c.local.fenceActivity(appendWait(cause, c.local.describeWait()))
}

func (a *Activity) beginChild(request *protocol.Request) protocol.Response {
	t := a.tree.root
	c, invalid := t.session.cancelable.newChild(a, request.ChildID)
	if count := len(t.session.children); count >= maxHandles {
		invalid = txerror.New(txerror.InvalidArgument, "subtransaction count %d is above the limit %d", count+1, maxHandles)
	}
	a.openLocal(c, invalid)
	if c.local == nil {
		return protocol.Response{Err: c.err}
	}
	if request.FailsParent {
		// No code has learned of a failure that is not reported, so it fails the commit of a.
		c.outcome = nesting.Outcome{}
		if len(request.Arguments) > 0 {
			c.ensureExtra().keepParentArguments = string(request.Arguments)
		}
	}
	if env := t.runtime.env; request.Timeout > 0 {
		env.Timers.Set(&c.ensureExtra().timer, addTimeout(env.Clock.GetNow(), request.Timeout), (*childTimeout)(c))
	}
	token := t.runtime.newToken(t.id, t.session, childBit)
	if t.session.children == nil {
		t.session.children = map[[16]byte]*Activity{}
	}
	t.session.children[token] = c.local
	return protocol.Response{Handle: t.runtime.newHandle(t.id, token), Outcome: protocol.OutcomeOpen}
}

// describeCommit returns what the coordinator retains of the commit of the session's transaction.
func (s *session) describeCommit() *coordinator.Retained {
	retained := &coordinator.Retained{Secret: bindSecret(s.secret, s.principal)}
	for token, a := range s.children {
		if a.hasAborted() {
			retained.AbortedNonces = append(retained.AbortedNonces, getNonce(token))
		}
	}
	slices.Sort(retained.AbortedNonces)
	return retained
}

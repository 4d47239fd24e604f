package fencetx

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// commitTimeout bounds the repetition of a commit whose outcome is unknown. It covers a failover
	// of both the client's node and the coordinator.
	commitTimeout = 10 * time.Second
	// abortTimeout bounds an abort. An abort that is not delivered only delays the release of locks.
	abortTimeout = time.Second
)

// Handle names an open transaction or subtransaction. It is URL-safe text that cannot be guessed.
// It works only with the credential that began the transaction. Without authentication it works for
// anyone, so treat it as a secret.
type Handle string

// Session is an open transaction or subtransaction that a client drives step by step. It holds its
// locks until Commit or Abort. Client.RunTransaction is simpler where one function does all the work.
//
// If the result of an operation is lost, the operation fails with CodeUnavailable or CodeCanceled and
// the Session can only abort, because its content is no longer known. After GetHandle or Client.Resume, it fails
// with CodeOutcomeUnknown unless the coordinator confirms that abort.
//
// After GetHandle or Client.Resume, the first operation, call or future of a Session opens a subtransaction that only its
// own Commit ends. Until then no other holder of the handle can commit.
//
// An operation on a subtransaction that has committed fails, and so does the ancestor that has inherited its writes.
type Session struct {
	*Tx
	client   *Client
	handle   protocol.Handle
	deadline time.Duration
	// principal began the transaction. It is nil for a resumed Session, which acts for each operation's caller.
	principal *auth.Caller
	// caller began s, and makes the requests that have no context of their own. It is nil for a resumed Session.
	caller *auth.Caller
	// parent is nil for a top-level or resumed Session.
	parent *Session
	// failsParent marks a subtransaction whose failure is also that of parent.
	failsParent bool
	// future is nil unless s runs the body of StartChild.
	future *sessionChild
	ctx    context.Context
	cancel context.CancelCauseFunc
	// bodyDeadline is that of the context of Client.RunTransaction.
	bodyDeadline time.Time
	// bodyContext is nil unless s runs the body of RunChild or StartChild.
	bodyContext context.Context
	// isCanceledInTime reports that bodyContext has ended before its deadline.
	isCanceledInTime atomic.Bool
	// blockedCount counts the goroutines in an operation.
	blockedCount atomic.Int32
	// hasLostResult reports a result that was lost other than by a cancellation, so that no code has chosen to abort s.
	hasLostResult atomic.Bool
	// renewalLink belongs to the renewer of client.
	renewalLink container.Link[*Session]
	receipts    receiptList
	holder      holderState
	// commitMutex is held during Commit.
	commitMutex requestLock

	mutex sync.Mutex
	state sessionState
	// children are those whose outcome the caller's code does not know.
	children []*sessionChild
}

// Begin opens a top-level transaction. ctx limits only this call. The Client renews the transaction
// until Commit, Abort or Close, unless options include WithManualRenewal, so follow Begin with a
// deferred Abort.
func (c *Client) Begin(ctx context.Context, options ...RunOption) (*Session, error) {
	settings := applyOptions(options)
	if settings.isIdempotent || settings.info != nil {
		return nil, txerror.New(CodeInvalidArgument, "WithIdempotent, WithIdempotencyKey and WithInfo do not apply to Client.Begin")
	}
	if err := settings.checkInteractive(); err != nil {
		return nil, err
	}
	retries := c.newRetrier(&settings)
	var age clock.Timestamp
	for {
		session, err := c.beginSession(ctx, &settings, &age)
		if err == nil {
			return session, nil
		}
		if err = retries.awaitRetry(ctx, err); err != nil {
			return nil, err
		}
	}
}

// beginSession makes one attempt. age is 0 before the first attempt, which sets it.
func (c *Client) beginSession(ctx context.Context, settings *runSettings, age *clock.Timestamp) (*Session, error) {
	if err := CheckOutsideTransaction(ctx); err != nil {
		return nil, err
	}
	principal := auth.GetCaller(ctx)
	response := c.dispatcher.Dispatch(ctx, protocol.Request{Kind: protocol.RequestBegin, Timeout: settings.timeout, Age: *age,
		Principal: principal.GetPrincipal(), TraceParent: protocol.GetTraceParent(ctx)})
	if response.Err != nil {
		return nil, response.Err
	}
	if *age == 0 {
		*age = response.Age
	}
	session := c.newSession(response.Handle, nil)
	session.deadline, session.principal, session.caller = response.Deadline, principal, principal
	if !settings.isManualRenewal {
		c.renewer.addSession(session)
	}
	return session, nil
}

// Resume returns a Session for a handle that another Session's GetHandle returned, in any process.
// It sends no request. The Client does not renew the transaction, so that it still ends if the client
// that began it dies. Do the work in RunChild, or follow it with Commit, which also commits the handle.
func (c *Client) Resume(handle Handle) (*Session, error) {
	parsed, err := protocol.ParseHandle(string(handle))
	if err != nil {
		return nil, err
	}
	s := c.newSession(parsed, nil)
	s.holder.id = strconv.FormatUint(rand.Uint64(), 16)
	s.holder.isShared.Store(true)
	s.receipts.needsFlush.Store(true)
	return s, nil
}

func (c *Client) newSession(handle protocol.Handle, parent *Session) *Session {
	s := &Session{client: c, handle: handle, parent: parent}
	s.Tx = &Tx{executor: sessionExecutor{s}, layout: c.getLayout()}
	parentContext := markInsideTransaction(context.Background())
	if parent != nil {
		parentContext, s.deadline, s.principal = parent.ctx, parent.deadline, parent.principal
		s.bodyDeadline = parent.bodyDeadline
	}
	s.ctx, s.cancel = context.WithCancelCause(parentContext)
	return s
}

// getPrincipal matters only to a node's own Client. A network client's token decides its principal.
func (s *Session) getPrincipal(ctx context.Context) string {
	if s.principal != nil {
		return s.principal.GetPrincipal()
	}
	return auth.GetCaller(ctx).GetPrincipal()
}

// GetDeadline returns how long the transaction stays open without an operation or a renewal. It is 0
// for a Session from Client.Resume.
func (s *Session) GetDeadline() time.Duration { return s.deadline }

// GetContext returns a context that is cancelled when the Client learns that s has ended.
// context.Cause returns the reason as an *Error.
func (s *Session) GetContext() context.Context { return s.ctx }

// BeginChild opens a subtransaction. Its Commit passes its writes and locks to s, and its Abort undoes
// its writes. To let another service work in the transaction, use DelegateChild.
func (s *Session) BeginChild(ctx context.Context) (*Session, error) {
	return s.beginChild(ctx, protocol.Request{})
}

// beginChild opens a subtransaction directly below s, with the options in request.
func (s *Session) beginChild(ctx context.Context, request protocol.Request) (*Session, error) {
	if err := s.refuseLateOperation(ctx); err != nil {
		return nil, err
	}
	request.Kind = protocol.RequestBeginChild
	response, err := s.sendOperation(ctx, request)
	if err != nil {
		return nil, err
	}
	child := s.client.newSession(response.Handle, s)
	child.caller, child.failsParent = auth.GetCaller(ctx), request.FailsParent
	return child, nil
}

// Commit commits a subtransaction to its parent, or makes a top-level transaction durable and returns
// its commit timestamp. If a response is lost it asks again, until ctx ends or for 10 seconds.
// Every child from BeginChild must have ended.
//
// After an error that matches ErrOutcomeUnknown, call Commit again or Client.GetOutcome. Any other
// error means that this call did not commit s. It is ErrAlreadyCommitted if the handle has committed,
// but s has failed or aborted, or has work that came too late.
func (s *Session) Commit(ctx context.Context) (Timestamp, error) {
	if err := s.checkPendingOperations(); err != nil {
		return 0, err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	hasUnknownOutcome := s.awaitChildren(ctx)
	timestamp, err := s.commitHandle(ctx)
	if err == nil && (hasUnknownOutcome || s.getState().isCommittedByOther) {
		return 0, ErrAlreadyCommitted
	}
	return timestamp, err
}

// commitHandle returns nil if the handle of s has committed, now or earlier.
func (s *Session) commitHandle(ctx context.Context) (Timestamp, error) {
	if err := s.commitBarrier(ctx); err != nil {
		return 0, err
	}
	switch state := s.updateState((*sessionState).beginCommit); state.phase {
	case sessionCommitted:
		return state.timestamp, nil
	case sessionRollbackOnly, sessionAborted:
		return 0, s.refuseCommit(ctx, state.err)
	default:
		return s.sendCommit(ctx, state.err)
	}
}

// sendCommit records the result of a commit request. unknownErr is the unknown outcome of an earlier one, or nil.
func (s *Session) sendCommit(ctx context.Context, unknownErr error) (Timestamp, error) {
	request := protocol.Request{Kind: protocol.RequestCommit, ReceivedIDs: s.listCommitReceipts()}
	response, err := s.sendUntilDecided(ctx, request, commitTimeout, unknownErr)
	switch {
	case err == nil:
		s.recordCommit(&response)
		return Timestamp(response.Timestamp), nil
	case response.Outcome == protocol.OutcomeAborted:
		s.cancel(protocol.ConvertCommitFailure(response.Err))
		s.recordAbort(err)
	case GetRetryClass(err) == RetryAfterOutcomeQuery:
		s.client.renewer.removeSession(s)
		s.updateState(func(state *sessionState) { state.markUnknown(err) })
		if s.parent != nil {
			return 0, s.parent.failAfterLostResult(ctx, err)
		}
	default:
		state := s.updateState((*sessionState).markRefused)
		if state.phase == sessionRollbackOnly && s.holder.isShared.Load() {
			// preventCommit has omitted the abort, because the commit was pending.
			return 0, s.refuseCommit(ctx, state.err)
		}
	}
	return 0, err
}

// Abort undoes the writes of s. It returns nil if s has aborted, now or earlier, and
// ErrAlreadyCommitted if it has committed. It works even if ctx has ended, and takes at most about a
// second. After any other error a top-level transaction is no longer renewed, and the parent of a
// subtransaction can only abort.
func (s *Session) Abort(ctx context.Context) error {
	switch s.getState().phase {
	case sessionCommitted:
		return ErrAlreadyCommitted
	case sessionAborted:
		return nil
	default:
		return s.sendAbort(ctx)
	}
}

func (s *Session) sendAbort(ctx context.Context) error {
	s.parent.abortIfTimedOut()
	cause := &Error{Code: CodeAborted, Message: "Session.Abort was called"}
	s.markDiscarded(ctx)
	s.updateState(func(state *sessionState) { state.markFailed(cause) })
	if s.parent == nil && s.principal != nil {
		s.recordFailure(cause)
	}
	request := protocol.Request{Kind: protocol.RequestAbort, Arguments: []byte(s.holder.id)}
	if s.hasLostResult.Load() || s.parent != nil && s.hasTimedOut(ctx) {
		request.Arguments = []byte(protocol.AfterTimeout)
	}
	response, err := s.sendUntilDecided(context.WithoutCancel(ctx), request, abortTimeout, nil)
	// The context of a subtransaction ends only now. The cancellation of a required operation that overtook the abort
	// would count as its failure.
	s.recordFailure(cause)
	if err != nil {
		s.updateState(func(state *sessionState) { state.isDiscarded = false })
	}
	switch {
	case err != nil && s.parent != nil:
		return s.parent.failAfterLostResult(ctx, err)
	case err != nil:
		return err
	case response.Outcome == protocol.OutcomeCommitted:
		s.recordCommit(&response)
		return ErrAlreadyCommitted
	default:
		s.recordAbort(cause)
		return nil
	}
}

// sendUntilDecided repeats an idempotent request on the handle of s until the coordinator reports an
// outcome or a permanent error. unknownErr is the unknown outcome of an earlier call, or nil.
func (s *Session) sendUntilDecided(ctx context.Context, request protocol.Request, timeout time.Duration, unknownErr error) (protocol.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	retries := retrier{isIdempotent: true, isInProcess: s.client.closeConnections == nil, unknownErr: unknownErr}
	request.Handle, request.Principal = s.handle, s.getPrincipal(ctx)
	for {
		response := s.client.dispatcher.Dispatch(ctx, request)
		if response.Err == nil || response.Outcome == protocol.OutcomeAborted {
			return response, toError(response.Err)
		}
		if response.Err.Code == CodeOutcomeUnknown && response.Err.Reason == protocol.ReasonUnknownHandle {
			// The cluster has not issued the handle, so a repeat would get the same answer.
			return response, response.Err
		}
		if err := retries.awaitRetry(ctx, response.Err); err != nil {
			return response, err
		}
	}
}

// sendOperation sends a request that must not run twice.
func (s *Session) sendOperation(ctx context.Context, request protocol.Request) (protocol.Response, error) {
	if request.Kind == protocol.RequestCancelChild {
		s.abortIfTimedOut()
	}
	if cause := context.Cause(s.ctx); cause != nil {
		if errors.Is(cause, ErrAlreadyCommitted) {
			// A renewal has reported another holder's commit.
			s.recordFailure(cause)
		}
		return protocol.Response{}, cause
	}
	if err := txerror.ConvertContext(ctx); err != nil {
		return protocol.Response{}, err
	}
	request.Handle, request.Principal = s.handle, s.getPrincipal(ctx)
	var receiptEndIndex int
	request.ReceivedIDs, receiptEndIndex = s.receipts.listIDs(request.ChildID != 0)
	var retries retrier
	for {
		response := s.client.dispatcher.Dispatch(ctx, request)
		if response.Err == nil {
			s.receipts.confirmIDs(receiptEndIndex)
			return response, nil
		}
		switch class := response.Err.GetRetryClass(); {
		case response.Outcome == protocol.OutcomeCommitted:
			s.recordFailure(ErrAlreadyCommitted)
			return response, ErrAlreadyCommitted
		case response.Outcome == protocol.OutcomeChildAborted:
			// The parent cannot commit until the calls of s are quiesced, so Abort must still wait for that.
			s.markDiscarded(ctx)
			s.recordFailure(response.Err)
			return response, response.Err
		case response.Outcome == protocol.OutcomeAborted:
			s.recordAbort(response.Err)
			return response, response.Err
		case isUnknownHandle(response.Err):
			return response, s.failAfterLostHandle(response.Err)
		case class == RetryAfterOutcomeQuery:
			return response, s.failAfterLostResult(ctx, response.Err)
		case class == RetryRequest:
			if err := retries.awaitRetry(ctx, response.Err); err != nil {
				return response, err
			}
		default:
			return response, addContextError(ctx, response.Err)
		}
	}
}

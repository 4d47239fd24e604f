package fencetx

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

var errSiblingFailed = txerror.New(CodeAborted, "another child of the parent has failed")

// sessionChild is a call or subtransaction of a Session that the coordinator keeps tentative.
type sessionChild struct {
	parent *Session
	// id is the child's Request.ChildID.
	id uint64
	// caller started the child, which matters to a resumed Session.
	caller *auth.Caller
	// deadline is that of the context with which a future has started, or zero.
	deadline time.Time
	// interrupt ends the context of the child's goroutine. hasBody reports that this runs user code.
	interrupt context.CancelCauseFunc
	hasBody   bool
	// isUndone reports that the coordinator has confirmed the child's cancellation.
	isUndone atomic.Bool
	// done is closed after result and runErr are set.
	done   chan struct{}
	result []byte
	runErr error

	// mutex is held while the coordinator decides a cancellation.
	mutex       requestLock
	outcome     nesting.Outcome
	err         error
	waiterCount int
}

// childRunner sends the requests of c.
type childRunner func(ctx context.Context, c *sessionChild) ([]byte, error)

// addChild returns a child that the caller finishes.
func (s *Session) addChild(interrupt context.CancelCauseFunc) *sessionChild {
	c := &sessionChild{parent: s, id: rand.Uint64() | 1, interrupt: interrupt, done: make(chan struct{})}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.children = append(s.children, c)
	return c
}

// addFailedChild returns a child that has failed with err.
func (s *Session) addFailedChild(err error) *sessionChild {
	c := s.addChild(func(error) {})
	c.runErr = err
	close(c.done)
	return c
}

// startChild runs run on a new goroutine. The caller cannot recover its panic, so that fails the child, as in a procedure.
func (s *Session) startChild(ctx context.Context, run childRunner) *sessionChild {
	ctx, cancel := context.WithCancelCause(ctx)
	c := s.addChild(cancel)
	c.caller = auth.GetCaller(ctx)
	c.deadline, _ = ctx.Deadline()
	go runRecovering(func() (err error) {
		c.result, err = run(ctx, c)
		return err
	}, func(err error) {
		c.runErr = err
		cancel(nil)
		close(c.done)
	})
	return c
}

// runRecovering passes the result of run to finish. A panic or runtime.Goexit becomes an error.
func runRecovering(run func() error, finish func(error)) {
	var err error
	hasReturned := false
	defer func() {
		if !hasReturned {
			err = txerror.New(CodeInternal, "subtransaction panicked: %v", cmp.Or(recover(), any("runtime.Goexit")))
		}
		finish(err)
	}()
	err = run()
	hasReturned = true
}

// detachBody returns a function that runs body on another goroutine, and waits for it only until its context ends.
// The subtransaction then aborts at once, so a body that ignores its context does not delay its parent.
func detachBody(body func(context.Context, *Tx) error) func(context.Context, *Tx) error {
	return func(ctx context.Context, tx *Tx) error {
		result := make(chan error, 1)
		go runRecovering(func() error { return body(ctx, tx) }, func(err error) { result <- err })
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return txerror.ConvertContext(ctx)
		}
	}
}

// waitUntilDone also waits after ctx has ended, because only the result tells whether the child has succeeded.
func (c *sessionChild) waitUntilDone(ctx context.Context) {
	select {
	case <-c.done:
	case <-ctx.Done():
		cause := error(txerror.ConvertContext(ctx))
		if hasTimedOut(ctx) {
			cause = waitTimeoutError{cause}
		}
		c.interrupt(cause)
		<-c.done
	}
}

// lockOutcome takes c.mutex, and applies the end of the child's goroutine to its outcome.
func (c *sessionChild) lockOutcome() {
	c.mutex.Lock()
	select {
	case <-c.done:
	default:
		return
	}
	if c.runErr != nil && c.err == nil {
		c.outcome.MarkFailed()
		c.err = c.runErr
	} else if c.outcome.IsRunning() {
		c.outcome.MarkTentative()
	}
}

func (c *sessionChild) unlockOutcome() {
	isKnown := c.outcome.IsKnown()
	c.mutex.Unlock()
	select {
	case <-c.done:
		if isKnown {
			c.parent.forgetChild(c)
		}
	default:
	}
}

func (s *Session) forgetChild(c *sessionChild) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.children, c); index >= 0 {
		s.children = slices.Delete(s.children, index, index+1)
		s.receipts.addID(c.id)
	}
}

// Wait implements nodeapi.Child.
func (c *sessionChild) Wait(ctx context.Context) ([]byte, error) { return c.WaitAndDecode(ctx, nil) }

// WaitAndDecode implements nodeapi.Child.
func (c *sessionChild) WaitAndDecode(ctx context.Context, decoder nodeapi.Decoder) ([]byte, error) {
	result, err := c.receiveResult(ctx, decoder)
	if err != nil {
		return result, err
	}
	if err = c.parent.flushReceipts(ctx); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.err = err
		return nil, err
	}
	return result, nil
}

// receiveResult is WaitAndDecode without Session.flushReceipts.
func (c *sessionChild) receiveResult(ctx context.Context, decoder nodeapi.Decoder) ([]byte, error) {
	c.mutex.Lock()
	c.waiterCount++
	c.mutex.Unlock()
	c.waitUntilDone(ctx)
	c.lockOutcome()
	defer c.unlockOutcome()
	if decoder != nil && c.err == nil {
		c.rejectOutput(decoder.DecodeOutput(c.result))
	}
	c.waiterCount--
	c.outcome.MarkReported()
	if c.outcome.IsTentative() {
		c.outcome.MarkAccepted()
	}
	if _, isFencetxError := c.err.(*Error); isFencetxError {
		return nil, addContextError(ctx, c.err)
	}
	return c.result, c.err
}

// rejectOutput does nothing if err is nil.
func (c *sessionChild) rejectOutput(err error) {
	if err == nil {
		return
	}
	c.undoChild(err, "")
	if c.outcome.IsAccepted() {
		// A relative has used the child's writes, so they can be undone only with the parent's.
		c.err = c.parent.preventCommit(auth.WithCaller(c.parent.ctx, c.caller), err, err)
	}
}

// Cancel implements nodeapi.Child.
func (c *sessionChild) Cancel() {
	if nodeapi.HasPassed(c.deadline) {
		// A child that still runs has timed out, and its context ends by itself. It must report that before the cancellation.
		<-c.done
	}
	c.lockOutcome()
	defer c.unlockOutcome()
	c.outcome.MarkCanceled()
	c.undoChild(nesting.ErrCanceled, protocol.CancelUnread)
}

// mayFailParent reports whether c runs, or has an outcome that the code of its parent must learn before a commit.
func (c *sessionChild) mayFailParent() bool {
	c.lockOutcome()
	defer c.unlockOutcome()
	return c.outcome.IsRunning() || c.outcome.GetParentError(c.err) != nil
}

// undoChild fails c with cause, unless the coordinator has accepted it. It waits for that answer, so that no
// later operation overtakes the request.
func (c *sessionChild) undoChild(cause error, arguments string) {
	if !c.outcome.IsRunning() && !c.outcome.IsTentative() {
		return
	}
	ctx, cancel := context.WithTimeout(c.parent.ctx, commitTimeout)
	defer cancel()
	request := protocol.Request{Kind: protocol.RequestCancelChild, ChildID: c.id, Arguments: []byte(arguments)}
	response, err := c.parent.sendOperation(auth.WithCaller(ctx, c.caller), request)
	if err != nil {
		cause = c.parent.preventCommit(auth.WithCaller(c.parent.ctx, c.caller), err, cause)
	} else if response.Outcome == protocol.OutcomeCommitted {
		c.outcome.MarkAccepted()
		return
	}
	c.isUndone.Store(err == nil)
	c.outcome.MarkFailed()
	c.err = cause
	if c.hasBody {
		c.interrupt(nil)
	}
}

// checkPendingOperations fails if another goroutine waits for a result that may belong to s.
func (s *Session) checkPendingOperations() error {
	hasWaiter := func(c *sessionChild) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.waiterCount > 0 && !c.outcome.IsCanceled()
	}
	if s.blockedCount.Load() > 0 || slices.ContainsFunc(s.listChildren(), hasWaiter) {
		return nesting.ErrPendingOperation
	}
	return nil
}

func (s *Session) listChildren() []*sessionChild {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.children)
}

// awaitChildren waits for the children whose outcome the caller's code does not know. One about which it is
// mistaken prevents the commit, and makes the result true.
func (s *Session) awaitChildren(ctx context.Context) (hasUnknownOutcome bool) {
	for _, c := range s.listChildren() {
		c.waitUntilDone(ctx)
		c.lockOutcome()
		err := c.outcome.GetParentError(c.err)
		c.unlockOutcome()
		if err != nil {
			// A running child would take err, such as ErrNotFound, for the result of its own operation.
			s.cancel(errSiblingFailed)
			s.recordFailure(err)
			hasUnknownOutcome = true
		}
	}
	return hasUnknownOutcome
}

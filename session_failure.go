package fencetx

import (
	"context"
	"errors"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

var (
	errLateFailure   = txerror.New(CodeOutcomeUnknown, "the parent began to commit before it could undo the operation")
	errRequiredAbort = txerror.New(CodeAborted, "the transaction was aborted, because a required operation failed")
)

// failAfterLostResult prevents the commit of s, which turns an unknown result into a definite failure.
func (s *Session) failAfterLostResult(ctx context.Context, err error) error {
	code := CodeUnavailable
	if ctx.Err() != nil {
		code = CodeCanceled
	}
	if ctx.Err() == nil || hasTimedOut(ctx) {
		s.hasLostResult.Store(true)
	}
	failure := txerror.New(code, "transaction %s cannot commit, because the result of an operation was lost: %v", s.handle.Transaction, err)
	return s.preventCommit(ctx, failure, addContextError(ctx, failure))
}

// abortIfTimedOut precedes each discard inside s, which may be nil. The timeout of s or of an ancestor may have caused
// that discard, so the coordinator must learn of it first, while the required operations are still held.
func (s *Session) abortIfTimedOut() {
	switch {
	case s == nil:
	case s.bodyContext != nil && s.hasTimedOut(s.bodyContext):
		s.recordFailure(txerror.NewTimeout(CodeCanceled, "the subtransaction has reached the deadline of its context"))
		_ = s.Abort(s.bodyContext) // A failed abort prevents the commit of the parent.
	default:
		s.parent.abortIfTimedOut()
	}
}

// preventCommit fails s with failure, which is the only way left to undo one of its operations. It returns
// operationErr for that operation's caller, or an unknown outcome if s may commit nevertheless.
func (s *Session) preventCommit(ctx context.Context, failure, operationErr error) error {
	s.recordFailure(failure)
	if s.failsParent {
		return s.parent.preventCommit(ctx, failure, operationErr)
	}
	if s.getState().mayHaveCommitted() {
		return errLateFailure
	}
	if s.holder.isShared.Load() {
		if err := s.confirmAbort(ctx); err != nil {
			return newSharedHandleError(err)
		}
	}
	return operationErr
}

// refuseLateOperation returns nil unless s has sent its commit. It then prevents the commit of the open ancestor that
// inherits the writes of s, because they may be only a part of what the caller meant to do.
func (s *Session) refuseLateOperation(ctx context.Context) error {
	operationErr := error(ErrAlreadyCommitted)
	if state := s.getState(); state.phase != sessionCommitted {
		// Without a parent, the coordinator orders the operation and a pending commit.
		if !state.mayHaveCommitted() || s.parent == nil {
			return nil
		}
		operationErr = nesting.ErrLateOperation
	}
	heir := s
	for heir.parent != nil && heir.getState().mayHaveCommitted() {
		heir = heir.parent
	}
	switch state := heir.getState(); {
	case state.phase != sessionCommitted:
		return heir.preventCommit(ctx, nesting.ErrLateOperation, operationErr)
	case state.timestamp != 0:
		return ErrAlreadyCommitted
	}
	// heir is a resumed subtransaction. The coordinator refuses this request, and fails the ancestor for it.
	request := protocol.Request{Kind: protocol.RequestBeginChild}
	response, err := heir.sendUntilDecided(context.WithoutCancel(ctx), request, abortTimeout, nil)
	if response.Outcome == protocol.OutcomeAborted || errors.Is(err, ErrInvalidArgument) {
		return ErrAlreadyCommitted
	}
	return newSharedHandleError(err)
}

// confirmAbort aborts s, and returns an error unless no holder of its handle can commit its writes.
func (s *Session) confirmAbort(ctx context.Context) error {
	err := s.Abort(ctx)
	if s.parent != nil && !errors.Is(err, ErrAlreadyCommitted) && !errors.Is(err, ErrOutcomeUnknown) {
		// Abort has succeeded, or has prevented the commit of an ancestor.
		return nil
	}
	return err
}

// isOrphan reports whether s or an ancestor was aborted or cancelled, other than because of its own failure.
func (s *Session) isOrphan() bool {
	return s.getState().isDiscarded || s.future != nil && s.future.isUndone.Load() || s.parent != nil && s.parent.isOrphan()
}

// abortTopLevel aborts the transaction of s, which has no parent but may be a resumed subtransaction. It returns nil
// once that transaction has ended, or if the coordinator reports that s is an orphan.
func (s *Session) abortTopLevel(ctx context.Context) error {
	if s.principal != nil {
		if err := s.Abort(ctx); !errors.Is(err, ErrAlreadyCommitted) {
			return err
		}
		return nil
	}
	s.recordFailure(errRequiredAbort)
	ctx = context.WithoutCancel(ctx)
	abort := protocol.Request{Kind: protocol.RequestAbort, Arguments: []byte(protocol.AbortTopLevel + s.holder.id)}
	if response, err := s.sendUntilDecided(ctx, abort, abortTimeout, nil); err != nil || response.Outcome == protocol.OutcomeOpen {
		return err
	}
	// A coordinator that does not know AbortTopLevel aborts only the handle, and gives the same response.
	response, err := s.sendUntilDecided(ctx, protocol.Request{Kind: protocol.RequestGetOutcome}, abortTimeout, nil)
	if err == nil && response.Outcome == protocol.OutcomeOpen {
		return txerror.New(CodeUnavailable, "the coordinator of transaction %s has aborted only the subtransaction", s.handle.Transaction)
	}
	return err
}

// refuseCommit is the Commit of a Session that has failed with failure.
func (s *Session) refuseCommit(ctx context.Context, failure error) error {
	switch err := s.confirmAbort(ctx); {
	case err == nil || !s.holder.isShared.Load():
		// The transaction expires if the abort is lost.
		return failure
	case errors.Is(err, ErrAlreadyCommitted):
		return err
	default:
		return newSharedHandleError(err)
	}
}

func newSharedHandleError(abortErr error) error {
	return txerror.New(CodeOutcomeUnknown, "an operation has failed, but another holder of the handle may commit it, because the abort failed: %v", abortErr)
}

// isUnknownHandle reports whether err refuses a handle, with a code that could be taken for an absent record.
func isUnknownHandle(err *Error) bool {
	return err.Code == CodeNotFound && err.Reason == protocol.ReasonUnknownHandle
}

// failAfterLostHandle ends s with an error that does not match ErrNotFound.
func (s *Session) failAfterLostHandle(cause *Error) error {
	failure := protocol.NewUnknownHandleError(CodeAborted, "the session cannot continue, for example because the client's token has changed: %v", cause)
	s.recordFailure(failure)
	return failure
}

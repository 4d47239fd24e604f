package fencetx

import (
	"cmp"
	"context"
	"errors"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// sessionPhase is what a Session knows about its own outcome.
type sessionPhase uint8

const (
	sessionOpen sessionPhase = iota
	// sessionRequirementFailed still runs operations, but cannot commit, because a required one has failed.
	sessionRequirementFailed
	// sessionRollbackOnly sends no operation and no commit. No coordinator has confirmed its abort.
	sessionRollbackOnly
	// sessionCommitting waits for the answer to its first commit request.
	sessionCommitting
	// sessionCommitUnknown has sent a commit without learning the outcome, and may repeat it.
	sessionCommitUnknown
	sessionCommitted
	sessionAborted
)

// sessionState is the state machine of a Session. Its methods send no request.
type sessionState struct {
	phase sessionPhase
	// err is the first failure or, in sessionCommitUnknown, the error of the commit.
	err error
	// timestamp is set in sessionCommitted.
	timestamp Timestamp
	// isCommittedByOther marks a sessionCommitted that no commit request of this Session has caused.
	isCommittedByOther bool
	// isDiscarded reports an abort that no failure of the Session has preceded, so that its operations are orphans.
	isDiscarded bool
}

// mayHaveCommitted reports whether the Session has sent a commit that was not refused.
func (s sessionState) mayHaveCommitted() bool {
	return s.phase == sessionCommitting || s.phase == sessionCommitUnknown || s.phase == sessionCommitted
}

// needsAbort reports a failure that the coordinator may not know.
func (s sessionState) needsAbort() bool {
	return s.phase == sessionRequirementFailed || s.phase == sessionRollbackOnly
}

func (s *sessionState) failRequirement() {
	if s.phase == sessionOpen {
		s.phase = sessionRequirementFailed
	}
	if s.phase == sessionCommitting {
		s.markFailed(nesting.ErrRequiredFailed)
	}
}

// markFailed takes effect after a pending commit only if that is refused.
func (s *sessionState) markFailed(failure error) {
	s.err = cmp.Or(s.err, failure)
	if s.phase == sessionOpen || s.phase == sessionRequirementFailed {
		s.phase = sessionRollbackOnly
	}
}

// markCommitted keeps another holder's commit apart, because that may lack work of this Session.
func (s *sessionState) markCommitted(timestamp Timestamp) {
	*s = sessionState{phase: sessionCommitted, timestamp: timestamp, isCommittedByOther: s.isCommittedByOther || !s.mayHaveCommitted()}
}

func (s *sessionState) beginCommit() {
	if s.phase == sessionRequirementFailed {
		s.markFailed(nesting.ErrRequiredFailed)
	}
	if s.phase == sessionOpen {
		s.phase = sessionCommitting
	}
}

// markRefused follows a commit request that has left the transaction open.
func (s *sessionState) markRefused() {
	switch {
	case s.phase != sessionCommitting:
	case s.err == nil:
		s.phase = sessionOpen
	default:
		s.phase = sessionRollbackOnly
	}
}

func (s *sessionState) markUnknown(commitErr error) {
	if s.phase == sessionCommitting {
		s.phase, s.err = sessionCommitUnknown, commitErr
	}
}

func (s *Session) getState() sessionState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// updateState applies transition and returns the new state.
func (s *Session) updateState(transition func(*sessionState)) sessionState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	transition(&s.state)
	return s.state
}

// markDiscarded precedes the markFailed of an abort that the caller or another holder has requested. It has no effect
// after a timeout of ctx, because a required operation that a timeout interrupts counts as failed.
func (s *Session) markDiscarded(ctx context.Context) {
	if !s.hasTimedOut(ctx) {
		s.updateState(func(state *sessionState) { state.isDiscarded = state.isDiscarded || state.phase == sessionOpen })
	}
}

// hasTimedOut also reports the context of a future whose Wait has timed out, and a deadline whose timer a cancellation has overtaken.
func hasTimedOut(ctx context.Context) bool {
	_, isWaitTimeout := errors.AsType[waitTimeoutError](context.Cause(ctx))
	deadline, _ := ctx.Deadline()
	return isWaitTimeout || nodeapi.HasPassed(deadline) || nodeapi.HasTimedOut(ctx)
}

// hasTimedOut is false if the body of s has been cancelled before its deadline, however late it returns.
func (s *Session) hasTimedOut(ctx context.Context) bool {
	return !s.isCanceledInTime.Load() && hasTimedOut(ctx)
}

// waitTimeoutError is the cause of the context of a future whose Wait has timed out.
type waitTimeoutError struct{ error }

func (e waitTimeoutError) Unwrap() error { return e.error }

// recordFailure prevents the commit of s and stops its renewal.
func (s *Session) recordFailure(failure error) {
	s.updateState(func(state *sessionState) { state.markFailed(failure) })
	s.stopOperations(failure)
	if s.failsParent {
		s.parent.recordFailure(failure)
	}
}

// recordAbort follows an abort that the coordinator has reported.
func (s *Session) recordAbort(cause error) {
	s.recordFailure(cause)
	s.updateState(func(state *sessionState) {
		if state.phase == sessionCommitUnknown {
			state.err = cause
		}
		state.phase = sessionAborted
	})
}

func (s *Session) recordCommit(response *protocol.Response) {
	s.client.latestTimestamp.observeResponse(response)
	s.updateState(func(state *sessionState) { state.markCommitted(Timestamp(response.Timestamp)) })
	s.stopOperations(ErrAlreadyCommitted)
}

func (s *Session) stopOperations(cause error) {
	s.cancel(cause)
	s.client.renewer.removeSession(s)
}

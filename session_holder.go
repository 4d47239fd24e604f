package fencetx

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// holderState is the part of a Session that concerns the other holders of its handle.
//
// Invariant: once the handle is shared, each operation, call and future of the Session starts while barrier is open. The
// coordinator refuses a commit of the shared handle until barrier has ended, and aborts it if barrier has failed. Only
// this Session knows which errors its code has read, and so only its Commit ends barrier.
type holderState struct {
	isShared atomic.Bool
	// id is random in a resumed Session, and otherwise empty. By it the coordinator tells the Session's own abort from another's.
	id string
	// shareMutex is held during GetHandle, and openMutex while barrier opens.
	shareMutex, openMutex requestLock
	// barrier is an empty subtransaction whose handle nobody else has. It is nil before the holder's first operation and
	// after its commit. Operations run beside it, so that all descendants of the handle can use their locks.
	barrier atomic.Pointer[Session]
}

// GetHandle returns the handle that Client.Resume and the transaction service accept. Another holder can commit the work
// that s has finished by the first call. Later work needs the Commit of s, and so does a future or batch step that is
// running or has an unread error.
//
// The first call may send requests. If those fail for 10 seconds, or if s cannot commit, it aborts s first, and returns
// an empty Handle unless that succeeds.
func (s *Session) GetHandle() Handle {
	s.holder.shareMutex.Lock()
	defer s.holder.shareMutex.Unlock()
	if !s.holder.isShared.Load() && s.shareHandle() != nil {
		return ""
	}
	return Handle(protocol.EncodeHandle(s.handle))
}

// DelegateChild opens a subtransaction for another service, and returns its handle. Until that service has called
// Client.Resume and Commit, the Commit of s fails, also if none of the service's requests has arrived. If the service
// aborts, s can only abort. To survive that, call DelegateChild on a Session from BeginChild.
func (s *Session) DelegateChild(ctx context.Context) (Handle, error) {
	child, err := s.beginChild(ctx, protocol.Request{FailsParent: true})
	if err != nil {
		return "", err
	}
	handle := child.GetHandle()
	if err := context.Cause(child.ctx); err != nil {
		return "", err
	}
	child.cancel(nil)
	return handle, nil
}

// shareHandle returns nil once the coordinator knows all that another holder's commit must not omit.
func (s *Session) shareHandle() error {
	ctx := auth.WithCaller(s.ctx, s.caller)
	for _, session := range []*Session{s.parent, s} {
		// A resumed Session has flushed each receipt already.
		if session != nil && session.caller != nil {
			session.receipts.needsFlush.Store(true)
			_ = session.flushReceipts(ctx) // An error has prevented the commit of session.
		}
	}
	s.holder.isShared.Store(true)
	hasUnfinishedWork := s.blockedCount.Load() > 0 || slices.ContainsFunc(s.listChildren(), (*sessionChild).mayFailParent)
	if hasUnfinishedWork && s.getState().phase == sessionOpen {
		if err := s.openBarrier(ctx); err != nil {
			s.recordFailure(err)
		}
	}
	if !s.getState().needsAbort() {
		return nil
	}
	err := s.confirmAbort(ctx)
	s.holder.isShared.Store(err == nil)
	return err
}

// prepareOperation precedes each operation, call and future of s. If s is shared, it opens the barrier. If the
// coordinator is unreachable or overloaded, s can then only abort. A limit fails only the operation.
func (s *Session) prepareOperation(ctx context.Context) error {
	if err := s.refuseLateOperation(ctx); err != nil || !s.holder.isShared.Load() {
		return err
	}
	err := s.openBarrier(ctx)
	if err != nil && s.ctx.Err() == nil && !errors.Is(err, ErrInvalidArgument) {
		return s.preventCommit(auth.WithCaller(ctx, s.getCaller(ctx)), err, err)
	}
	return err
}

// openBarrier also works after ctx has ended, because the error of the operation may stay unread.
func (s *Session) openBarrier(ctx context.Context) error {
	s.holder.openMutex.Lock()
	defer s.holder.openMutex.Unlock()
	if s.holder.barrier.Load() != nil {
		return nil
	}
	ctx, cancel := s.extendContext(ctx)
	defer cancel()
	barrier, err := s.beginChild(ctx, protocol.Request{FailsParent: true})
	s.holder.barrier.Store(barrier)
	return err
}

// commitBarrier lets any holder commit. It returns only an error that leaves s open. Any other has failed s.
func (s *Session) commitBarrier(ctx context.Context) error {
	s.holder.openMutex.Lock()
	defer s.holder.openMutex.Unlock()
	if s.getState().phase != sessionOpen {
		return nil
	}
	// An operation may have started while Commit waited for the children.
	barrier := s.holder.barrier.Load()
	if err := s.checkPendingOperations(); err != nil || barrier == nil {
		return err
	}
	_, err := barrier.Commit(ctx)
	if err == nil {
		s.holder.barrier.Store(nil)
	}
	if s.getState().phase != sessionOpen {
		return nil
	}
	return err
}

// getCaller returns the caller of a request that s makes for itself.
func (s *Session) getCaller(ctx context.Context) *auth.Caller {
	return cmp.Or(s.caller, auth.GetCaller(ctx))
}

// extendContext returns the context of a request that s makes for itself. It outlasts ctx by abortTimeout.
func (s *Session) extendContext(ctx context.Context) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithTimeout(auth.WithCaller(s.ctx, s.getCaller(ctx)), commitTimeout)
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(abortTimeout, cancel) })
	return extended, func() {
		stop()
		cancel()
	}
}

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
// Invariant: once the handle is shared, each operation, call and future of the Session starts in work, whose handle
// nobody else has. The coordinator refuses a commit of the shared handle while work is open, and aborts it if work has
// failed. Only this Session knows which errors its code has read, and so only its Commit ends work.
type holderState struct {
	isShared atomic.Bool
	// shareMutex is held during GetHandle, and openMutex while work opens.
	shareMutex, openMutex requestLock
	// work is the holder's subtransaction. It is nil before its first operation and after its commit.
	work atomic.Pointer[Session]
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

// shareHandle returns nil once the coordinator knows all that another holder's commit must not omit.
func (s *Session) shareHandle() error {
	ctx := auth.WithCaller(s.ctx, s.caller)
	for _, session := range []*Session{s.parent, s} {
		// A resumed Session has no child of its own that awaits a receipt.
		if session != nil && session.caller != nil {
			session.receipts.needsFlush.Store(true)
			_ = session.flushReceipts(ctx) // An error has prevented the commit of session.
		}
	}
	s.holder.isShared.Store(true)
	hasUnfinishedWork := s.blockedCount.Load() > 0 || slices.ContainsFunc(s.listChildren(), (*sessionChild).mayFailParent)
	if hasUnfinishedWork && s.getState().phase == sessionOpen {
		openContext, cancel := s.extendContext(ctx)
		defer cancel()
		if _, err := s.openWork(openContext); err != nil {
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

// openWork returns the Session in which an operation of s runs: s itself or, if s is shared, the holder's subtransaction.
func (s *Session) openWork(ctx context.Context) (*Session, error) {
	if !s.holder.isShared.Load() {
		return s, nil
	}
	s.holder.openMutex.Lock()
	defer s.holder.openMutex.Unlock()
	if work := s.holder.work.Load(); work != nil {
		return work, nil
	}
	work, err := s.beginChild(ctx, protocol.Request{FailsParent: true})
	s.holder.work.Store(work)
	return work, err
}

// openWorkForFuture is openWork for a child whose error may stay unread, so it also opens the subtransaction after ctx
// has ended. If the coordinator is unreachable or overloaded, s can only abort. A limit fails only that child.
func (s *Session) openWorkForFuture(ctx context.Context) (*Session, error) {
	if parent := s.getChildParent(); !parent.holder.isShared.Load() {
		return parent, nil
	}
	ctx, cancel := s.extendContext(ctx)
	defer cancel()
	work, err := s.openWork(ctx)
	if err != nil && s.ctx.Err() == nil && !errors.Is(err, ErrInvalidArgument) {
		return nil, s.preventCommit(ctx, err, err)
	}
	return work, err
}

// getChildParent returns the holder's subtransaction if that is open, so that a new child can use its locks, and else s.
func (s *Session) getChildParent() *Session { return cmp.Or(s.holder.work.Load(), s) }

// commitWork commits the holder's subtransaction. It returns only an error that leaves s open. Any other has failed s.
func (s *Session) commitWork(ctx context.Context) error {
	work := s.holder.work.Load()
	if work == nil || s.getState().phase != sessionOpen {
		return nil
	}
	_, err := work.Commit(ctx)
	if err == nil {
		s.holder.work.Store(nil)
	}
	if s.getState().phase != sessionOpen {
		return nil
	}
	return err
}

// extendContext returns the context of a request that s makes for itself. It outlasts ctx by abortTimeout.
func (s *Session) extendContext(ctx context.Context) (context.Context, context.CancelFunc) {
	caller := cmp.Or(s.caller, auth.GetCaller(ctx))
	extended, cancel := context.WithTimeout(auth.WithCaller(s.ctx, caller), commitTimeout)
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(abortTimeout, cancel) })
	return extended, func() {
		stop()
		cancel()
	}
}

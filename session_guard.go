package fencetx

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// commitGuard keeps another holder of a Session's handle from committing past a failure that only that Session knows.
// It uses an empty subtransaction, because a coordinator refuses a commit while one is open.
//
// Invariant: between the calls of its application, a shared Session has an open guard if a child runs or would fail its Commit.
type commitGuard struct {
	// mutex is held during the requests of an update.
	mutex          sync.Mutex
	subtransaction *Session
	// caller is the last one that was known, which matters to a resumed Session and its children.
	caller *auth.Caller
}

// updateCommitGuard follows the addition of a child that outlives the call of the application. It does nothing in a procedure.
func (tx *Tx) updateCommitGuard(ctx context.Context) {
	if e, isSession := tx.executor.(sessionExecutor); isSession {
		e.session.updateCommitGuard(ctx, auth.GetCaller(ctx))
	}
}

// updateCommitGuard opens or closes the guard. After an error s can only abort. caller may be nil.
func (s *Session) updateCommitGuard(ctx context.Context, caller *auth.Caller) {
	if !s.isShared.Load() {
		return
	}
	g := &s.commitGuard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.caller = cmp.Or(caller, g.caller, auth.Anonymous)
	needsGuard := slices.ContainsFunc(s.listChildren(), (*sessionChild).mayFailParent)
	if s.ctx.Err() != nil || needsGuard == (g.subtransaction != nil) {
		return
	}
	guardContext, cancel := context.WithTimeout(auth.WithCaller(s.ctx, g.caller), commitTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(abortTimeout, cancel) })()
	var err error
	if needsGuard {
		var response protocol.Response
		request := protocol.Request{Kind: protocol.RequestBeginChild, Arguments: []byte(protocol.BeginGuard)}
		if response, err = s.sendOperation(guardContext, request); err == nil {
			g.subtransaction = s.client.newSession(response.Handle, s)
		}
	} else {
		_, err = g.subtransaction.Commit(guardContext)
		g.subtransaction = nil
	}
	if err != nil && s.ctx.Err() == nil && !errors.Is(err, ErrAlreadyCommitted) {
		_ = s.preventCommit(guardContext, err, nil) // Each later operation of s returns err.
	}
}

// mayFailParent reports whether c runs, or has an outcome that the code of its parent must learn before a commit.
func (c *sessionChild) mayFailParent() bool {
	c.lockOutcome()
	defer c.unlockOutcome()
	return c.outcome.IsRunning() || c.outcome.GetParentError(c.err) != nil
}

func (g *commitGuard) getCaller() *auth.Caller {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return cmp.Or(g.caller, auth.Anonymous)
}

// isOpen reports whether the guard refuses commits, after any update that is in progress.
func (g *commitGuard) isOpen() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.subtransaction != nil
}

package session_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestOtherHolderCommitsLostOperation(t *testing.T) {
	virtualtest.Run(t, testOtherHolderCommitsLostOperation)
}

func testOtherHolderCommitsLostOperation(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	other := cluster.GetClient(0)
	dialThroughProxy := func(t *testing.T) (*fencetx.Client, *proxy) {
		p := startProxy(t, cluster.GetURL(0))
		return dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url}, DisableDiscovery: true, FailureTimeout: time.Minute}), p
	}
	loseWrite := func(p *proxy, session *fencetx.Session, key fencetx.Key) error {
		// The read opens the holder's subtransaction, so that the lost result is that of the write.
		_, err := session.GetCounter(ctx, key)
		fixture.CheckError(t, err, fencetx.ErrNotFound)
		p.isMuted.Store(true)
		ctx, cancel := context.WithCancel(ctx)
		defer time.AfterFunc(500*time.Millisecond, cancel).Stop()
		return session.PutCounter(ctx, key, 1)
	}
	virtualtest.RunStep(t, "resumed session", func(t *testing.T) {
		first, second, _ := fixture.NewKeys(t)
		client, p := dialThroughProxy(t)
		owner := beginWithWrite(ctx, t, other, first)
		resumed := resumeSession(t, client, owner.GetHandle())
		fixture.CheckError(t, loseWrite(p, resumed, second), fencetx.ErrOutcomeUnknown)
		_, err := resumed.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrOutcomeUnknown)
		// The proxy drops only responses, so the abort arrives, and these reads wait for it.
		fixture.CheckCounters(ctx, t, other, map[fencetx.Key]int64{first: fixture.Absent, second: fixture.Absent})
		_, err = owner.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrAborted)
	})
	virtualtest.RunStep(t, "confirmed abort", func(t *testing.T) {
		balance, _, _ := fixture.NewKeys(t)
		// On a busy machine the abort can miss its timeout, which correctly gives an unknown outcome.
		for range 10 {
			p := startProxy(t, cluster.GetURL(0))
			client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url, cluster.GetURL(1)}, FailureTimeout: failureTimeout})
			owner := beginWithWrite(ctx, t, other, balance)
			resumed := resumeSession(t, client, owner.GetHandle())
			_, _ = resumed.GetCounter(ctx, balance) // After a failure of this read, the write returns its error.
			p.isMuted.Store(true)
			err := resumed.PutCounter(ctx, balance, 0)
			if err == nil || errors.Is(err, fencetx.ErrOutcomeUnknown) {
				fixture.RequireNoError(t, owner.Abort(ctx))
				continue
			}
			fixture.CheckError(t, err, fencetx.ErrUnavailable)
			_, err = owner.Commit(ctx)
			fixture.CheckError(t, err, fencetx.ErrAborted)
			fixture.CheckCounters(ctx, t, other, map[fencetx.Key]int64{balance: fixture.Absent})
			return
		}
		t.Error("no lost write had a confirmed abort")
	})
	virtualtest.RunStep(t, "resumed child", func(t *testing.T) {
		first, second, _ := fixture.NewKeys(t)
		client, p := dialThroughProxy(t)
		owner := beginWithWrite(ctx, t, other, first)
		child, err := owner.BeginChild(ctx)
		fixture.RequireNoError(t, err)
		fixture.CheckError(t, loseWrite(p, resumeSession(t, client, child.GetHandle()), second), fencetx.ErrOutcomeUnknown)
		if _, err = child.Commit(ctx); err == nil {
			t.Error("the owner committed a child with a lost write")
		}
		fixture.RequireNoError(t, child.Abort(ctx))
		commitSession(ctx, t, owner)
		fixture.CheckCounters(ctx, t, other, map[fencetx.Key]int64{first: 1, second: fixture.Absent})
	})
	virtualtest.RunStep(t, "lost commit of a resumed session's child", func(t *testing.T) {
		first, second, _ := fixture.NewKeys(t)
		client, p := dialThroughProxy(t)
		owner := beginWithWrite(ctx, t, other, first)
		resumed := resumeSession(t, client, owner.GetHandle())
		childContext, cancel := context.WithCancel(ctx)
		defer cancel()
		fixture.CheckError(t, resumed.RunChild(childContext, func(ctx context.Context, tx *fencetx.Tx) error {
			err := tx.PutCounter(ctx, second, 1)
			p.isMuted.Store(true)
			time.AfterFunc(time.Second, cancel)
			return err
		}), fencetx.ErrOutcomeUnknown)
		// The proxy drops only responses, so the abort arrives, and these reads wait for it.
		fixture.CheckCounters(ctx, t, other, map[fencetx.Key]int64{first: fixture.Absent, second: fixture.Absent})
		_, err := owner.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrAborted)
	})
	for name, isSharedFirst := range map[string]bool{"shared before the loss": true, "shared after the loss": false} {
		virtualtest.RunStep(t, name, func(t *testing.T) {
			first, second, _ := fixture.NewKeys(t)
			client, p := dialThroughProxy(t)
			session := beginWithWrite(ctx, t, client, first)
			if isSharedFirst {
				session.GetHandle()
			}
			err := loseWrite(p, session, second)
			if err == nil || errors.Is(err, fencetx.ErrOutcomeUnknown) != isSharedFirst || (session.GetHandle() != "") != isSharedFirst {
				t.Errorf("the lost write returned %v, and the handle is %q", err, session.GetHandle())
			}
			if _, err = session.Commit(ctx); err == nil {
				t.Error("the owner committed after a lost write")
			}
			fixture.CheckCounters(ctx, t, other, map[fencetx.Key]int64{first: fixture.Absent, second: fixture.Absent})
		})
	}
}

func TestUnknownHandleReadsAsAbsent(t *testing.T) { virtualtest.Run(t, testUnknownHandleReadsAsAbsent) }

func testUnknownHandleReadsAsAbsent(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	client := cluster.Dial(0)
	handle := beginWithWrite(ctx, t, client, key).GetHandle()
	_, err := resumeSession(t, client, alterToken(t, handle)).GetCounter(ctx, key)
	fixture.CheckError(t, err, fencetx.ErrAborted)
}

func TestUnsentCommitStopsRenewal(t *testing.T) { virtualtest.Run(t, testUnsentCommitStopsRenewal) }

func testUnsentCommitStopsRenewal(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	session := beginWithWrite(ctx, t, cluster.Dial(0), key)
	canceledContext, cancel := context.WithCancel(ctx)
	cancel()
	_, err := session.Commit(canceledContext)
	fixture.CheckError(t, err, fencetx.ErrCanceled)
	time.Sleep(2 * session.GetDeadline())
	_, err = session.Commit(ctx)
	fixture.CheckError(t, err, nil)
}

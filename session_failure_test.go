package fencetx_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

func TestOtherHolderCommitsLostOperation(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	other := cluster.GetClient(0)
	dialThroughProxy := func(t *testing.T) (*fencetx.Client, *proxy) {
		p := startProxy(t, cluster.GetURL(0))
		return dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url}, DisableDiscovery: true, FailureTimeout: time.Minute}), p
	}
	loseWrite := func(p *proxy, session *fencetx.Session, key fencetx.Key) error {
		p.isMuted.Store(true)
		ctx, cancel := context.WithCancel(ctx)
		defer time.AfterFunc(500*time.Millisecond, cancel).Stop()
		return session.PutCounter(ctx, key, 1)
	}
	t.Run("resumed session", func(t *testing.T) {
		first, second, _ := newKeys(t)
		client, p := dialThroughProxy(t)
		resumed := resumeSession(t, client, beginWithWrite(ctx, t, other, first).GetHandle())
		checkError(t, loseWrite(p, resumed, second), fencetx.ErrOutcomeUnknown)
		_, err := resumed.Commit(ctx)
		checkError(t, err, fencetx.ErrOutcomeUnknown)
	})
	t.Run("confirmed abort", func(t *testing.T) {
		balance, _, _ := newKeys(t)
		// On a busy machine the abort can miss its timeout, which correctly gives an unknown outcome.
		for range 10 {
			p := startProxy(t, cluster.GetURL(0))
			client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url, cluster.GetURL(1)}, FailureTimeout: failureTimeout})
			owner := beginWithWrite(ctx, t, other, balance)
			p.isMuted.Store(true)
			err := resumeSession(t, client, owner.GetHandle()).PutCounter(ctx, balance, 0)
			if err == nil || errors.Is(err, fencetx.ErrOutcomeUnknown) {
				requireNoError(t, owner.Abort(ctx))
				continue
			}
			checkError(t, err, fencetx.ErrUnavailable)
			_, err = owner.Commit(ctx)
			checkError(t, err, fencetx.ErrAborted)
			checkCounters(ctx, t, other, map[fencetx.Key]int64{balance: absent})
			return
		}
		t.Error("no lost write had a confirmed abort")
	})
	t.Run("resumed child", func(t *testing.T) {
		first, second, _ := newKeys(t)
		client, p := dialThroughProxy(t)
		child, err := beginWithWrite(ctx, t, other, first).BeginChild(ctx)
		requireNoError(t, err)
		checkError(t, loseWrite(p, resumeSession(t, client, child.GetHandle()), second), fencetx.ErrOutcomeUnknown)
	})
	t.Run("lost commit of a resumed session's child", func(t *testing.T) {
		first, second, _ := newKeys(t)
		client, p := dialThroughProxy(t)
		resumed := resumeSession(t, client, beginWithWrite(ctx, t, other, first).GetHandle())
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		checkError(t, resumed.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			err := tx.PutCounter(ctx, second, 1)
			p.isMuted.Store(true)
			time.AfterFunc(time.Second, cancel)
			return err
		}), fencetx.ErrOutcomeUnknown)
	})
	for name, isSharedFirst := range map[string]bool{"shared before the loss": true, "shared after the loss": false} {
		t.Run(name, func(t *testing.T) {
			first, second, _ := newKeys(t)
			client, p := dialThroughProxy(t)
			session := beginWithWrite(ctx, t, client, first)
			if isSharedFirst {
				session.GetHandle()
			}
			err := loseWrite(p, session, second)
			if err == nil || errors.Is(err, fencetx.ErrOutcomeUnknown) != isSharedFirst || (session.GetHandle() != "") != isSharedFirst {
				t.Errorf("the lost write returned %v, and the handle is %q", err, session.GetHandle())
			}
		})
	}
}

func TestUnknownHandleReadsAsAbsent(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	key, _, _ := newKeys(t)
	client := cluster.Dial(0)
	handle := beginWithWrite(ctx, t, client, key).GetHandle()
	_, err := resumeSession(t, client, handle[:len(handle)-10]+"AAAAAAAA"+handle[len(handle)-2:]).GetCounter(ctx, key)
	checkError(t, err, fencetx.ErrAborted)
}

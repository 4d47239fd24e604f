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

func beginChildSession(ctx context.Context, t *testing.T, parent *fencetx.Session) *fencetx.Session {
	t.Helper()
	child, err := parent.BeginChild(ctx)
	fixture.RequireNoError(t, err)
	return child
}

func TestLateOperationFailsAncestor(t *testing.T) { virtualtest.Run(t, testLateOperationFailsAncestor) }

func testLateOperationFailsAncestor(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client, service := cluster.Dial(0), cluster.Dial(1)
	for _, holder := range []string{"child", "grandchild", "resumed child", "child of resumed child", "second holder"} {
		for _, operation := range []string{"write", "unread future"} {
			virtualtest.RunStep(t, holder+"/"+operation, func(t *testing.T) {
				first, second, third := fixture.NewKeys(t)
				owner := beginWithWrite(ctx, t, client, first)
				child := beginChildSession(ctx, t, owner)
				if holder != "child" && holder != "grandchild" {
					child = resumeSession(t, service, child.GetHandle())
				}
				worker := child
				if holder == "grandchild" || holder == "child of resumed child" {
					worker = beginChildSession(ctx, t, child)
				}
				fixture.RequireNoError(t, worker.PutCounter(ctx, second, 1))
				commitSession(ctx, t, worker)
				commitSession(ctx, t, child)
				if holder == "second holder" {
					worker = resumeSession(t, service, child.GetHandle())
				}
				putThird := func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, third, 1) }
				if operation == "unread future" {
					worker.StartChild(ctx, putThird)
				} else if putThird(ctx, worker.Tx) == nil {
					t.Error("a write in a committed subtransaction succeeded")
				}
				_, err := owner.Commit(ctx)
				fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
				fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: fixture.Absent, second: fixture.Absent, third: fixture.Absent})
			})
		}
	}
}

func TestRelativesUseLocksOfSharedSession(t *testing.T) {
	virtualtest.Run(t, testRelativesUseLocksOfSharedSession)
}

func testRelativesUseLocksOfSharedSession(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	key, _, _ := fixture.NewKeys(t)
	owner, err := client.Begin(ctx)
	fixture.RequireNoError(t, err)
	earlierChild := beginChildSession(ctx, t, owner)
	worker := resumeSession(t, client, owner.GetHandle())
	laterChild := beginChildSession(ctx, t, owner)
	fixture.RequireNoError(t, owner.PutCounter(ctx, key, 1))
	for _, relative := range []*fencetx.Session{earlierChild, laterChild, beginChildSession(ctx, t, worker)} {
		fixture.RequireNoError(t, relative.Add(ctx, key, 1, 0, 9))
		commitSession(ctx, t, relative)
	}
	commitSession(ctx, t, owner)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 4})
}

func TestDelegatedChildBlocksCommit(t *testing.T) { virtualtest.Run(t, testDelegatedChildBlocksCommit) }

func testDelegatedChildBlocksCommit(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	for name, expected := range map[string]error{"commit": nil, "abort": fencetx.ErrAborted} {
		virtualtest.RunStep(t, name, func(t *testing.T) {
			source, target, _ := fixture.NewKeys(t)
			owner := beginWithWrite(ctx, t, client, source)
			handle, err := owner.DelegateChild(ctx)
			fixture.RequireNoError(t, err)
			// The coordinator has heard nothing from the service.
			_, err = owner.Commit(ctx)
			fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
			worker := resumeSession(t, cluster.Dial(1), handle)
			fixture.RequireNoError(t, worker.PutCounter(ctx, target, 1))
			balance := int64(1)
			if expected == nil {
				commitSession(ctx, t, worker)
			} else {
				fixture.RequireNoError(t, worker.Abort(ctx))
				balance = fixture.Absent
			}
			if _, err = owner.Commit(ctx); !errors.Is(err, expected) {
				t.Errorf("the commit returned %v, expected %v", err, expected)
			}
			fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{source: balance, target: balance})
		})
	}
}

func TestUnsentFirstOperationBlocksOtherHolder(t *testing.T) {
	virtualtest.Run(t, testUnsentFirstOperationBlocksOtherHolder)
}

func testUnsentFirstOperationBlocksOtherHolder(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	source, target, _ := fixture.NewKeys(t)
	owner := beginWithWrite(ctx, t, cluster.Dial(0), source)
	worker := resumeSession(t, cluster.Dial(1), owner.GetHandle())
	canceledContext, cancel := context.WithCancel(ctx)
	cancel()
	fixture.CheckError(t, worker.PutCounter(canceledContext, target, 1), fencetx.ErrCanceled)
	_, err := owner.Commit(ctx)
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
}

func TestOperationDuringCommitFailsParent(t *testing.T) {
	virtualtest.Run(t, testOperationDuringCommitFailsParent)
}

func testOperationDuringCommitFailsParent(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	first, second, _ := fixture.NewKeys(t)
	p := startProxy(t, cluster.GetURL(0))
	config := fencetx.ClientConfig{URLs: []string{p.url}, DisableDiscovery: true, FailureTimeout: failureTimeout}
	owner, err := dialCluster(ctx, t, config).Begin(ctx)
	fixture.RequireNoError(t, err)
	child := beginChildSession(ctx, t, owner)
	fixture.RequireNoError(t, child.PutCounter(ctx, first, 1))
	// The commit arrives, and the client repeats it after the loss of its response.
	p.isMuted.Store(true)
	committed := make(chan error, 1)
	go func() {
		_, err := child.Commit(ctx)
		committed <- err
	}()
	time.Sleep(failureTimeout / 2)
	if child.PutCounter(ctx, second, 1) == nil {
		t.Error("a write after the commit request succeeded")
	}
	time.Sleep(failureTimeout)
	p.isMuted.Store(false)
	fixture.RequireNoError(t, fixture.ReceiveValue(ctx, t, committed))
	_, err = owner.Commit(ctx)
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	fixture.CheckCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{first: fixture.Absent, second: fixture.Absent})
}

func TestCommitHidesFailedWork(t *testing.T) { virtualtest.Run(t, testCommitHidesFailedWork) }

func testCommitHidesFailedWork(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	key, _, _ := fixture.NewKeys(t)
	addOne := func(ctx context.Context, tx *fencetx.Tx) error { return tx.Add(ctx, key, 1, 0, 9) }
	commitInOtherHolder := func(s *fencetx.Session) { commitSession(ctx, t, resumeSession(t, client, s.GetHandle())) }
	for name, prepareHolder := range map[string]func(owner *fencetx.Session) *fencetx.Session{
		"unread required step": func(owner *fencetx.Session) *fencetx.Session {
			commitInOtherHolder(owner)
			batch := owner.NewBatch()
			batch.QueueAdd(key, 1, 0, 9, fencetx.Required())
			batch.Run(ctx)
			return owner
		},
		"lost result": func(owner *fencetx.Session) *fencetx.Session {
			p := startProxy(t, cluster.GetURL(0))
			config := fencetx.ClientConfig{URLs: []string{p.url, cluster.GetURL(1)}, DisableDiscovery: true, FailureTimeout: failureTimeout}
			service := resumeSession(t, dialCluster(ctx, t, config), owner.GetHandle())
			commitSession(ctx, t, owner)
			p.isMuted.Store(true)
			service.StartChild(ctx, addOne)
			return service
		},
		"late Cancel": func(owner *fencetx.Session) *fencetx.Session {
			future := owner.StartChild(ctx, addOne)
			time.Sleep(time.Second)
			commitInOtherHolder(owner)
			future.Cancel()
			return owner
		},
		"late RunChild": func(owner *fencetx.Session) *fencetx.Session {
			commitInOtherHolder(owner)
			fixture.CheckError(t, owner.RunChild(ctx, addOne), fencetx.ErrAlreadyCommitted)
			return owner
		},
		"operation after a renewal": func(owner *fencetx.Session) *fencetx.Session {
			commitInOtherHolder(owner)
			fixture.ReceiveValue(ctx, t, owner.GetContext().Done())
			fixture.CheckError(t, addOne(ctx, owner.Tx), fencetx.ErrAlreadyCommitted)
			return owner
		},
		"future after its own commit": func(owner *fencetx.Session) *fencetx.Session {
			commitSession(ctx, t, owner)
			owner.StartChild(ctx, addOne)
			return owner
		},
	} {
		holder := prepareHolder(beginWithWrite(ctx, t, client, key))
		for range 2 {
			if _, err := holder.Commit(ctx); !errors.Is(err, fencetx.ErrAlreadyCommitted) {
				t.Errorf("%s: the commit returned %v, expected ErrAlreadyCommitted", name, err)
			}
		}
	}
}

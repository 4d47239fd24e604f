package session_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// lockWaitTime lets an operation reach its shard, and is shorter than the wait that ends in a conflict.
const lockWaitTime = 50 * time.Millisecond

func TestLateServiceAbortsOwner(t *testing.T) { virtualtest.Run(t, testLateServiceAbortsOwner) }

func testLateServiceAbortsOwner(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	canceledContext, cancel := context.WithCancel(ctx)
	cancel()
	operations := map[string]func(*fencetx.Tx, fencetx.Key) error{
		"sent": func(tx *fencetx.Tx, key fencetx.Key) error { return tx.Add(ctx, key, 1, 0, 9, fencetx.Required()) },
		"canceled": func(tx *fencetx.Tx, key fencetx.Key) error {
			return tx.Add(canceledContext, key, 1, 0, 9, fencetx.Required())
		},
		"invalid": func(tx *fencetx.Tx, key fencetx.Key) error { return tx.Add(ctx, key, 1, 9, 0, fencetx.Required()) },
		"batch":   func(tx *fencetx.Tx, _ fencetx.Key) error { return runInvalidRequiredBatch(ctx, tx) },
	}
	for name, runOperation := range operations {
		for _, handleKind := range []string{"delegated", "delegated with earlier work", "shared", "shared with earlier work"} {
			virtualtest.RunStep(t, name+"/"+handleKind, func(t *testing.T) {
				first, second, _ := fixture.NewKeys(t)
				owner := beginWithWrite(ctx, t, client, first)
				child := beginChildSession(ctx, t, owner)
				handle := child.GetHandle()
				if strings.HasPrefix(handleKind, "delegated") {
					var err error
					handle, err = child.DelegateChild(ctx)
					fixture.RequireNoError(t, err)
				}
				service := resumeSession(t, client, handle)
				if strings.HasSuffix(handleKind, "work") {
					fixture.RequireNoError(t, service.PutCounter(ctx, second, 1))
				}
				fixture.RequireNoError(t, child.Abort(ctx))
				for range 2 {
					if err := runOperation(service.Tx, second); err == nil || errors.Is(err, fencetx.ErrOutcomeUnknown) {
						t.Errorf("the required operation returned %v, expected a definite error", err)
					}
				}
				commitSession(ctx, t, owner)
				fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: 1, second: fixture.Absent})
			})
		}
	}
}

func TestInterruptedRequirementAbortsSession(t *testing.T) {
	virtualtest.Run(t, testInterruptedRequirementAbortsSession)
}

// testInterruptedRequirementAbortsSession expects the same result of each program as a procedure and as a session.
func testInterruptedRequirementAbortsSession(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	_, key, _ := fixture.NewKeys(t)
	defer lockInProcedure(ctx, t, client, key)()
	addRequired := func(ctx context.Context, tx *fencetx.Tx) error { return tx.Add(ctx, key, 1, 0, 9, fencetx.Required()) }
	addInChild := func(ctx context.Context, tx *fencetx.Tx) error { return tx.RunChild(ctx, addRequired) }
	waitUntilTimeout := func(body fixture.TxFunc) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			waitContext, cancel := context.WithTimeout(ctx, lockWaitTime)
			defer cancel()
			_, err := tx.StartChild(ctx, body).Wait(waitContext)
			return err
		}
	}
	cancelChild := func(body fixture.TxFunc) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			future := tx.StartChild(ctx, body)
			time.Sleep(lockWaitTime)
			future.Cancel()
			return nil
		}
	}
	for name, test := range map[string]struct {
		program  fixture.TxFunc
		expected error
	}{
		"canceled child":      {cancelChild(addRequired), nil},
		"canceled grandchild": {cancelChild(addInChild), nil},
		"operation after Cancel": {cancelChild(func(ctx context.Context, tx *fencetx.Tx) error {
			<-ctx.Done()
			return addRequired(ctx, tx)
		}), nil},
		"failed parent": {func(ctx context.Context, tx *fencetx.Tx) error {
			return tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				tx.StartChild(ctx, addRequired)
				time.Sleep(lockWaitTime)
				return fencetx.NewError("rejected", "the parent fails")
			})
		}, nil},
		"timeout": {func(ctx context.Context, tx *fencetx.Tx) error {
			ctx, cancel := context.WithTimeout(ctx, lockWaitTime)
			defer cancel()
			_, err := tx.StartChild(ctx, addRequired).Wait(ctx)
			return err
		}, fencetx.ErrInvalidArgument},
		"timeout of Wait":                 {waitUntilTimeout(addRequired), fencetx.ErrInvalidArgument},
		"timeout of Wait in a grandchild": {waitUntilTimeout(addInChild), fencetx.ErrInvalidArgument},
	} {
		// The orphan handles its error before or after the commit begins.
		for _, delay := range []time.Duration{lockWaitTime, 0} {
			body := func(ctx context.Context, tx *fencetx.Tx) error {
				_ = test.program(ctx, tx)
				time.Sleep(delay)
				return nil
			}
			if err := fixture.RunRoot(ctx, client, body); !errors.Is(err, test.expected) {
				t.Errorf("%s, delay %s: the procedure returned %v, expected %v", name, delay, err, test.expected)
			}
			if err := client.RunTransaction(ctx, body); !errors.Is(err, test.expected) {
				t.Errorf("%s, delay %s: the session returned %v, expected %v", name, delay, err, test.expected)
			}
		}
	}
}

func TestOwnAbortHidesRequiredFailure(t *testing.T) {
	virtualtest.Run(t, testOwnAbortHidesRequiredFailure)
}

// testOwnAbortHidesRequiredFailure loses the request of a service, which therefore aborts its own handle first.
func testOwnAbortHidesRequiredFailure(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	for name, expected := range map[string]error{"lost": fencetx.ErrUnavailable, "canceled and lost": fencetx.ErrCanceled} {
		virtualtest.RunStep(t, name, func(t *testing.T) {
			key, _, _ := fixture.NewKeys(t)
			owner := beginWithWrite(ctx, t, cluster.Dial(0), key)
			child := beginChildSession(ctx, t, owner)
			p := startProxy(t, cluster.GetURL(0))
			config := fencetx.ClientConfig{URLs: []string{p.url, cluster.GetURL(1)}, DisableDiscovery: true, FailureTimeout: failureTimeout}
			service := resumeSession(t, dialCluster(ctx, t, config), child.GetHandle())
			addContext, cancel := context.WithCancel(ctx)
			defer cancel()
			if name == "canceled and lost" {
				// The first operation of a holder opens a subtransaction, whose request no context cancels.
				fixture.RequireNoError(t, service.PutCounter(ctx, key, 1))
				time.AfterFunc(failureTimeout/2, cancel)
			}
			p.isMuted.Store(true)
			fixture.CheckError(t, service.Add(addContext, key, 1, 0, 9, fencetx.Required()), expected)
			_, err := owner.Commit(ctx)
			fixture.CheckError(t, err, fencetx.ErrAborted)
		})
	}
}

func TestChildTimeoutHidesRequiredFailure(t *testing.T) {
	virtualtest.Run(t, testChildTimeoutHidesRequiredFailure)
}

// testChildTimeoutHidesRequiredFailure begins a child with timeout_ms, which passes during or before a required Add.
func testChildTimeoutHidesRequiredFailure(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	httpClient := &http.Client{Transport: virtualtest.NewTransport(t)}
	client, service := cluster.Dial(0), rpc.NewTransactionServiceClient(httpClient, cluster.GetURL(0))
	for _, delay := range []time.Duration{0, 2 * lockWaitTime} {
		virtualtest.RunStep(t, delay.String(), func(t *testing.T) {
			_, key, _ := fixture.NewKeys(t)
			blocker := beginWithWrite(ctx, t, client, key)
			owner, err := service.Begin(ctx, connect.NewRequest(&rpc.BeginRequest{}))
			fixture.RequireNoError(t, err)
			request := &rpc.BeginChildRequest{Handle: owner.Msg.Handle, TimeoutMs: uint32(lockWaitTime.Milliseconds())}
			child, err := service.BeginChild(ctx, connect.NewRequest(request))
			fixture.RequireNoError(t, err)
			time.Sleep(delay)
			holder := resumeSession(t, client, fencetx.Handle(child.Msg.Handle))
			fixture.CheckError(t, holder.Add(ctx, key, -1, 0, 9, fencetx.Required()), fencetx.ErrExpired)
			fixture.RequireNoError(t, holder.Abort(ctx))
			if _, err := service.Commit(ctx, connect.NewRequest(&rpc.CommitRequest{Handle: owner.Msg.Handle})); err == nil {
				t.Error("the transaction committed without its required Add")
			}
			fixture.RequireNoError(t, blocker.Abort(ctx))
		})
	}
}

func TestFailedRequestOfOrphanAbortsOwner(t *testing.T) {
	virtualtest.Run(t, testFailedRequestOfOrphanAbortsOwner)
}

// testFailedRequestOfOrphanAbortsOwner lets an orphan learn of its abort from a request that is not an operation.
func testFailedRequestOfOrphanAbortsOwner(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	for _, request := range []string{"Cancel", "Commit", "Commit after work", "Commit after an unread error"} {
		virtualtest.RunStep(t, request, func(t *testing.T) {
			first, second, _ := fixture.NewKeys(t)
			owner := beginWithWrite(ctx, t, client, first)
			child := beginChildSession(ctx, t, owner)
			service := resumeSession(t, client, child.GetHandle())
			sendRequest := func() {
				_, err := service.Commit(ctx)
				fixture.CheckError(t, err, fencetx.ErrAborted)
			}
			switch request {
			case "Commit after work":
				fixture.RequireNoError(t, service.PutCounter(ctx, second, 1))
			case "Commit after an unread error":
				service.StartChild(ctx, func(context.Context, *fencetx.Tx) error { return fencetx.ErrAborted })
				time.Sleep(time.Second)
			case "Cancel":
				future := service.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, second, 1) })
				time.Sleep(time.Second)
				sendRequest = func() { future.Cancel() }
			}
			fixture.RequireNoError(t, child.Abort(ctx))
			sendRequest()
			fixture.CheckError(t, service.Add(ctx, second, 1, 0, 9, fencetx.Required()), fencetx.ErrAborted)
			commitSession(ctx, t, owner)
			fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: 1, second: fixture.Absent})
		})
	}
}

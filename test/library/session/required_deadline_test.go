package session_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// The procedure fails exactly at the deadline of its context, as a socket does, and before its context has ended.
func TestErrorAtDeadlineHidesRequiredOperation(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
		client := cluster.Dial(0)
		_, key, _ := fixture.NewKeys(t)
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 0) }))
		failBeforeDeadline := func(margin time.Duration) fixture.TxFunc {
			return func(ctx context.Context, tx *fencetx.Tx) error {
				if err := tx.Add(ctx, key, 1, 0, 999, fencetx.Required()); err != nil {
					return err
				}
				deadline, _ := ctx.Deadline()
				time.Sleep(time.Until(deadline) - margin)
				return os.ErrDeadlineExceeded
			}
		}
		for name, test := range map[string]struct {
			callee   fixture.TxFunc
			expected error
		}{
			"at the deadline":     {failBeforeDeadline(0), fencetx.ErrInvalidArgument},
			"before the deadline": {failBeforeDeadline(callTimeout / 2), nil},
			"in a child": {func(ctx context.Context, tx *fencetx.Tx) error {
				return tx.RunChild(ctx, failBeforeDeadline(0))
			}, fencetx.ErrInvalidArgument},
		} {
			// The timeouts fall at different times between the engine's steps.
			for round := range 10 {
				timeout := fencetx.WithTimeout(callTimeout + time.Duration(round)*1100*time.Microsecond)
				err := fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
					_ = fixture.CallAt(ctx, tx, key, test.callee, timeout)
					return nil
				})
				if !errors.Is(err, test.expected) {
					t.Errorf("%s, round %d: the transaction returned %v, expected %v", name, round, err, test.expected)
				}
			}
		}
	})
}

// Each body discards a successful required operation only because its subtransaction has timed out.
func TestDiscardAfterTimeoutHidesRequiredOperation(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
		client := cluster.Dial(0)
		_, key, _ := fixture.NewKeys(t)
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 0) }))
		addRequired := func(ctx context.Context, tx *fencetx.Tx) error {
			return tx.Add(ctx, key, 1, 0, 999, fencetx.Required())
		}
		cancelAtTimeout := func(ctx context.Context, tx *fencetx.Tx) error {
			defer fixture.ClosureProcedure.Start(ctx, tx, key, fixture.StoreClosure(addRequired)).Cancel()
			<-ctx.Done()
			return ctx.Err()
		}
		for name, body := range map[string]fixture.TxFunc{
			"deferred Cancel": cancelAtTimeout,
			"deferred Cancel in a child without the deadline": func(outer context.Context, tx *fencetx.Tx) error {
				return tx.RunChild(context.WithoutCancel(outer), func(ctx context.Context, tx *fencetx.Tx) error {
					defer fixture.ClosureProcedure.Start(ctx, tx, key, fixture.StoreClosure(addRequired)).Cancel()
					<-outer.Done()
					return outer.Err()
				})
			},
			"error of a child without the deadline": func(outer context.Context, tx *fencetx.Tx) error {
				return tx.RunChild(context.WithoutCancel(outer), func(ctx context.Context, tx *fencetx.Tx) error {
					err := addRequired(ctx, tx)
					<-outer.Done()
					return errors.Join(err, outer.Err())
				})
			},
		} {
			root := func(ctx context.Context, tx *fencetx.Tx) error {
				childContext, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				_ = tx.RunChild(childContext, body)
				return nil
			}
			for range 5 {
				procedureErr, sessionErr := fixture.RunRoot(ctx, client, root), client.RunTransaction(ctx, root)
				if !errors.Is(procedureErr, fencetx.ErrInvalidArgument) || !errors.Is(sessionErr, fencetx.ErrInvalidArgument) {
					t.Errorf("%s: the procedure returned %v and the session %v, expected two refusals", name, procedureErr, sessionErr)
				}
			}
		}
	})
}

// Each program ends a child that still holds a required operation, just as the child's own deadline passes.
func TestEndAtOwnDeadlineHidesRequiredOperation(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
		client := cluster.Dial(0)
		_, key, _ := fixture.NewKeys(t)
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 0) }))
		addAndWait := func(ctx context.Context, tx *fencetx.Tx) error {
			err := tx.Add(ctx, key, 1, 0, 999, fencetx.Required())
			<-ctx.Done()
			return errors.Join(err, ctx.Err())
		}
		type future interface {
			Cancel()
			Wait(context.Context) (struct{}, error)
		}
		starts := map[string]func(context.Context, *fencetx.Tx) future{
			"call": func(ctx context.Context, tx *fencetx.Tx) future {
				return fixture.ClosureProcedure.Start(ctx, tx, key, fixture.StoreClosure(addAndWait))
			},
			"child": func(ctx context.Context, tx *fencetx.Tx) future { return tx.StartChild(ctx, addAndWait) },
			"panicking child": func(ctx context.Context, tx *fencetx.Tx) future {
				return tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { panic(addAndWait(ctx, tx)) })
			},
		}
		for name, start := range starts {
			for _, ending := range []string{"Cancel", "cancelled context", "Wait"} {
				root := func(ctx context.Context, tx *fencetx.Tx) error {
					childContext, cancel := context.WithTimeout(ctx, callTimeout)
					defer cancel()
					deadline, _ := childContext.Deadline()
					child := start(childContext, tx)
					time.Sleep(time.Until(deadline))
					switch ending {
					case "Cancel":
						child.Cancel()
					case "cancelled context":
						cancel()
					}
					_, _ = child.Wait(ctx)
					return nil
				}
				for range 8 {
					procedureErr, sessionErr := fixture.RunRoot(ctx, client, root), client.RunTransaction(ctx, root)
					if !errors.Is(procedureErr, fencetx.ErrInvalidArgument) || !errors.Is(sessionErr, fencetx.ErrInvalidArgument) {
						t.Errorf("%s, %s: the procedure returned %v and the session %v, expected two refusals", name, ending, procedureErr, sessionErr)
					}
				}
			}
		}
	})
}

// Another goroutine cancels the context of a blocking call or child, as an errgroup does after a socket's timeout.
func TestCancellationAtDeadlineHidesRequiredOperation(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
		client := cluster.Dial(0)
		_, key, _ := fixture.NewKeys(t)
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 0) }))
		addAndSleep := func(ctx context.Context, tx *fencetx.Tx) error {
			err := tx.Add(ctx, key, 1, 0, 999, fencetx.Required())
			time.Sleep(2 * callTimeout)
			return errors.Join(err, os.ErrDeadlineExceeded)
		}
		for name, run := range map[string]fixture.TxFunc{
			"call":  func(ctx context.Context, tx *fencetx.Tx) error { return fixture.CallAt(ctx, tx, key, addAndSleep) },
			"child": func(ctx context.Context, tx *fencetx.Tx) error { return tx.RunChild(ctx, addAndSleep) },
		} {
			for delay, expected := range map[time.Duration]error{callTimeout / 2: nil, callTimeout: fencetx.ErrInvalidArgument} {
				root := func(ctx context.Context, tx *fencetx.Tx) error {
					childContext, cancel := context.WithTimeout(ctx, callTimeout)
					defer time.AfterFunc(delay, cancel).Stop()
					_ = run(childContext, tx)
					return nil
				}
				for range 8 {
					procedureErr, sessionErr := fixture.RunRoot(ctx, client, root), client.RunTransaction(ctx, root)
					if !errors.Is(procedureErr, expected) || !errors.Is(sessionErr, expected) {
						t.Errorf("%s, cancelled after %v: the procedure returned %v and the session %v, expected %v", name, delay, procedureErr, sessionErr, expected)
					}
				}
			}
		}
	})
}

func TestDetachedTransactionInheritsDeadlineOfFuture(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
		client, detachedErrors := cluster.Dial(0), make(chan error, 1)
		_, key, _ := fixture.NewKeys(t)
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 0) }))
		discardAdd := func(ctx context.Context, tx *fencetx.Tx) error {
			_ = tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				return errors.Join(tx.Add(ctx, key, 1, 0, 999, fencetx.Required()), os.ErrInvalid)
			})
			return nil
		}
		fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			childContext, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			_, _ = tx.StartChild(childContext, func(ctx context.Context, _ *fencetx.Tx) error {
				<-ctx.Done()
				detachedErrors <- client.RunTransaction(fencetx.DetachContext(context.WithoutCancel(ctx)), discardAdd)
				return ctx.Err()
			}).Wait(ctx)
			return nil
		}))
		fixture.RequireNoError(t, fixture.ReceiveValue(ctx, t, detachedErrors))
	})
}

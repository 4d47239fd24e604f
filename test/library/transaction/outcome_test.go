package transaction_test

import (
	"cmp"
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// mistypedIncrement is fixture.IncrementProcedure as a caller of another version declares it.
var mistypedIncrement = fencetx.NewProcedure[fixture.Increment, []string]("increment")

var errDeclined = fencetx.NewError("declined", "the payment is declined")

// outcomeFixture has the two records of one case. booking is written before the case's body runs.
type outcomeFixture struct {
	*testing.T
	booking, payment fencetx.Key
}

func (f outcomeFixture) payInTx(ctx context.Context, tx *fencetx.Tx) error {
	return tx.PutCounter(ctx, f.payment, 1)
}

func (f outcomeFixture) startAtPayment(ctx context.Context, tx *fencetx.Tx, body fixture.TxFunc) *fencetx.Future[struct{}] {
	return fixture.ClosureProcedure.Start(ctx, tx, f.payment, fixture.StoreClosure(body))
}

// startPayment returns once a future has written the payment.
func (f outcomeFixture) startPayment(ctx context.Context, start func(fixture.TxFunc) *fencetx.Future[struct{}]) *fencetx.Future[struct{}] {
	written := make(chan error, 1)
	future := start(func(ctx context.Context, tx *fencetx.Tx) error {
		err := f.payInTx(ctx, tx)
		written <- err
		return err
	})
	fixture.CheckError(f.T, fixture.ReceiveValue(ctx, f.T, written), nil)
	return future
}

func blockUntilDone(ctx context.Context, _ *fencetx.Tx) error {
	<-ctx.Done()
	return ctx.Err()
}

type outcomeContextKey struct{}

// outcomeCases have the error of the transaction, and whether the payment commits. The booking commits without an error.
var outcomeCases = map[string]struct {
	body     func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error
	expected error
	isPaid   bool
}{
	"future under a derived context commits": {isPaid: true, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		return tx.RunChild(context.WithValue(ctx, outcomeContextKey{}, 1), func(ctx context.Context, tx *fencetx.Tx) error {
			f.startAtPayment(ctx, tx, f.payInTx)
			return nil
		})
	}},
	"failure under a derived context": {expected: errDeclined, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		return tx.RunChild(context.WithValue(ctx, outcomeContextKey{}, 1), func(ctx context.Context, tx *fencetx.Tx) error {
			f.startAtPayment(ctx, tx, func(context.Context, *fencetx.Tx) error { return errDeclined })
			return nil
		})
	}},
	"deferred cancel": {expected: context.Canceled, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		f.startAtPayment(ctx, tx, blockUntilDone)
		return nil
	}},
	"cancelled context": {body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		useCancelled := func(ctx context.Context, tx *fencetx.Tx) error {
			ctx, cancel := context.WithCancelCause(ctx)
			cancel(errDeclined)
			fixture.CheckError(f.T, f.payInTx(ctx, tx), context.Canceled)
			fixture.CheckError(f.T, tx.RunChild(ctx, func(_ context.Context, tx *fencetx.Tx) error { return f.payInTx(f.Context(), tx) }), context.Canceled)
			return nil
		}
		return errors.Join(useCancelled(ctx, tx), fixture.CallAt(ctx, tx, f.payment, useCancelled))
	}},
	"context timeout": {body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		fixture.CheckError(f.T, fixture.CallAt(ctx, tx, f.payment, func(ctx context.Context, tx *fencetx.Tx) error {
			if deadline, hasDeadline := ctx.Deadline(); !hasDeadline || time.Until(deadline) > time.Second {
				return errors.New("the callee's context lacks the caller's deadline")
			}
			return errors.Join(f.payInTx(ctx, tx), blockUntilDone(ctx, tx))
		}), context.DeadlineExceeded)
		return nil
	}},
	"cancel of a finished call": {body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		future := f.startPayment(ctx, func(body fixture.TxFunc) *fencetx.Future[struct{}] { return f.startAtPayment(ctx, tx, body) })
		time.Sleep(100 * time.Millisecond)
		future.Cancel()
		_, err := tx.GetCounter(ctx, f.payment)
		fixture.CheckError(f.T, err, fencetx.ErrNotFound)
		return nil
	}},
	"cancel of a finished local child": {body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		future := f.startPayment(ctx, func(body fixture.TxFunc) *fencetx.Future[struct{}] { return tx.StartChild(ctx, body) })
		time.Sleep(100 * time.Millisecond)
		future.Cancel()
		_, err := future.Wait(ctx)
		fixture.CheckError(f.T, err, fencetx.ErrCanceled)
		return nil
	}},
	"late cancel without a wait": {expected: fencetx.ErrCanceled, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		future := f.startPayment(ctx, func(body fixture.TxFunc) *fencetx.Future[struct{}] { return f.startAtPayment(ctx, tx, body) })
		defer future.Cancel()
		_, err := tx.GetCounter(ctx, f.payment)
		return err
	}},
	"late cancel with a wait": {isPaid: true, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		future := f.startPayment(ctx, func(body fixture.TxFunc) *fencetx.Future[struct{}] { return tx.StartChild(ctx, body) })
		_, readErr := tx.GetCounter(ctx, f.payment)
		future.Cancel()
		_, err := future.Wait(ctx)
		return errors.Join(readErr, err)
	}},
	"undecodable outputs": {isPaid: true, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		input := fixture.Increment{Key: f.payment, Delta: 10}
		_, err := mistypedIncrement.Call(ctx, tx, f.payment, input)
		fixture.CheckError(f.T, err, fencetx.ErrInternal)
		_, err = mistypedIncrement.Start(ctx, tx, fencetx.Key{}, input).Wait(ctx)
		fixture.CheckError(f.T, err, fencetx.ErrInternal)
		fixture.CheckError(f.T, mistypedIncrement.CallAll(ctx, tx, []fencetx.Call[fixture.Increment]{{At: f.booking, Input: input}})[0].Err,
			fencetx.ErrInternal)
		_, err = fixture.IncrementProcedure.Call(ctx, tx, f.payment, fixture.Increment{Key: f.payment, Delta: 1})
		return err
	}},
	"undecodable output that a sibling has used": {expected: fencetx.ErrInternal, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		call := fencetx.Call[fixture.Increment]{At: f.payment, Input: fixture.Increment{Key: f.payment, Delta: 1}}
		mistypedIncrement.CallAll(ctx, tx, []fencetx.Call[fixture.Increment]{call, call})
		return nil
	}},
	"unread failure of a batch": {expected: fencetx.ErrNotFound, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		batch := tx.NewBatch()
		batch.QueueGet(f.booking)
		batch.QueueAdd(f.payment, -1, 0, math.MaxInt64)
		batch.Run(ctx)
		return batch.GetError(0)
	}},
	"goroutine that outlives the body": {expected: fencetx.ErrInvalidArgument, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		written := make(chan error, 1)
		go func() {
			_ = fixture.CallAt(ctx, tx, f.payment, func(ctx context.Context, tx *fencetx.Tx) error {
				written <- f.payInTx(ctx, tx)
				return blockUntilDone(ctx, tx)
			})
		}()
		return <-written
	}},
	"nil pointer as an error": {expected: fencetx.ErrInvalidArgument, body: func(ctx context.Context, tx *fencetx.Tx, f outcomeFixture) error {
		fixture.CheckError(f.T, tx.RunChild(ctx, func(context.Context, *fencetx.Tx) error { return (*fencetx.Error)(nil) }), fencetx.ErrInvalidArgument)
		return (*fencetx.Error)(nil)
	}},
}

func TestWhatCallerIsToldAgreesWithWhatCommits(t *testing.T) {
	virtualtest.Run(t, testWhatCallerIsToldAgreesWithWhatCommits)
}

func testWhatCallerIsToldAgreesWithWhatCommits(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.GetClient(0)
	runners := map[string]func(fixture.TxFunc) error{
		"root":    func(body fixture.TxFunc) error { return fixture.RunRoot(ctx, client, body) },
		"session": func(body fixture.TxFunc) error { return client.RunTransaction(ctx, body) },
		"callee": func(body fixture.TxFunc) error {
			return fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
				return fixture.CallAt(ctx, tx, fencetx.Key{Site: "site-01", Name: "host"}, body)
			})
		},
	}
	for runnerName, run := range runners {
		for name, test := range outcomeCases {
			virtualtest.RunStep(t, runnerName+"/"+name, func(t *testing.T) {
				f := outcomeFixture{T: t}
				_, f.booking, f.payment = fixture.NewKeys(t)
				fixture.CheckError(t, run(func(ctx context.Context, tx *fencetx.Tx) error {
					if err := tx.PutCounter(ctx, f.booking, 1); err != nil {
						return err
					}
					return test.body(ctx, tx, f)
				}), test.expected)
				expected := map[fencetx.Key]int64{f.booking: fixture.Absent, f.payment: fixture.Absent}
				if test.expected == nil {
					expected[f.booking] = 1
				}
				if test.isPaid {
					expected[f.payment] = 1
				}
				fixture.CheckCounters(ctx, t, client, expected)
			})
		}
	}
}

func TestHandleOfAbortedChildStaysAborted(t *testing.T) {
	virtualtest.Run(t, testHandleOfAbortedChildStaysAborted)
}

func testHandleOfAbortedChildStaysAborted(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.GetClient(0)
	root, err := client.Begin(ctx)
	fixture.RequireNoError(t, err)
	beginChild := func(parent *fencetx.Session) *fencetx.Session {
		child, err := parent.BeginChild(ctx)
		fixture.RequireNoError(t, err)
		return child
	}
	aborted, committed := beginChild(root), beginChild(root)
	grandchild := beginChild(aborted)
	for _, session := range []*fencetx.Session{grandchild, committed} {
		_, err = session.Commit(ctx)
		fixture.RequireNoError(t, err)
	}
	fixture.RequireNoError(t, aborted.Abort(ctx))
	_, err = root.Commit(ctx)
	fixture.RequireNoError(t, err)
	for session, expected := range map[*fencetx.Session]error{aborted: fencetx.ErrAborted, grandchild: fencetx.ErrAborted, committed: nil} {
		resumed, err := client.Resume(session.GetHandle())
		fixture.RequireNoError(t, err)
		_, err = resumed.Commit(ctx)
		fixture.CheckError(t, err, expected)
	}
}

func TestSiblingDeadlockNeedsOneRetry(t *testing.T) {
	virtualtest.Run(t, testSiblingDeadlockNeedsOneRetry)
}

func testSiblingDeadlockNeedsOneRetry(t *testing.T) {
	const siblingCount = 8
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.GetClient(0)
	_, host, key := fixture.NewKeys(t)
	readThenWrite := func(ctx context.Context, tx *fencetx.Tx) error {
		value, err := tx.GetCounter(ctx, key)
		if err != nil && !errors.Is(err, fencetx.ErrNotFound) {
			return err
		}
		return tx.PutCounter(ctx, key, value+1)
	}
	runSiblings := func(ctx context.Context, tx *fencetx.Tx) error {
		for range siblingCount / 2 {
			tx.StartChild(ctx, readThenWrite)
			fixture.ClosureProcedure.Start(ctx, tx, host, fixture.StoreClosure(readThenWrite))
		}
		return nil
	}
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, runSiblings, fencetx.WithMaxAttempts(2)))
	fixture.RequireNoError(t, client.RunTransaction(ctx, runSiblings, fencetx.WithMaxAttempts(2)))
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 2 * siblingCount})
}

// runInBothModes runs body as a procedure and as an interactive transaction.
func runInBothModes(ctx context.Context, t *testing.T, client *fencetx.Client, body func(context.Context, *fencetx.Tx) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, body))
	fixture.RequireNoError(t, client.RunTransaction(ctx, body))
}

// The first attempt always deadlocks, because each child waits for the other's read.
func TestSerialRetryProceedsBesideAnEndlessFuture(t *testing.T) {
	virtualtest.Run(t, testSerialRetryProceedsBesideAnEndlessFuture)
}

func testSerialRetryProceedsBesideAnEndlessFuture(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: fixture.SessionDeadline, StableLeaders: true})
	undone, written, contended := fixture.NewKeys(t)
	runInBothModes(ctx, t, cluster.GetClient(0), func(ctx context.Context, tx *fencetx.Tx) error {
		if err := runDeadlockingChildren(ctx, tx, contended, fixture.SessionDeadline/5); err != nil {
			return err
		}
		hasWritten := make(chan struct{})
		endless := tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			err := tx.PutCounter(ctx, undone, 1)
			close(hasWritten)
			<-ctx.Done()
			return err
		})
		defer endless.Cancel()
		<-hasWritten
		return tx.PutCounter(ctx, written, 1)
	})
	fixture.CheckCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{undone: fixture.Absent, written: 1, contended: 4})
}

func TestSlowSiblingsRunOneAtATimeInTheEnd(t *testing.T) {
	virtualtest.Run(t, testSlowSiblingsRunOneAtATimeInTheEnd)
}

func testSlowSiblingsRunOneAtATimeInTheEnd(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: fixture.SessionDeadline, StableLeaders: true})
	_, _, contended := fixture.NewKeys(t)
	runInBothModes(ctx, t, cluster.GetClient(0), func(ctx context.Context, tx *fencetx.Tx) error {
		return runDeadlockingChildren(ctx, tx, contended, fixture.SessionDeadline*3/4)
	})
	fixture.CheckCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{contended: 4})
}

// runDeadlockingChildren increments key in two children. Each waits up to timeout for the other between its read and its write.
func runDeadlockingChildren(ctx context.Context, tx *fencetx.Tx, key fencetx.Key, timeout time.Duration) error {
	rendezvous := make(chan struct{})
	body := func(ctx context.Context, tx *fencetx.Tx) error {
		value, err := tx.GetCounter(ctx, key)
		if err != nil && !errors.Is(err, fencetx.ErrNotFound) {
			return err
		}
		select {
		case rendezvous <- struct{}{}:
		case <-rendezvous:
		case <-time.After(timeout):
		}
		return tx.PutCounter(ctx, key, value+1)
	}
	first, second := tx.StartChild(ctx, body), tx.StartChild(ctx, body)
	_, firstErr := first.Wait(ctx)
	_, secondErr := second.Wait(ctx)
	return cmp.Or(firstErr, secondErr)
}

func TestParentDoesNotWaitForACanceledBody(t *testing.T) {
	virtualtest.Run(t, testParentDoesNotWaitForACanceledBody)
}

func testParentDoesNotWaitForACanceledBody(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	_, written, undone := fixture.NewKeys(t)
	unblocked, unblock := context.WithTimeout(ctx, 30*time.Second)
	defer unblock()
	runInBothModes(ctx, t, cluster.GetClient(0), func(ctx context.Context, tx *fencetx.Tx) error {
		hasWritten := make(chan struct{})
		child := tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			err := tx.PutCounter(ctx, undone, 1)
			close(hasWritten)
			<-unblocked.Done()
			return err
		})
		<-hasWritten
		child.Cancel()
		return tx.PutCounter(ctx, written, 1)
	})
	fixture.CheckCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{written: 1, undone: fixture.Absent})
}

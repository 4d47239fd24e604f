package nesting

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
)

// checkSession runs steps as an interactive transaction under the oracle of the random programs.
func checkSession(t *testing.T, expected acceptance, steps ...*step) {
	t.Helper()
	t.Parallel()
	clients := []*fencetx.Client{startCluster(t, newApplication()).Dial()}
	attempts, err := checkPrograms(t.Context(), clients, []program{{mode: modeSession, root: &step{kind: kindCall, steps: steps}}})
	if err != nil {
		t.Fatal(err)
	}
	if actual := attempts[len(attempts)-1].acceptance; actual != expected {
		t.Errorf("the last attempt has acceptance %d, expected %d", actual, expected)
	}
}

func newWritingFuture() *step {
	return &step{id: 1, kind: kindCall, site: 1, isFuture: true,
		steps: []*step{{id: 2, kind: kindPrivatePut, site: 1}, {id: 3, kind: kindPut, record: counterCount}}}
}

// sleepForFuture lets a future finish. On a machine that is too slow for that, a test covers less but still passes.
var sleepForFuture = &step{kind: kindSleep, delay: 300 * time.Millisecond}

func TestSessionCancelIsNotSent(t *testing.T) {
	call := newWritingFuture()
	checkSession(t, acceptanceCertain, call, sleepForFuture, &step{kind: kindCancel, future: call})
}

func TestSessionIgnoresLateCancel(t *testing.T) {
	call := newWritingFuture()
	checkSession(t, acceptanceCertain, call, sleepForFuture, &step{kind: kindGet, record: counterCount},
		&step{kind: kindCancel, future: call}, &step{kind: kindWait, future: call})
}

func TestSessionIgnoresFailedChild(t *testing.T) {
	call := newWritingFuture()
	call.failure = failureError
	checkSession(t, acceptanceNever, call)
}

func TestSessionKeepsUndecodableOutput(t *testing.T) {
	call := newWritingFuture()
	call.isUndecodable = true
	checkSession(t, acceptanceCertain, call, &step{kind: kindWait, future: call})
}

func TestUnreadBatchFailureCommits(t *testing.T) {
	checkSession(t, acceptanceNever, &step{kind: kindBatch, steps: []*step{{kind: kindAdd, value: counterCeiling + 1, isUnread: true}}})
}

var (
	recordKey   = fencetx.Key{Site: "site-01", Name: "record"}
	errDeclined = fencetx.NewError("declined", "the request is declined")
)

// beginSession starts a cluster whose bodyProcedure is body and in which recordKey is 1, and opens a transaction.
func beginSession(t *testing.T, body func(context.Context, *fencetx.Tx) error) (*fencetx.Client, *fencetx.Session) {
	t.Helper()
	t.Parallel()
	registry := fencetx.NewRegistry()
	bodyProcedure.Register(registry, func(ctx context.Context, tx *fencetx.Tx, _ int64) (int64, error) { return 1, body(ctx, tx) })
	client := startCluster(t, fencetx.Application{Registry: registry}).GetClient(0)
	err := client.RunTransaction(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, recordKey, 1) })
	if err != nil {
		t.Fatalf("setup: %v", err)
	}
	session, err := client.Begin(t.Context())
	if err != nil {
		t.Fatalf("setup: %v", err)
	}
	return client, session
}

func TestSessionBatchDropsReadLocks(t *testing.T) {
	client, session := beginSession(t, nil)
	err := session.RunChild(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		batch := tx.NewBatch()
		batch.QueueGet(recordKey)
		batch.Run(ctx)
		if _, err := batch.GetCounter(0); err != nil {
			return err
		}
		return errDeclined
	})
	if !errors.Is(err, errDeclined) {
		t.Fatalf("setup: RunChild returned %v, expected %v", err, errDeclined)
	}
	// This call tells the shard of the failed child.
	if err := session.PutCounter(t.Context(), fencetx.Key{Site: recordKey.Site, Name: "other"}, 1); err != nil {
		t.Fatalf("setup: %v", err)
	}
	err = client.RunTransaction(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.PutCounter(ctx, recordKey, 2, fencetx.NoWait())
	}, fencetx.WithMaxAttempts(1))
	if !errors.Is(err, fencetx.ErrConflict) {
		t.Errorf("a write of the record that a failed child has read returned %v, expected a conflict", err)
	}
}

func TestSessionSharesSiblingError(t *testing.T) {
	_, session := beginSession(t, nil)
	started, readErr := make(chan struct{}), make(chan error, 1)
	session.StartChild(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		<-started
		_, err := tx.GetCounter(ctx, fencetx.Key{Name: "absent"})
		return err
	})
	session.StartChild(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		close(started)
		<-ctx.Done()
		_, err := tx.GetCounter(ctx, recordKey)
		readErr <- err
		return nil
	})
	if _, err := session.Commit(t.Context()); !errors.Is(err, fencetx.ErrNotFound) {
		t.Errorf("Commit returned %v, expected the first child's ErrNotFound", err)
	}
	if err := <-readErr; !errors.Is(err, fencetx.ErrAborted) {
		t.Errorf("the second child's read of an existing record returned %v, expected ErrAborted", err)
	}
}

func TestSessionDeniesCommittedChild(t *testing.T) {
	_, session := beginSession(t, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, recordKey, 2) })
	call := undecodableProcedure.Start(t.Context(), session.Tx, recordKey, 0)
	if _, err := session.Commit(t.Context()); err != nil {
		t.Fatalf("setup: %v", err)
	}
	if _, err := call.Wait(t.Context()); !errors.Is(err, fencetx.ErrOutcomeUnknown) {
		t.Errorf("Wait for a committed call with an undecodable output returned %v, expected ErrOutcomeUnknown", err)
	}
}

func TestSessionRepeatsOverloadedCall(t *testing.T) {
	var callCount atomic.Int32
	_, session := beginSession(t, func(context.Context, *fencetx.Tx) error {
		if callCount.Add(1) == 1 {
			return fencetx.ErrOverloaded
		}
		return nil
	})
	if _, err := bodyProcedure.Call(t.Context(), session.Tx, recordKey, 0); err != nil || callCount.Load() != 2 {
		t.Errorf("Call returned %v after %d runs, expected a success after 2", err, callCount.Load())
	}
}

// The calls exceed the limit of 65,536 futures without a Wait, but each belongs to a subtransaction that has ended.
func TestEndedSubtransactionsFreeTheirFutures(t *testing.T) {
	const childCount, callCount = 260, 256
	if testing.Short() {
		t.Skip("makes 66,560 calls")
	}
	// No call of a subtransaction ends before all have started, so none of its requests reports a received result.
	var barrier atomic.Pointer[sync.WaitGroup]
	_, session := beginSession(t, func(context.Context, *fencetx.Tx) error {
		started := barrier.Load()
		started.Done()
		started.Wait()
		return nil
	})
	for index := range childCount {
		barrier.Store(&sync.WaitGroup{})
		barrier.Load().Add(callCount)
		err := session.RunChild(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
			return bodyProcedure.CallAll(ctx, tx, make([]fencetx.Call[int64], callCount))[0].Err
		})
		if err != nil {
			t.Fatalf("subtransaction %d: %v", index, err)
		}
	}
}

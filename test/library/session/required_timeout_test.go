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

// callTimeout lets a nested call reach its shard, and is shorter than the wait that ends in a conflict.
const callTimeout = 200 * time.Millisecond

// lockInProcedure locks key until unlock is called. A procedure would not wait for the lock of a session.
func lockInProcedure(ctx context.Context, t *testing.T, client *fencetx.Client, key fencetx.Key) (unlock func()) {
	locked, release, released := make(chan error, 1), make(chan struct{}), make(chan error)
	go func() {
		released <- fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			locked <- tx.PutCounter(ctx, key, 1)
			<-release
			return nil
		})
	}()
	fixture.RequireNoError(t, fixture.ReceiveValue(ctx, t, locked))
	return func() {
		close(release)
		fixture.CheckError(t, <-released, nil)
	}
}

func TestTimeoutHidesRequiredOperation(t *testing.T) {
	virtualtest.Run(t, testTimeoutHidesRequiredOperation)
}

// testTimeoutHidesRequiredOperation ignores the error of each call, in a procedure and in a session.
func testTimeoutHidesRequiredOperation(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	otherKey, lockedKey, freeKey := fixture.NewKeys(t)
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, freeKey, 0) }))
	add := func(ctx context.Context, tx *fencetx.Tx) error { return tx.Add(ctx, lockedKey, 1, 0, 9) }
	addRequired := func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.Add(ctx, lockedKey, 1, 0, 9, fencetx.Required())
	}
	addAndSleep := func(ctx context.Context, tx *fencetx.Tx) error {
		err := tx.Add(ctx, freeKey, 1, 0, 999, fencetx.Required())
		time.Sleep(2 * callTimeout)
		return err
	}
	callees := map[string]struct {
		at          fencetx.Key
		body        fixture.TxFunc
		hasRequired bool
	}{
		"no required operation": {lockedKey, add, false},
		"at the coordinator":    {fencetx.Key{}, addRequired, true},
		"at the record":         {lockedKey, addRequired, true},
		"at another shard":      {otherKey, addRequired, true},
		"after the write":       {freeKey, addAndSleep, true},
		"in a child":            {lockedKey, func(ctx context.Context, tx *fencetx.Tx) error { return tx.RunChild(ctx, addRequired) }, true},
		"in a nested call": {otherKey, func(ctx context.Context, tx *fencetx.Tx) error {
			return fixture.CallAt(ctx, tx, lockedKey, addRequired)
		}, true},
	}
	type callFunc = func(ctx context.Context, tx *fencetx.Tx, at fencetx.Key, body fixture.TxFunc)
	callWithContext := func(ctx context.Context, tx *fencetx.Tx, at fencetx.Key, body fixture.TxFunc) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		_ = fixture.CallAt(ctx, tx, at, body)
	}
	callers := map[string]callFunc{
		"context": callWithContext,
		"WithTimeout": func(ctx context.Context, tx *fencetx.Tx, at fencetx.Key, body fixture.TxFunc) {
			if at == (fencetx.Key{}) {
				// WithTimeout limits only calls to shards.
				callWithContext(ctx, tx, at, body)
				return
			}
			_ = fixture.CallAt(ctx, tx, at, body, fencetx.WithTimeout(callTimeout))
		},
		"Wait": func(ctx context.Context, tx *fencetx.Tx, at fencetx.Key, body fixture.TxFunc) {
			waitContext, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			_, _ = fixture.ClosureProcedure.Start(ctx, tx, at, fixture.StoreClosure(body)).Wait(waitContext)
		},
		"RunChild": func(ctx context.Context, tx *fencetx.Tx, at fencetx.Key, body fixture.TxFunc) {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			_ = tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return fixture.CallAt(ctx, tx, at, body) })
		},
		"called caller": func(ctx context.Context, tx *fencetx.Tx, at fencetx.Key, body fixture.TxFunc) {
			_ = fixture.CallAt(ctx, tx, otherKey, func(ctx context.Context, tx *fencetx.Tx) error {
				callWithContext(ctx, tx, at, body)
				return nil
			})
		},
		"Cancel": func(ctx context.Context, tx *fencetx.Tx, at fencetx.Key, body fixture.TxFunc) {
			future := fixture.ClosureProcedure.Start(ctx, tx, at, fixture.StoreClosure(body))
			time.Sleep(callTimeout)
			future.Cancel()
		},
	}
	for callerName, call := range callers {
		unlock := lockInProcedure(ctx, t, client, lockedKey)
		for calleeName, callee := range callees {
			body := func(ctx context.Context, tx *fencetx.Tx) error {
				call(ctx, tx, callee.at, callee.body)
				return nil
			}
			var expected error
			if callee.hasRequired && callerName != "Cancel" {
				expected = fencetx.ErrInvalidArgument
			}
			if err := fixture.RunRoot(ctx, client, body); !errors.Is(err, expected) {
				t.Errorf("%s, %s: the procedure returned %v, expected %v", callerName, calleeName, err, expected)
			}
			if err := client.RunTransaction(ctx, body); !errors.Is(err, expected) {
				t.Errorf("%s, %s: the session returned %v, expected %v", callerName, calleeName, err, expected)
			}
		}
		unlock()
	}
}

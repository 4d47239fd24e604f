package session_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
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

func TestRequiredOperationCountsOnlyIfHeldAtTimeout(t *testing.T) {
	virtualtest.Run(t, testRequiredOperationCountsOnlyIfHeldAtTimeout)
}

// testRequiredOperationCountsOnlyIfHeldAtTimeout ignores the error of each program, in a root, a called procedure and a session.
func testRequiredOperationCountsOnlyIfHeldAtTimeout(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	otherKey, callerKey, key := fixture.NewKeys(t)
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 0) }))
	const shortDelay = callTimeout / 4
	errRejected := fencetx.NewError("rejected", "the procedure rejects its input")
	addRequired := func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.Add(ctx, key, 1, 0, 999, fencetx.Required())
	}
	returnAfter := func(delay time.Duration, err error) fixture.TxFunc {
		return func(context.Context, *fencetx.Tx) error {
			time.Sleep(delay)
			return err
		}
	}
	waitForContext := func(ctx context.Context, _ *fencetx.Tx) error {
		<-ctx.Done()
		return fmt.Errorf("an external request failed: %s", ctx.Err().Error())
	}
	// runSteps returns the first error of steps.
	runSteps := func(steps ...fixture.TxFunc) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			for _, step := range steps {
				if err := step(ctx, tx); err != nil {
					return err
				}
			}
			return nil
		}
	}
	ignoreError := func(body fixture.TxFunc) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			_ = body(ctx, tx)
			return nil
		}
	}
	withTimeout := func(body fixture.TxFunc) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			return body(ctx, tx)
		}
	}
	inChild := func(body fixture.TxFunc) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error { return tx.RunChild(ctx, body) }
	}
	inCall := func(at fencetx.Key, body fixture.TxFunc) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error { return fixture.CallAt(ctx, tx, at, body) }
	}
	addAndWait := runSteps(addRequired, waitForContext)
	cancelFuture := func(ctx context.Context, tx *fencetx.Tx) error {
		future := fixture.ClosureProcedure.Start(ctx, tx, key, fixture.StoreClosure(addAndWait))
		time.Sleep(shortDelay)
		future.Cancel()
		return nil
	}
	cancelContext := func(ctx context.Context, tx *fencetx.Tx) error {
		ctx, cancel := context.WithCancel(ctx)
		time.AfterFunc(shortDelay, cancel)
		return fixture.CallAt(ctx, tx, key, addAndWait)
	}
	callFirst := func(winner, loser fixture.TxFunc) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			_, _, err := fixture.ClosureProcedure.CallFirst(ctx, tx, []fencetx.Call[int64]{
				{At: otherKey, Input: fixture.StoreClosure(winner)}, {At: key, Input: fixture.StoreClosure(loser)}})
			return err
		}
	}
	type testCase struct {
		program  fixture.TxFunc
		expected error
	}
	tests := map[string]testCase{
		"operation after the timeout":               {withTimeout(inChild(runSteps(ignoreError(waitForContext), addRequired))), fencetx.ErrInvalidArgument},
		"operation of a grandchild after a timeout": {withTimeout(inChild(inChild(runSteps(ignoreError(waitForContext), addRequired)))), fencetx.ErrInvalidArgument},
		"returned timeout of an inner call":         {inChild(runSteps(addRequired, withTimeout(inCall(otherKey, waitForContext)))), nil},
		"called procedure returns an inner timeout": {inCall(key, runSteps(addRequired, withTimeout(inCall(otherKey, waitForContext)))), nil},
		"canceled context":                          {cancelContext, nil},
		"unread error of a sibling": {inChild(func(ctx context.Context, tx *fencetx.Tx) error {
			fixture.ClosureProcedure.Start(ctx, tx, fencetx.Key{}, fixture.StoreClosure(returnAfter(shortDelay, errRejected)))
			fixture.ClosureProcedure.Start(ctx, tx, key, fixture.StoreClosure(runSteps(addRequired, returnAfter(callTimeout, nil))))
			return nil
		}), nil},
	}
	// Each of these programs precedes the timeout of the subtransaction or call that runs it.
	for name, test := range map[string]testCase{
		"own operation":        {addRequired, fencetx.ErrInvalidArgument},
		"accepted call":        {inCall(key, addRequired), fencetx.ErrInvalidArgument},
		"winner":               {callFirst(addRequired, waitForContext), fencetx.ErrInvalidArgument},
		"operation and Cancel": {runSteps(addRequired, cancelFuture), fencetx.ErrInvalidArgument},
		"Cancel and operation": {runSteps(cancelFuture, addRequired), fencetx.ErrInvalidArgument},
		"Cancel":               {cancelFuture, nil},
		"canceled context":     {ignoreError(cancelContext), nil},
		"failed call":          {ignoreError(inCall(key, runSteps(addRequired, returnAfter(0, errRejected)))), nil},
		"failed child":         {ignoreError(inChild(runSteps(addRequired, returnAfter(0, errRejected)))), nil},
		"loser":                {callFirst(returnAfter(shortDelay, nil), addAndWait), nil},
	} {
		body := runSteps(test.program, waitForContext)
		tests[name+", then a child's timeout"] = testCase{withTimeout(inChild(body)), test.expected}
		tests[name+", then a call's timeout"] = testCase{withTimeout(inCall(otherKey, body)), test.expected}
	}
	for name, test := range tests {
		body := ignoreError(test.program)
		for runner, err := range map[string]error{
			"root":             fixture.RunRoot(ctx, client, body),
			"called procedure": fixture.RunRoot(ctx, client, inCall(callerKey, body)),
			"session":          client.RunTransaction(ctx, body),
		} {
			if !errors.Is(err, test.expected) {
				t.Errorf("%s: the %s returned %v, expected %v", name, runner, err, test.expected)
			}
		}
	}
}

func TestClientReportsTimeoutOfRequiredOperation(t *testing.T) {
	virtualtest.Run(t, testClientReportsTimeoutOfRequiredOperation)
}

// testClientReportsTimeoutOfRequiredOperation ends a call of the public API after its required operation, aborts its
// subtransaction, and commits.
func testClientReportsTimeoutOfRequiredOperation(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	service := rpc.NewTransactionServiceClient(&http.Client{Transport: virtualtest.NewTransport(t)}, cluster.GetURL(0))
	_, key, _ := fixture.NewKeys(t)
	fixture.RequireNoError(t, fixture.RunRoot(ctx, cluster.Dial(0), func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 0) }))
	closureID := fixture.StoreClosure(func(ctx context.Context, tx *fencetx.Tx) error {
		err := tx.Add(ctx, key, 1, 0, 9, fencetx.Required())
		<-ctx.Done()
		return err
	})
	for name, test := range map[string]struct{ hasTimeoutHeader, cancelsRequest, isAfterTimeout, isRetried bool }{
		"abort":                                  {},
		"cancellation and abort":                 {cancelsRequest: true},
		"abort after a timeout":                  {isAfterTimeout: true},
		"cancellation and abort after a timeout": {cancelsRequest: true, isAfterTimeout: true},
		"transport's retry and abort":            {cancelsRequest: true, isRetried: true},
		"timeout header and abort":               {hasTimeoutHeader: true},
	} {
		virtualtest.RunStep(t, name, func(t *testing.T) {
			owner, err := service.Begin(ctx, connect.NewRequest(&rpc.BeginRequest{}))
			fixture.RequireNoError(t, err)
			child, err := service.BeginChild(ctx, connect.NewRequest(&rpc.BeginChildRequest{Handle: owner.Msg.Handle}))
			fixture.RequireNoError(t, err)
			call := connect.NewRequest(&rpc.CallRequest{Handle: child.Msg.Handle, Procedure: "closure", Arguments: strconv.AppendInt(nil, closureID, 10)})
			if test.hasTimeoutHeader {
				call.Header().Set("Connect-Timeout-Ms", strconv.FormatInt(callTimeout.Milliseconds(), 10))
			}
			callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
			defer cancel()
			if test.cancelsRequest {
				time.AfterFunc(callTimeout, cancel)
			}
			callErrors := make(chan error, 1)
			go func() {
				_, err := service.Call(callContext, call)
				callErrors <- err
			}()
			time.Sleep(2 * callTimeout)
			if test.isRetried {
				retry := connect.NewRequest(call.Msg)
				retry.Header().Set("Grpc-Previous-Rpc-Attempts", "1")
				if _, err := service.Call(ctx, retry); connect.CodeOf(err) != connect.CodeAborted {
					t.Fatalf("the retry has the error %v, expected aborted", err)
				}
			}
			_, err = service.Abort(ctx, connect.NewRequest(&rpc.AbortRequest{Handle: child.Msg.Handle, AfterTimeout: test.isAfterTimeout}))
			fixture.RequireNoError(t, err)
			callErr := fixture.ReceiveValue(ctx, t, callErrors)
			_, err = service.Commit(ctx, connect.NewRequest(&rpc.CommitRequest{Handle: owner.Msg.Handle}))
			isRefusalExpected := test.hasTimeoutHeader || test.isAfterTimeout || test.isRetried
			if isRefusalExpected && connect.CodeOf(err) != connect.CodeInvalidArgument || !isRefusalExpected && err != nil {
				t.Errorf("Commit returned %v after the call's error %v; a refusal is expected: %t", err, callErr, isRefusalExpected)
			}
		})
	}
}

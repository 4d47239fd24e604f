package transaction_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// txFixture runs transactions with one kind of Tx.
type txFixture struct {
	client *fencetx.Client
	run    func(body fixture.TxFunc) error
}

// TestTx checks that a Tx behaves the same in a root procedure, a called procedure and a client.
func TestTx(t *testing.T) { virtualtest.Run(t, testTx) }

func testTx(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	runners := map[string]func(fixture.TxFunc) error{
		"root":        func(body fixture.TxFunc) error { return fixture.RunRoot(ctx, client, body) },
		"interactive": func(body fixture.TxFunc) error { return client.RunTransaction(ctx, body) },
		"called": func(body fixture.TxFunc) error {
			return fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
				return fixture.CallAt(ctx, tx, fencetx.Key{Site: "site-02"}, body)
			})
		},
	}
	for name, test := range map[string]func(context.Context, *testing.T, txFixture){
		"records":            testRecords,
		"add":                testAdd,
		"error aborts":       testErrorAborts,
		"child abort":        testChildAbort,
		"parallel children":  testParallelChildren,
		"ignored failure":    testIgnoredFailure,
		"nested calls":       testNestedCalls,
		"call all":           testCallAll,
		"batch":              testBatch,
		"batch cancel":       testBatchCancel,
		"panic":              testPanic,
		"call timeout":       testCallTimeout,
		"future cancel":      testFutureCancel,
		"invalid operations": testInvalidOperations,
		"depth limit":        testDepthLimit,
	} {
		for kind, run := range runners {
			virtualtest.RunStep(t, name+"/"+kind, func(t *testing.T) { test(ctx, t, txFixture{client, run}) })
		}
	}
}

func testRecords(_ context.Context, t *testing.T, f txFixture) {
	first, second, _ := fixture.NewKeys(t)
	global := fencetx.Key{Name: virtualtest.GetName(t)}
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		value := []byte("abc")
		err := errors.Join(tx.Put(ctx, first, nil), tx.Put(ctx, second, value), tx.Put(ctx, global, value))
		clear(value)
		return err
	}))
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		// Each record is read twice, because the test overwrites what it receives.
		for _, key := range []fencetx.Key{second, second, global, global} {
			value, err := tx.Get(ctx, key)
			if err != nil || string(value) != "abc" {
				return errors.Join(fmt.Errorf("record %s is %q", key, value), err)
			}
			clear(value)
		}
		if value, err := tx.Get(ctx, first); err != nil || len(value) != 0 {
			return errors.Join(fmt.Errorf("empty record is %q", value), err)
		}
		return tx.Delete(ctx, second)
	}))
	fixture.CheckError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := tx.Get(ctx, second)
		return err
	}), fencetx.ErrNotFound)
}

func testAdd(ctx context.Context, t *testing.T, f txFixture) {
	missing, counter, _ := fixture.NewKeys(t)
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, counter, 5) }))
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		if err := tx.Add(ctx, counter, -3, 0, 10); err != nil {
			return err
		}
		fixture.CheckError(t, tx.Add(ctx, counter, -3, 0, 10), fencetx.ErrOutOfBounds)
		fixture.CheckError(t, tx.Add(ctx, counter, 9, 0, 10), fencetx.ErrOutOfBounds)
		fixture.CheckError(t, tx.Add(ctx, counter, math.MaxInt64, math.MinInt64, math.MaxInt64), fencetx.ErrOutOfBounds)
		fixture.CheckError(t, tx.Add(ctx, missing, 1, 0, 10), fencetx.ErrNotFound)
		return nil
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{counter: 2, missing: fixture.Absent})
}

func testErrorAborts(ctx context.Context, t *testing.T, f txFixture) {
	first, second, third := fixture.NewKeys(t)
	fixture.CheckError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := fixture.IncrementProcedure.Call(ctx, tx, third, fixture.Increment{Key: third, Delta: 1})
		if err = errors.Join(err, tx.PutCounter(ctx, first, 1), tx.PutCounter(ctx, second, 1)); err != nil {
			return err
		}
		return fmt.Errorf("booking: %w", fixture.ErrSoldOut)
	}), fixture.ErrSoldOut)
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: fixture.Absent, second: fixture.Absent, third: fixture.Absent})
}

func testChildAbort(ctx context.Context, t *testing.T, f txFixture) {
	first, second, third := fixture.NewKeys(t)
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		if err := tx.PutCounter(ctx, first, 1); err != nil {
			return err
		}
		fixture.CheckError(t, tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			grandchildErr := tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, second, 2) })
			return errors.Join(grandchildErr, tx.PutCounter(ctx, first, 2), io.EOF)
		}), io.EOF)
		fixture.CheckError(t, fixture.CallAt(ctx, tx, third, func(ctx context.Context, tx *fencetx.Tx) error {
			return errors.Join(tx.PutCounter(ctx, third, 3), fixture.ErrSoldOut)
		}), fixture.ErrSoldOut)
		_, err := fixture.IncrementProcedure.Call(ctx, tx, third, fixture.Increment{Key: third, Delta: 10})
		return errors.Join(err, tx.Add(ctx, first, 10, 0, 100))
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: 11, second: fixture.Absent, third: 10})
}

func testParallelChildren(ctx context.Context, t *testing.T, f txFixture) {
	const childCount = 8
	_, _, counter := fixture.NewKeys(t)
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		var futures []*fencetx.Future[struct{}]
		for range childCount {
			futures = append(futures, tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				_, err := fixture.IncrementProcedure.Call(ctx, tx, counter, fixture.Increment{Key: counter, Delta: 1})
				return err
			}))
		}
		// The parent waits for the other children when it returns.
		_, err := futures[0].Wait(ctx)
		return err
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{counter: childCount})
}

func testIgnoredFailure(ctx context.Context, t *testing.T, f txFixture) {
	first, _, third := fixture.NewKeys(t)
	fixture.CheckError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		fixture.ClosureProcedure.Start(ctx, tx, third, fixture.StoreClosure(func(context.Context, *fencetx.Tx) error { return fixture.ErrSoldOut }))
		return tx.PutCounter(ctx, first, 1)
	}), fixture.ErrSoldOut)
	fixture.CheckError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		fixture.EchoProcedure.Start(ctx, tx, fencetx.Key{Site: "site-99"}, nil)
		return tx.PutCounter(ctx, first, 1)
	}), fencetx.ErrInvalidArgument)
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: fixture.Absent})
}

func testNestedCalls(ctx context.Context, t *testing.T, f txFixture) {
	first, second, third := fixture.NewKeys(t)
	var visitKeys func(keys ...fencetx.Key) fixture.TxFunc
	visitKeys = func(keys ...fencetx.Key) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			if _, err := fixture.IncrementProcedure.Call(ctx, tx, fencetx.Key{}, fixture.Increment{Key: keys[0], Delta: 1}); err != nil || len(keys) == 1 {
				return err
			}
			return fixture.CallAt(ctx, tx, keys[1], visitKeys(keys[1:]...))
		}
	}
	fixture.RequireNoError(t, f.run(visitKeys(first, second, third, first, second)))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: 2, second: 2, third: 1})
}

func testCallAll(ctx context.Context, t *testing.T, f txFixture) {
	first, second, third := fixture.NewKeys(t)
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		results := fixture.IncrementProcedure.CallAll(ctx, tx, []fencetx.Call[fixture.Increment]{
			{At: first, Input: fixture.Increment{Key: first, Delta: 1}}, {At: second, Input: fixture.Increment{Delta: 2}},
			{At: third, Input: fixture.Increment{Key: third, Delta: 3}},
		})
		if results[0].Output != 1 || results[2].Output != 3 {
			t.Errorf("results are %v, expected outputs 1 and 3", results)
		}
		fixture.CheckError(t, results[1].Err, fencetx.ErrInvalidArgument)
		for _, result := range fixture.IncrementProcedure.CallAll(ctx, tx,
			[]fencetx.Call[fixture.Increment]{{At: second, Input: fixture.Increment{Key: second, Delta: 1}}, {At: fencetx.Key{Site: "site-99"}}}) {
			fixture.CheckError(t, result.Err, fencetx.ErrInvalidArgument)
		}
		if results := fixture.EchoProcedure.CallAll(ctx, tx, nil); len(results) != 0 {
			t.Errorf("no calls gave results %v", results)
		}
		return errors.Join(results[0].Err, results[2].Err)
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: 1, second: fixture.Absent, third: 3})
}

func testBatch(ctx context.Context, t *testing.T, f txFixture) {
	first, second, third := fixture.NewKeys(t)
	text, missing := fencetx.Key{Name: virtualtest.GetName(t)}, fencetx.Key{Site: "site-02", Name: `"missing"`}
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		return errors.Join(tx.PutCounter(ctx, first, 5), tx.PutCounter(ctx, second, math.MaxInt64), tx.Put(ctx, text, []byte("abc")))
	}))
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		batch := tx.NewBatch()
		// Later rounds reuse the memory of earlier ones.
		for round := range int64(3) {
			batch.QueueAdd(first, -1, 0, 5)
			fixture.IncrementProcedure.Queue(batch, third, &fixture.Increment{Key: third, Delta: 2})
			batch.QueueGet(second, fencetx.ForUpdate())
			batch.QueueGet(text)
			batch.Run(ctx)
			sum, callErr := fixture.IncrementProcedure.GetOutput(batch, 1)
			counter, counterErr := batch.GetCounter(2)
			value, valueErr := batch.GetValue(3)
			if err := errors.Join(batch.GetError(0), callErr, counterErr, valueErr); err != nil {
				return err
			}
			if sum != 2*(round+1) || counter != math.MaxInt64 || string(value) != "abc" {
				t.Errorf("round %d has the results %d, %d and %q", round, sum, counter, value)
			}
			batch.Reset(tx)
		}

		batch.QueueAdd(first, -3, 0, 5)
		batch.QueueAdd(missing, 1, 0, 5)
		batch.QueueGet(missing)
		batch.QueueGet(text)
		batch.Run(ctx)
		fixture.CheckError(t, batch.GetError(0), fencetx.ErrOutOfBounds)
		fixture.CheckError(t, batch.GetError(1), fencetx.ErrNotFound)
		if _, err := batch.GetValue(2); !errors.Is(err, fencetx.ErrNotFound) || err.Error() != `record "\"missing\"" at site "site-02" does not exist` {
			t.Errorf("the read of an absent record has the error %v", err)
		}
		for index, expected := range map[int]bool{2: false, 3: true} {
			if exists, err := batch.HasRecord(index); exists != expected || err != nil {
				t.Errorf("HasRecord(%d) is %t with the error %v; expected %t", index, exists, err, expected)
			}
		}
		_, err := batch.GetCounter(3)
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)

		batch.Reset(tx)
		batch.QueueAdd(first, -1, 0, 5)
		batch.QueueAdd(first, -1, 5, 0)
		batch.Run(ctx)
		fixture.CheckError(t, batch.GetError(0), fencetx.ErrInvalidArgument)
		return nil
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: 2, second: math.MaxInt64, third: 6})
}

func testBatchCancel(ctx context.Context, t *testing.T, f txFixture) {
	first, _, third := fixture.NewKeys(t)
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		batchContext, cancel := context.WithCancel(ctx)
		defer cancel()
		batch := tx.NewBatch()
		fixture.ClosureProcedure.Queue(batch, third, new(fixture.StoreClosure(func(ctx context.Context, tx *fencetx.Tx) error {
			err := tx.PutCounter(ctx, third, 1)
			cancel()
			<-ctx.Done()
			return err
		})))
		batch.Run(batchContext)
		fixture.CheckError(t, batch.GetError(0), fencetx.ErrCanceled)
		batch.Reset(tx)
		fixture.IncrementProcedure.Queue(batch, first, &fixture.Increment{Key: first, Delta: 2})
		batch.Run(ctx)
		return batch.GetError(0)
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: 2, third: fixture.Absent})
}

func testPanic(ctx context.Context, t *testing.T, f txFixture) {
	first, _, third := fixture.NewKeys(t)
	writeAndPanic := func(ctx context.Context, tx *fencetx.Tx) error {
		panic(fmt.Sprint("expected panic ", tx.PutCounter(ctx, third, 1)))
	}
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		fixture.CheckError(t, fixture.CallAt(ctx, tx, third, writeAndPanic), fencetx.ErrInternal)
		_, err := tx.StartChild(ctx, writeAndPanic).Wait(ctx)
		fixture.CheckError(t, err, fencetx.ErrInternal)
		return tx.PutCounter(ctx, first, 1)
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: 1, third: fixture.Absent})
}

// newBlockedBody returns a body that writes key, waits for its context to end, and reports the cause.
func newBlockedBody(key fencetx.Key) (body fixture.TxFunc, started <-chan struct{}, causes <-chan error) {
	startedChannel, causeChannel := make(chan struct{}, 16), make(chan error, 16)
	return func(ctx context.Context, tx *fencetx.Tx) error {
		err := tx.PutCounter(ctx, key, 1)
		startedChannel <- struct{}{}
		<-ctx.Done()
		causeChannel <- context.Cause(ctx)
		return err
	}, startedChannel, causeChannel
}

// repeatUntilStarted repeats attempt while its timeout passes before its body starts. The strict mode allows one attempt.
func repeatUntilStarted(t *testing.T, started <-chan struct{}, attempt func()) {
	t.Helper()
	for len(started) == 0 && !t.Failed() {
		attempt()
		if len(started) == 0 {
			t.Error("the body has not started within its timeout")
		}
	}
}

func testCallTimeout(ctx context.Context, t *testing.T, f txFixture) {
	first, _, third := fixture.NewKeys(t)
	body, started, causes := newBlockedBody(third)
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		repeatUntilStarted(t, started, func() {
			fixture.CheckError(t, fixture.CallAt(ctx, tx, third, body, fencetx.WithTimeout(300*time.Millisecond)), fencetx.ErrExpired)
		})
		return tx.PutCounter(ctx, first, 1)
	}))
	if cause := fixture.ReceiveValue(ctx, t, causes); fencetx.GetRetryClass(cause) != fencetx.RetryTransaction {
		t.Errorf("the cause of the context is %#v, expected an expiry or an abort", cause)
	}
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: 1, third: fixture.Absent})
}

func testFutureCancel(ctx context.Context, t *testing.T, f txFixture) {
	first, _, third := fixture.NewKeys(t)
	body, started, causes := newBlockedBody(third)
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		future := fixture.ClosureProcedure.Start(ctx, tx, third, fixture.StoreClosure(body))
		<-started
		future.Cancel()
		if _, err := future.Wait(ctx); err == nil {
			t.Error("a cancelled call succeeded")
		}
		return tx.PutCounter(ctx, first, 1)
	}))
	if _, ok := errors.AsType[*fencetx.Error](fixture.ReceiveValue(ctx, t, causes)); !ok {
		t.Error("the cause of the context is not an *Error")
	}
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{first: 1, third: fixture.Absent})
}

func testInvalidOperations(ctx context.Context, t *testing.T, f txFixture) {
	counter, data, unused := fixture.NewKeys(t)
	fixture.RequireNoError(t, f.run(func(ctx context.Context, tx *fencetx.Tx) error {
		if err := errors.Join(tx.PutCounter(ctx, counter, 1), tx.Put(ctx, data, make([]byte, fencetx.MaxValueBytes))); err != nil {
			return err
		}
		_, getErr := tx.Get(ctx, counter)
		_, getCounterErr := tx.GetCounter(ctx, data)
		_, locateErr := tx.Locate(fencetx.Key{Site: "site-98"})
		_, inputErr := fixture.EchoProcedure.Call(ctx, tx, unused, make([]byte, fencetx.MaxPayloadBytes+1))
		_, timeoutErr := fixture.EchoProcedure.Call(ctx, tx, unused, nil, fencetx.WithTimeout(-time.Second))
		_, typeErr := fencetx.NewProcedure[string, int64]("increment").Call(ctx, tx, unused, "text")
		for expectedText, err := range map[string]error{
			`site "site-99"`: tx.Put(ctx, fencetx.Key{Site: "site-99", Name: "a"}, nil),
			`site "site-98"`: locateErr,
			`key name ""`:    tx.Delete(ctx, fencetx.Key{Site: "site-01"}),
			"1025 bytes":     tx.Delete(ctx, fencetx.Key{Name: strings.Repeat("k", fencetx.MaxKeyBytes+1)}),
			"1048577 bytes":  tx.Put(ctx, unused, make([]byte, fencetx.MaxValueBytes+1)),
			"4194273 bytes":  inputErr,
			"floor 2":        tx.Add(ctx, counter, 1, 2, 1),
			"counter":        tx.Add(ctx, data, 1, 0, 10),
			"GetCounter":     getErr,
			"not a counter":  getCounterErr,
			"timeout -1s":    timeoutErr,
			"malformed":      typeErr,
			"count 4097":     fixture.EchoProcedure.CallAll(ctx, tx, make([]fencetx.Call[[]byte], fencetx.MaxRunningChildren+1))[0].Err,
		} {
			if !errors.Is(err, fencetx.ErrInvalidArgument) || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("error is %#v, expected an invalid argument with %q", err, expectedText)
			}
		}
		_, err := fencetx.NewProcedure[int, int]("unregistered").Call(ctx, tx, unused, 0)
		fixture.CheckError(t, err, fencetx.ErrUnknownProcedure)
		return nil
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{counter: 1, unused: fixture.Absent})
}

func testDepthLimit(_ context.Context, t *testing.T, f txFixture) {
	var nestChildren fixture.TxFunc
	nestChildren = func(ctx context.Context, tx *fencetx.Tx) error { return tx.RunChild(ctx, nestChildren) }
	fixture.CheckError(t, f.run(nestChildren), fencetx.ErrInvalidArgument)
}

package transaction_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestFinalAnswers(t *testing.T) { virtualtest.Run(t, testFinalAnswers) }

func testFinalAnswers(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	for name, runCase := range map[string]func(context.Context, *testing.T, *fencetx.Client){
		"recorded error":          testRecordedError,
		"unrecorded errors":       testUnrecordedErrors,
		"error after a delete":    testRecordedErrorAfterDelete,
		"keyed answers":           testKeyedAnswers,
		"keyed output sizes":      testKeyedOutputSizes,
		"keyed Tx after the body": testKeyedTxAfterBody,
		"skip and release":        testSkipAndRelease,
	} {
		virtualtest.RunStep(t, name, func(t *testing.T) {
			runCase(ctx, t, cluster.Dial(0))
		})
	}
}

// checkRecord compares the value at key with expected, which is empty for an absent record.
func checkRecord(ctx context.Context, t *testing.T, client *fencetx.Client, key fencetx.Key, expected string) {
	t.Helper()
	var actual []byte
	err := client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		actual, err = tx.Get(ctx, key)
		return err
	})
	if string(actual) != expected || err != nil && !errors.Is(err, fencetx.ErrNotFound) {
		t.Errorf("record %s is %q with error %v, expected %q", key, actual, err, expected)
	}
}

func testRecordedError(ctx context.Context, t *testing.T, client *fencetx.Client) {
	_, id, remote := fixture.NewKeys(t)
	neighbour := fencetx.Key{Site: id.Site, Name: id.Name + "/stock"}
	for _, reason := range []string{"first", "second"} {
		fixture.CheckError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			batch := tx.NewBatch()
			batch.QueueInsert(id, []byte("accepted"))
			batch.Run(ctx)
			insertion, err := batch.GetInsertion(0)
			if err = errors.Join(err, tx.PutCounter(ctx, neighbour, 1), tx.PutCounter(ctx, remote, 1)); err != nil {
				return err
			}
			return fmt.Errorf("order: %w", insertion.RecordError([]byte(reason), fixture.ErrSoldOut))
		}), fixture.ErrSoldOut)
		checkRecord(ctx, t, client, id, "first")
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{neighbour: fixture.Absent, remote: fixture.Absent})
	}
}

func testUnrecordedErrors(ctx context.Context, t *testing.T, client *fencetx.Client) {
	_, id, _ := fixture.NewKeys(t)
	newBody := func(valueBytes int, failure error) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			insertion, err := tx.Insert(ctx, id, []byte("accepted"))
			if err != nil {
				return err
			}
			return insertion.RecordError(bytes.Repeat([]byte("r"), valueBytes), failure)
		}
	}
	for _, test := range []struct {
		body     fixture.TxFunc
		expected error
	}{
		{newBody(1, fencetx.ErrConflict), fencetx.ErrConflict},
		{newBody(fencetx.MaxRecordedBytes+1, fixture.ErrSoldOut), fencetx.ErrInvalidArgument},
		{func(ctx context.Context, tx *fencetx.Tx) error {
			return tx.RunChild(ctx, newBody(1, fixture.ErrSoldOut))
		}, fixture.ErrSoldOut},
		{func(ctx context.Context, tx *fencetx.Tx) error {
			return fixture.CallAt(ctx, tx, id, newBody(1, fixture.ErrSoldOut))
		}, fixture.ErrSoldOut},
	} {
		fixture.CheckError(t, fixture.RunRoot(ctx, client, test.body, fencetx.WithMaxAttempts(1)), test.expected)
		checkRecord(ctx, t, client, id, "")
	}
}

func testKeyedAnswers(ctx context.Context, t *testing.T, client *fencetx.Client) {
	succeed, reject := func() error { return nil }, func() error { return fixture.ErrSoldOut }
	conflict, raisePanic := func() error { return fencetx.ErrConflict }, func() error { panic("expected panic") }
	exitGoroutine := func() error {
		runtime.Goexit()
		return nil
	}
	type run struct {
		finish   func() error
		expected error
	}
	for name, runs := range map[string][]run{
		"error first":  {{reject, fixture.ErrSoldOut}, {succeed, fixture.ErrSoldOut}, {raisePanic, fixture.ErrSoldOut}},
		"output first": {{succeed, nil}, {reject, nil}, {conflict, nil}, {raisePanic, nil}, {exitGoroutine, nil}},
		"no answer":    {{conflict, fencetx.ErrConflict}, {raisePanic, fencetx.ErrInternal}, {exitGoroutine, fencetx.ErrInternal}, {succeed, nil}},
	} {
		counter, expectedValue := fencetx.Key{Site: "site-02", Name: virtualtest.GetName(t) + name}, int64(fixture.Absent)
		var runIndex atomic.Int64
		id := fixture.StoreClosure(func(ctx context.Context, tx *fencetx.Tx) error {
			index := runIndex.Load()
			return errors.Join(tx.PutCounter(ctx, counter, index), runs[index].finish())
		})
		for index, next := range runs {
			runIndex.Store(int64(index))
			_, err := fixture.ClosureProcedure.Run(ctx, client, id, fencetx.WithIdempotencyKey(counter.Name), fencetx.WithMaxAttempts(1))
			fixture.CheckError(t, err, next.expected)
			if next.expected == nil && expectedValue == fixture.Absent {
				expectedValue = int64(index)
			}
			fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{counter: expectedValue})
		}
	}
}

func testKeyedOutputSizes(ctx context.Context, t *testing.T, client *fencetx.Client) {
	for size, expected := range map[int]error{0: nil, fencetx.MaxRecordedBytes - 40: nil, fencetx.MaxRecordedBytes: nil,
		fencetx.MaxValueBytes: fencetx.ErrInvalidArgument} {
		input := bytes.Repeat([]byte("x"), size)
		for range 2 {
			output, err := fixture.EchoProcedure.Run(ctx, client, input, fencetx.WithIdempotencyKey(fmt.Sprint(virtualtest.GetName(t), size)))
			if !errors.Is(err, expected) || err == nil && !bytes.Equal(output, input) {
				t.Errorf("an input of %d bytes gives %d bytes and error %v, expected error %v", size, len(output), err, expected)
			}
		}
	}
}

// The key's record is locked by a first run, so the repeat's transaction outlives its body.
func testKeyedTxAfterBody(ctx context.Context, t *testing.T, client *fencetx.Client) {
	_, key, _ := fixture.NewKeys(t)
	type started struct {
		ctx context.Context
		tx  *fencetx.Tx
	}
	starts, unblock, results := make(chan started, 2), make(chan struct{}), make(chan error, 2)
	var runCount atomic.Int32
	id := fixture.StoreClosure(func(ctx context.Context, tx *fencetx.Tx) error {
		isFirst := runCount.Add(1) == 1
		starts <- started{ctx, tx}
		if isFirst {
			<-unblock
		}
		return nil
	})
	var repeat started
	for range 2 {
		go func() {
			_, err := fixture.ClosureProcedure.Run(ctx, client, id, fencetx.WithIdempotencyKey(virtualtest.GetName(t)), fencetx.WithMaxAttempts(1))
			results <- err
		}()
		repeat = fixture.ReceiveValue(ctx, t, starts)
	}
	fixture.ReceiveValue(ctx, t, repeat.ctx.Done())
	fixture.CheckError(t, repeat.tx.PutCounter(ctx, key, 1), fencetx.ErrInvalidArgument)
	close(unblock)
	fixture.RequireNoError(t, errors.Join(fixture.ReceiveValue(ctx, t, results), fixture.ReceiveValue(ctx, t, results)))
}

func testSkipAndRelease(ctx context.Context, t *testing.T, client *fencetx.Client) {
	_, key, _ := fixture.NewKeys(t)
	takeRecord := func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := tx.Insert(ctx, key, []byte("second"), fencetx.SkipLocked())
		return err
	}
	session, err := client.Begin(ctx)
	fixture.RequireNoError(t, err)
	fixture.RequireNoError(t, session.Put(ctx, key, []byte("first")))
	fixture.CheckError(t, fixture.RunRoot(ctx, client, takeRecord, fencetx.WithMaxAttempts(1)), fencetx.ErrSkipped)
	fixture.CheckError(t, client.RunTransaction(ctx, takeRecord, fencetx.WithMaxAttempts(1)), fencetx.ErrSkipped)
	fixture.CheckError(t, client.WaitForRelease(ctx, session.GetHandle()), fencetx.ErrInvalidArgument)
	fixture.RequireNoError(t, errors.Join(session.Abort(ctx), client.WaitForRelease(ctx, session.GetHandle())))
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, takeRecord, fencetx.WithMaxAttempts(1)))
	checkRecord(ctx, t, client, key, "second")
}

// The deletion is discarded with the other writes, so the insert has created no record.
func testRecordedErrorAfterDelete(ctx context.Context, t *testing.T, client *fencetx.Client) {
	_, id, _ := fixture.NewKeys(t)
	deleteID := func(ctx context.Context, tx *fencetx.Tx) error { return tx.Delete(ctx, id) }
	for _, deleteRecord := range []fixture.TxFunc{
		deleteID,
		func(ctx context.Context, tx *fencetx.Tx) error { return tx.RunChild(ctx, deleteID) },
		func(ctx context.Context, tx *fencetx.Tx) error { return fixture.CallAt(ctx, tx, id, deleteID) },
	} {
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Put(ctx, id, []byte("existing")) }))
		fixture.CheckError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			if err := deleteRecord(ctx, tx); err != nil {
				return err
			}
			insertion, err := tx.Insert(ctx, id, []byte("accepted"))
			if err != nil {
				return err
			}
			return insertion.RecordError([]byte("rejected"), fixture.ErrSoldOut)
		}), fixture.ErrSoldOut)
		checkRecord(ctx, t, client, id, "existing")
	}
}

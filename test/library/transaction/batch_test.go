package transaction_test

import (
	"context"
	"errors"
	"math"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestInvalidStepRunsBatch(t *testing.T) { virtualtest.Run(t, testInvalidStepRunsBatch) }

func testInvalidStepRunsBatch(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	client := cluster.Dial()
	counter, other, _ := fixture.NewKeys(t)
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, counter, 100) }))
	steps := map[string]func(*fencetx.Batch){
		"long value":    func(b *fencetx.Batch) { b.QueueInsert(other, make([]byte, fencetx.MaxValueBytes+1)) },
		"required read": func(b *fencetx.Batch) { b.QueueGet(other, fencetx.Required()) },
		"long sequence": func(b *fencetx.Batch) {
			b.QueueGet(other)
			for range 4 {
				b.ContinueSequence()
				b.QueueInsert(other, make([]byte, fencetx.MaxValueBytes))
			}
		},
	}
	for hostName, run := range listHosts(ctx, client, counter, other) {
		for name, queueStep := range steps {
			err := run(func(ctx context.Context, tx *fencetx.Tx) error {
				batch := tx.NewBatch()
				batch.QueueAdd(counter, -1, 0, 100)
				queueStep(batch)
				batch.Run(ctx)
				if err := batch.GetError(0); err != nil {
					return err
				}
				return errors.New("the Add has run")
			})
			if !errors.Is(err, fencetx.ErrInvalidArgument) {
				t.Errorf("%s, %s: %v, expected an invalid argument", hostName, name, err)
			}
		}
	}
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		batch := tx.NewBatch()
		batch.QueueGet(counter)
		batch.QueueAdd(counter, -1, 0, 100)
		batch.Run(ctx)
		fixture.CheckError(t, batch.GetError(0), fencetx.ErrInvalidArgument)
		fixture.CheckError(t, batch.GetError(1), fencetx.ErrInvalidArgument)
		return nil
	}, fencetx.WithSnapshot()))
}

func TestFallbackErrorDescribesOtherSteps(t *testing.T) {
	virtualtest.Run(t, testFallbackErrorDescribesOtherSteps)
}

func testFallbackErrorDescribesOtherSteps(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	key, _, _ := fixture.NewKeys(t)
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Put(ctx, key, []byte("taken")) }))
	for _, failure := range []error{fencetx.ErrNotFound, fencetx.ErrOutOfBounds, fencetx.ErrSkipped, fencetx.NewIDExpiredError("other")} {
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			batch := tx.NewBatch()
			batch.QueueGet(key)
			batch.ContinueSequence()
			batch.QueueInsert(key, []byte("new"))
			fixture.ClosureProcedure.QueueFallback(batch, new(fixture.StoreClosure(func(context.Context, *fencetx.Tx) error { return failure })))
			batch.Run(ctx)
			for index := range 2 {
				if err := batch.GetError(index); err == nil || errors.Is(err, failure) {
					t.Errorf("step %d has %v after the fallback returned %v, expected another error", index, err, failure)
				}
			}
			fixture.CheckError(t, batch.GetError(2), failure)
			return nil
		}))
	}
}

func TestCounterErrorDescribesOtherSteps(t *testing.T) {
	virtualtest.Run(t, testCounterErrorDescribesOtherSteps)
}

func testCounterErrorDescribesOtherSteps(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	counter, _, _ := fixture.NewKeys(t)
	other, text := fencetx.Key{Site: counter.Site, Name: "other"}, fencetx.Key{Site: counter.Site, Name: "text"}
	for name, queueFailure := range map[string]func(*fencetx.Batch){
		"not a counter": func(b *fencetx.Batch) {
			b.QueueInsert(text, []byte("bytes"))
			b.ContinueSequence()
			b.QueueAdd(text, 1, 0, 10)
		},
		"overflow": func(b *fencetx.Batch) {
			b.QueueAdd(other, math.MaxInt64, math.MinInt64, math.MaxInt64)
			b.ContinueSequence()
			b.QueueAdd(other, 2, math.MinInt64, math.MaxInt64)
		},
	} {
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			return errors.Join(tx.PutCounter(ctx, counter, 0), tx.PutCounter(ctx, other, -10))
		}))
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			batch := tx.NewBatch()
			batch.QueueAdd(counter, 1, 0, 10)
			batch.ContinueSequence()
			queueFailure(batch)
			batch.Run(ctx)
			for index, expected := range []string{"sequence_undone", "sequence_undone", ""} {
				err := batch.GetError(index)
				if err != nil && fencetx.GetRetryClass(err) != fencetx.RetryNever {
					return err
				}
				if failure, ok := errors.AsType[*fencetx.Error](err); !ok || failure.Code != fencetx.CodeInvalidArgument || failure.Reason != expected {
					t.Errorf("%s: step %d has the error %v, expected invalid_argument with the reason %q", name, index, err, expected)
				}
			}
			return nil
		}))
	}
}

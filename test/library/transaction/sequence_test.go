package transaction_test

import (
	"context"
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// sequenceFixture has a counter with the value 5 and a record with the value "first", at one shard.
type sequenceFixture struct {
	client          *fencetx.Client
	counter, record fencetx.Key
}

func newSequenceFixture(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) sequenceFixture {
	_, counter, _ := fixture.NewKeys(t)
	f := sequenceFixture{cluster.Dial(0), counter, fencetx.Key{Site: counter.Site, Name: counter.Name + "/record"}}
	fixture.RequireNoError(t, fixture.RunRoot(ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		return errors.Join(tx.PutCounter(ctx, f.counter, 5), tx.Put(ctx, f.record, []byte("first")))
	}))
	return f
}

func TestUndecodableFallbackCommits(t *testing.T) { virtualtest.Run(t, testUndecodableFallbackCommits) }

func testUndecodableFallbackCommits(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	f := newSequenceFixture(ctx, t, cluster)
	fixture.CheckError(t, fixture.RunRoot(ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		batch, mistyped := f.newBatch(tx, "second"), fencetx.NewProcedure[[]byte, int](fixture.EchoProcedure.GetName())
		mistyped.QueueFallback(batch, new([]byte("output")))
		batch.Run(ctx)
		_, _ = mistyped.GetOutput(batch, 2)
		return nil
	}), &fencetx.Error{Code: fencetx.CodeInternal})
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{f.counter: 5})
}

func TestSequences(t *testing.T) { virtualtest.Run(t, testSequences) }

func testSequences(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	for name, runCase := range map[string]func(context.Context, *testing.T, sequenceFixture){
		"results of single steps": testSequenceResults,
		"fallback":                testSequenceFallback,
		"conflict":                testSequenceConflict,
		"invalid steps":           testInvalidSequences,
	} {
		virtualtest.RunStep(t, name, func(t *testing.T) {
			runCase(ctx, t, newSequenceFixture(ctx, t, cluster))
		})
	}
}

// newBatch returns the sequence of a decrement of the counter and an insert of value.
func (f sequenceFixture) newBatch(tx *fencetx.Tx, value string, options ...fencetx.LockOption) *fencetx.Batch {
	batch := tx.NewBatch()
	batch.QueueAdd(f.counter, -1, 0, 5)
	batch.ContinueSequence()
	batch.QueueInsert(f.record, []byte(value), options...)
	return batch
}

func testSequenceResults(ctx context.Context, t *testing.T, f sequenceFixture) {
	fixture.RequireNoError(t, fixture.RunRoot(ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		batch := f.newBatch(tx, "second")
		batch.ContinueSequence()
		batch.QueueAdd(f.counter, -5, 0, 5)
		batch.ContinueSequence()
		batch.QueueGet(f.counter)
		batch.QueueGet(f.record)
		batch.Run(ctx)
		insertion, insertErr := batch.GetInsertion(1)
		fixture.CheckError(t, batch.GetError(2), fencetx.ErrOutOfBounds)
		count, countErr := batch.GetCounter(3)
		value, valueErr := batch.GetValue(4)
		if string(insertion.Existing) != "first" || count != 4 || string(value) != "first" {
			t.Errorf("the results are %q, %d and %q; expected first, 4 and first", insertion.Existing, count, value)
		}
		return errors.Join(batch.GetError(0), insertErr, countErr, valueErr)
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{f.counter: 4})
}

func testSequenceFallback(ctx context.Context, t *testing.T, f sequenceFixture) {
	for value, expected := range map[string]string{"first": "", "second": "output"} {
		fixture.RequireNoError(t, fixture.RunRoot(ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
			batch := f.newBatch(tx, value)
			fixture.EchoProcedure.QueueFallback(batch, new([]byte("output")))
			batch.Run(ctx)
			output, err := fixture.EchoProcedure.GetOutput(batch, 2)
			if string(output) != expected {
				t.Errorf("the fallback of an insert of %q gave %q; expected %q", value, output, expected)
			}
			return err
		}))
	}
	fixture.RequireNoError(t, fixture.RunRoot(ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		batch := f.newBatch(tx, "second")
		fixture.ClosureProcedure.QueueFallback(batch, new(fixture.StoreClosure(func(context.Context, *fencetx.Tx) error { return fixture.ErrSoldOut })))
		batch.Run(ctx)
		for index := range 3 {
			fixture.CheckError(t, batch.GetError(index), fixture.ErrSoldOut)
		}
		return nil
	}))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{f.counter: 3})
}

func testSequenceConflict(ctx context.Context, t *testing.T, f sequenceFixture) {
	session, err := f.client.Begin(ctx)
	fixture.RequireNoError(t, err)
	fixture.RequireNoError(t, session.Put(ctx, f.record, []byte("held")))
	fixture.RequireNoError(t, fixture.RunRoot(ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		batch := f.newBatch(tx, "second")
		batch.Run(ctx)
		fixture.CheckError(t, batch.GetError(0), fencetx.ErrConflict)
		fixture.CheckError(t, batch.GetError(1), fencetx.ErrConflict)
		batch = f.newBatch(tx, "second", fencetx.NoWait())
		batch.Run(ctx)
		fixture.CheckError(t, batch.GetError(1), fencetx.ErrConflict)
		return batch.GetError(0)
	}))
	fixture.RequireNoError(t, session.Abort(ctx))
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{f.counter: 4})
}

func testInvalidSequences(ctx context.Context, t *testing.T, f sequenceFixture) {
	newBody := func(queueSteps func(*fencetx.Batch)) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			batch := f.newBatch(tx, "second")
			queueSteps(batch)
			batch.Run(ctx)
			return batch.GetError(0)
		}
	}
	continueWithGet := func(batch *fencetx.Batch, key fencetx.Key) {
		batch.ContinueSequence()
		batch.QueueGet(key)
	}
	for _, queueSteps := range []func(*fencetx.Batch){
		func(batch *fencetx.Batch) { continueWithGet(batch, fencetx.Key{Site: "site-03", Name: "other"}) },
		func(batch *fencetx.Batch) {
			continueWithGet(batch, f.record)
			fixture.EchoProcedure.QueueFallback(batch, new([]byte))
		},
		func(batch *fencetx.Batch) {
			fixture.EchoProcedure.QueueFallback(batch, new([]byte))
			continueWithGet(batch, f.record)
		},
		func(batch *fencetx.Batch) {
			batch.ContinueSequence()
			fixture.EchoProcedure.Queue(batch, f.record, new([]byte))
		},
		func(batch *fencetx.Batch) {
			for range fencetx.MaxSequenceLength - 1 {
				continueWithGet(batch, f.record)
			}
		},
	} {
		fixture.CheckError(t, fixture.RunRoot(ctx, f.client, newBody(queueSteps)), fencetx.ErrInvalidArgument)
	}
	fixture.CheckError(t, f.client.RunTransaction(ctx, newBody(func(*fencetx.Batch) {})), fencetx.ErrInvalidArgument)
	fixture.CheckCounters(ctx, t, f.client, map[fencetx.Key]int64{f.counter: 5})
}

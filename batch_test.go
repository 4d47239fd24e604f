package fencetx_test

import (
	"context"
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

func TestInvalidStepRunsBatch(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{})
	client := cluster.Dial()
	counter, other, _ := newKeys(t)
	requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, counter, 100) }))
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
	requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		batch := tx.NewBatch()
		batch.QueueGet(counter)
		batch.QueueAdd(counter, -1, 0, 100)
		batch.Run(ctx)
		checkError(t, batch.GetError(0), fencetx.ErrInvalidArgument)
		checkError(t, batch.GetError(1), fencetx.ErrInvalidArgument)
		return nil
	}, fencetx.WithSnapshot()))
}

func TestFallbackErrorDescribesOtherSteps(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	key, _, _ := newKeys(t)
	requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Put(ctx, key, []byte("taken")) }))
	for _, failure := range []error{fencetx.ErrNotFound, fencetx.ErrOutOfBounds, fencetx.ErrSkipped, fencetx.NewIDExpiredError("other")} {
		requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			batch := tx.NewBatch()
			batch.QueueGet(key)
			batch.ContinueSequence()
			batch.QueueInsert(key, []byte("new"))
			closureProcedure.QueueFallback(batch, new(storeClosure(func(context.Context, *fencetx.Tx) error { return failure })))
			batch.Run(ctx)
			for index := range 2 {
				if err := batch.GetError(index); err == nil || errors.Is(err, failure) {
					t.Errorf("step %d has %v after the fallback returned %v, expected another error", index, err, failure)
				}
			}
			checkError(t, batch.GetError(2), failure)
			return nil
		}))
	}
}

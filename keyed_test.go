package fencetx_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

// checkFinalError runs fail under a key, and repeats the key with a procedure that would then commit.
func checkFinalError(t *testing.T, expected error, fail txFunc) {
	ctx, cluster := startCluster(t, fencetxtest.Options{})
	client := cluster.Dial()
	order, _, _ := newKeys(t)
	var isRepeat atomic.Bool
	id := storeClosure(func(ctx context.Context, tx *fencetx.Tx) error {
		if isRepeat.Load() {
			return tx.PutCounter(ctx, order, 1)
		}
		return fail(ctx, tx)
	})
	for range 2 {
		if _, err := closureProcedure.Run(ctx, client, id, fencetx.WithIdempotencyKey("key")); !errors.Is(err, expected) {
			t.Errorf("isRepeat=%t: the error is %v, expected %v", isRepeat.Load(), err, expected)
		}
		isRepeat.Store(true)
	}
	checkCounters(ctx, t, client, map[fencetx.Key]int64{order: absent})
}

func TestKeyForgetsErrorWithoutCode(t *testing.T) {
	failure := &fencetx.Error{Reason: "closed", Message: "the shop is closed"}
	checkFinalError(t, failure, func(context.Context, *fencetx.Tx) error { return failure })
}

func TestKeyForgetsPermanentAbort(t *testing.T) {
	checkFinalError(t, fencetx.ErrInvalidArgument, func(ctx context.Context, tx *fencetx.Tx) error {
		if err := tx.Add(ctx, fencetx.Key{Name: "absent"}, -1, 0, 1, fencetx.Required()); !errors.Is(err, fencetx.ErrNotFound) {
			return err
		}
		return nil
	})
}

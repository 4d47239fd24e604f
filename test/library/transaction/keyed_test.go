package transaction_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// checkFinalError runs fail under a key, and repeats the key with a procedure that would then commit.
func checkFinalError(t *testing.T, expected error, fail fixture.TxFunc) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	client := cluster.Dial()
	order, _, _ := fixture.NewKeys(t)
	var isRepeat atomic.Bool
	id := fixture.StoreClosure(func(ctx context.Context, tx *fencetx.Tx) error {
		if isRepeat.Load() {
			return tx.PutCounter(ctx, order, 1)
		}
		return fail(ctx, tx)
	})
	for range 2 {
		if _, err := fixture.ClosureProcedure.Run(ctx, client, id, fencetx.WithIdempotencyKey("key")); !errors.Is(err, expected) {
			t.Errorf("isRepeat=%t: the error is %v, expected %v", isRepeat.Load(), err, expected)
		}
		isRepeat.Store(true)
	}
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{order: fixture.Absent})
}

func TestKeyForgetsErrorWithoutCode(t *testing.T) { virtualtest.Run(t, testKeyForgetsErrorWithoutCode) }

func testKeyForgetsErrorWithoutCode(t *testing.T) {
	failure := &fencetx.Error{Reason: "closed", Message: "the shop is closed"}
	checkFinalError(t, failure, func(context.Context, *fencetx.Tx) error { return failure })
}

func TestKeyForgetsPermanentAbort(t *testing.T) { virtualtest.Run(t, testKeyForgetsPermanentAbort) }

func testKeyForgetsPermanentAbort(t *testing.T) {
	checkFinalError(t, fencetx.ErrInvalidArgument, func(ctx context.Context, tx *fencetx.Tx) error {
		if err := tx.Add(ctx, fencetx.Key{Name: "absent"}, -1, 0, 1, fencetx.Required()); !errors.Is(err, fencetx.ErrNotFound) {
			return err
		}
		return nil
	})
}

func TestKeyedRunReachesTheSizeLimits(t *testing.T) {
	virtualtest.Run(t, testKeyedRunReachesTheSizeLimits)
}

func testKeyedRunReachesTheSizeLimits(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client, paddedIncrement := cluster.Dial(), fencetx.NewProcedure[[]byte, int64]("increment")
	input := `{"Key": {"Name": "counter"}, "Delta": 1}`
	input += strings.Repeat(" ", fencetx.MaxPayloadBytes-len(input))
	const maxOutputBytes = 1<<20 - 40
	for range 2 {
		if sum, err := paddedIncrement.Run(ctx, client, []byte(input), fencetx.WithIdempotencyKey(strings.Repeat("k", 1024))); sum != 1 || err != nil {
			t.Errorf("the longest input returned %d with the error %v, expected 1", sum, err)
		}
		if output, err := fixture.EchoProcedure.Run(ctx, client, make([]byte, maxOutputBytes),
			fencetx.WithIdempotencyKey("longest")); len(output) != maxOutputBytes {
			t.Errorf("the longest output has %d bytes and the error %v", len(output), err)
		}
		_, err := fixture.EchoProcedure.Run(ctx, client, make([]byte, maxOutputBytes+1), fencetx.WithIdempotencyKey("oversized"))
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	}
}

package transaction_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// The next call at the same shard reuses the memory of the ended one, unless user code can still reach that.
func TestRetainedTxReachesLaterCall(t *testing.T) { virtualtest.Run(t, testRetainedTxReachesLaterCall) }

func testRetainedTxReachesLaterCall(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	for _, usesContext := range []bool{true, false} {
		virtualtest.RunStep(t, fmt.Sprintf("usesContext=%t", usesContext), func(t *testing.T) {
			key, _, _ := fixture.NewKeys(t)
			retained := make(chan func() (contextErr, putErr error), 1)
			// It accesses no record, because a call that waits for the store or for a lock is not recycled.
			first := func(ctx context.Context, tx *fencetx.Tx) error {
				if usesContext && ctx.Err() != nil {
					return ctx.Err()
				}
				select {
				case retained <- func() (error, error) { return ctx.Err(), tx.PutCounter(ctx, key, 100) }:
				default:
				}
				return nil
			}
			runCall := func(body fixture.TxFunc) {
				fixture.RequireNoError(t, fixture.RunRoot(ctx, cluster.GetClient(1), func(ctx context.Context, tx *fencetx.Tx) error {
					return fixture.CallAt(ctx, tx, key, body)
				}))
			}
			runCall(func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 1) })
			runCall(first)
			useRetained := fixture.ReceiveValue(ctx, t, retained)
			runCall(func(ctx context.Context, tx *fencetx.Tx) error {
				contextErr, putErr := useRetained()
				if contextErr == nil || putErr == nil {
					t.Errorf("an ended call's context has the error %v and its write %v, expected two errors", contextErr, putErr)
				}
				return tx.Add(ctx, key, 1, 0, 1000)
			})
			fixture.CheckCounters(ctx, t, cluster.GetClient(1), map[fencetx.Key]int64{key: 2})
		})
	}
}

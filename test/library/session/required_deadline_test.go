package session_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// The procedure fails exactly at the deadline of its context, as a socket does, and before its context has ended.
func TestErrorAtDeadlineHidesRequiredOperation(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
		client := cluster.Dial(0)
		_, key, _ := fixture.NewKeys(t)
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 0) }))
		failBeforeDeadline := func(margin time.Duration) fixture.TxFunc {
			return func(ctx context.Context, tx *fencetx.Tx) error {
				if err := tx.Add(ctx, key, 1, 0, 999, fencetx.Required()); err != nil {
					return err
				}
				deadline, _ := ctx.Deadline()
				time.Sleep(time.Until(deadline) - margin)
				return os.ErrDeadlineExceeded
			}
		}
		for name, test := range map[string]struct {
			callee   fixture.TxFunc
			expected error
		}{
			"at the deadline":     {failBeforeDeadline(0), fencetx.ErrInvalidArgument},
			"before the deadline": {failBeforeDeadline(callTimeout / 2), nil},
			"in a child": {func(ctx context.Context, tx *fencetx.Tx) error {
				return tx.RunChild(ctx, failBeforeDeadline(0))
			}, fencetx.ErrInvalidArgument},
		} {
			// The timeouts fall at different times between the engine's steps.
			for round := range 10 {
				timeout := fencetx.WithTimeout(callTimeout + time.Duration(round)*1100*time.Microsecond)
				err := fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
					_ = fixture.CallAt(ctx, tx, key, test.callee, timeout)
					return nil
				})
				if !errors.Is(err, test.expected) {
					t.Errorf("%s, round %d: the transaction returned %v, expected %v", name, round, err, test.expected)
				}
			}
		}
	})
}

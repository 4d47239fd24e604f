package transaction_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func newAlternative(at fencetx.Key, body fixture.TxFunc) fencetx.Call[int64] {
	return fencetx.Call[int64]{At: at, Input: fixture.StoreClosure(body)}
}

// raceThreeAlternatives lets the second succeed after the third has accessed its record. That one returns only afterwards.
func raceThreeAlternatives(ctx context.Context, tx *fencetx.Tx, keys [3]fencetx.Key, access func(context.Context, *fencetx.Tx, fencetx.Key) error) error {
	accessed, finished := make(chan struct{}), make(chan struct{})
	defer close(finished)
	index, _, err := fixture.ClosureProcedure.CallFirst(ctx, tx, []fencetx.Call[int64]{
		newAlternative(keys[0], func(ctx context.Context, tx *fencetx.Tx) error {
			return errors.Join(errDeclined, access(ctx, tx, keys[0]))
		}),
		newAlternative(keys[1], func(ctx context.Context, tx *fencetx.Tx) error {
			select {
			case <-accessed:
			case <-ctx.Done():
			}
			return access(ctx, tx, keys[1])
		}),
		newAlternative(keys[2], func(ctx context.Context, tx *fencetx.Tx) error {
			err := access(ctx, tx, keys[2])
			close(accessed)
			<-finished
			return err
		}),
	})
	if err == nil && index != 1 {
		return fmt.Errorf("the winner has index %d, expected 1", index)
	}
	return err
}

func TestCallFirst(t *testing.T) { virtualtest.Run(t, testCallFirst) }

func testCallFirst(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	for name, run := range map[string]func(fixture.TxFunc) error{
		"root":    func(body fixture.TxFunc) error { return fixture.RunRoot(ctx, client, body, fencetx.WithIdempotent()) },
		"session": func(body fixture.TxFunc) error { return client.RunTransaction(ctx, body) },
		"session child": func(body fixture.TxFunc) error {
			return client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.RunChild(ctx, body) })
		},
		"remote": func(body fixture.TxFunc) error {
			return fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
				return fixture.CallAt(ctx, tx, fencetx.Key{Site: "site-03", Name: "caller"}, body)
			}, fencetx.WithIdempotent())
		},
	} {
		virtualtest.RunStep(t, name+" keeps one success", func(t *testing.T) {
			failed, winner, loser := fixture.NewKeys(t)
			fixture.RequireNoError(t, run(func(ctx context.Context, tx *fencetx.Tx) error {
				return raceThreeAlternatives(ctx, tx, [...]fencetx.Key{failed, winner, loser},
					func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) error {
						return tx.PutCounter(ctx, key, 1)
					})
			}))
			fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{failed: fixture.Absent, winner: 1, loser: fixture.Absent})
		})
		virtualtest.RunStep(t, name+" continues after an error", func(t *testing.T) {
			first, second, third := fixture.NewKeys(t)
			fixture.RequireNoError(t, run(func(ctx context.Context, tx *fencetx.Tx) error {
				return errors.Join(checkCallFirstErrors(ctx, tx, first, second), tx.PutCounter(ctx, third, 1))
			}))
			fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: fixture.Absent, second: fixture.Absent, third: 1})
		})
	}
	virtualtest.RunStep(t, "snapshot", func(t *testing.T) {
		first, second, third := fixture.NewKeys(t)
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			return raceThreeAlternatives(ctx, tx, [...]fencetx.Key{first, second, third}, func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) error {
				_, err := tx.GetCounter(ctx, key)
				return matchError(err, fencetx.ErrNotFound)
			})
		}, fencetx.WithSnapshot()))
	})
}

// matchError wraps an unexpected err, so that its transaction is retried if err is retryable.
func matchError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return errors.Join(err, fmt.Errorf("expected the error %q", expected.Error()))
}

func checkCallFirstErrors(ctx context.Context, tx *fencetx.Tx, first, second fencetx.Key) error {
	newFailure := func(at fencetx.Key, err error) fencetx.Call[int64] {
		return newAlternative(at, func(context.Context, *fencetx.Tx) error { return err })
	}
	write := newAlternative(first, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, first, 1) })
	for _, next := range []struct {
		calls    []fencetx.Call[int64]
		expected error
	}{
		{nil, fencetx.ErrInvalidArgument},
		{make([]fencetx.Call[int64], 4097), fencetx.ErrInvalidArgument},
		{[]fencetx.Call[int64]{write, {At: fencetx.Key{Site: "unknown", Name: "x"}}}, fencetx.ErrInvalidArgument},
		{[]fencetx.Call[int64]{newFailure(second, errDeclined), newFailure(fencetx.Key{}, fencetx.ErrNotFound)}, errDeclined},
		{[]fencetx.Call[int64]{newFailure(first, errDeclined), newFailure(second, fencetx.ErrConflict)}, fencetx.ErrConflict},
	} {
		index, _, err := fixture.ClosureProcedure.CallFirst(ctx, tx, next.calls)
		if index != -1 {
			return fmt.Errorf("index is %d with the error %w, expected -1", index, err)
		}
		if err := matchError(err, next.expected); err != nil {
			return err
		}
	}
	_, _, err := mistypedIncrement.CallFirst(ctx, tx, []fencetx.Call[fixture.Increment]{
		{At: first, Input: fixture.Increment{Key: first, Delta: 1}}, {At: second, Input: fixture.Increment{Key: second, Delta: 1}}})
	return matchError(err, fencetx.ErrInternal)
}

func TestAlternativeCallsInternalProcedure(t *testing.T) {
	virtualtest.Run(t, testAlternativeCallsInternalProcedure)
}

func testAlternativeCallsInternalProcedure(t *testing.T) {
	registry := fencetx.NewRegistry()
	fixture.EchoProcedure.Register(registry, func(_ context.Context, _ *fencetx.Tx, input []byte) ([]byte, error) { return input, nil })
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
	fixture.CheckError(t, cluster.Dial().RunTransaction(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		_, _, err := fixture.EchoProcedure.CallFirst(ctx, tx, []fencetx.Call[[]byte]{{}})
		return err
	}), fencetx.ErrPermissionDenied)
}

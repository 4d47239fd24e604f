package transaction_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// listHosts returns the ways to run body as part of a transaction that then commits.
func listHosts(ctx context.Context, client *fencetx.Client, first, second fencetx.Key) map[string]func(fixture.TxFunc) error {
	runAt := func(at fencetx.Key) func(fixture.TxFunc) error {
		return func(body fixture.TxFunc) error {
			return fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return fixture.CallAt(ctx, tx, at, body) })
		}
	}
	return map[string]func(fixture.TxFunc) error{
		"root":         func(body fixture.TxFunc) error { return fixture.RunRoot(ctx, client, body) },
		"first shard":  runAt(first),
		"second shard": runAt(second),
		"session":      func(body fixture.TxFunc) error { return client.RunTransaction(ctx, body) },
	}
}

func TestRequiredErrorAllowsCommit(t *testing.T) { virtualtest.Run(t, testRequiredErrorAllowsCommit) }

func testRequiredErrorAllowsCommit(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	locked, other, order := fixture.NewKeys(t)
	text := fencetx.Key{Site: locked.Site, Name: "text"}
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Put(ctx, text, []byte("text")) }))
	holder, err := client.Begin(ctx)
	fixture.RequireNoError(t, err)
	fixture.RequireNoError(t, holder.PutCounter(ctx, locked, 5))

	operations := map[string]func(context.Context, *fencetx.Tx, fencetx.Key) error{
		"Add": func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) error {
			return tx.Add(ctx, key, -1, 0, math.MaxInt64, fencetx.Required())
		},
		"QueueAdd": func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) error {
			batch := tx.NewBatch()
			batch.QueueAdd(key, -1, 0, math.MaxInt64, fencetx.Required())
			batch.Run(ctx)
			return batch.GetError(0)
		},
	}
	failures := map[string]struct {
		key     fencetx.Key
		timeout time.Duration
	}{"timeout": {locked, 20 * time.Millisecond}, "ended context": {locked, 0}, "wrong kind": {text, time.Minute}, "invalid key": {fencetx.Key{}, time.Minute}}
	for hostName, run := range listHosts(ctx, client, locked, other) {
		for operationName, operation := range operations {
			for failureName, failure := range failures {
				err := run(func(ctx context.Context, tx *fencetx.Tx) error {
					limited, cancel := context.WithTimeout(ctx, failure.timeout)
					defer cancel()
					if operation(limited, tx, failure.key) == nil {
						return errors.New("the required operation succeeded")
					}
					return tx.PutCounter(ctx, order, 1)
				})
				if !errors.Is(err, fencetx.ErrInvalidArgument) {
					t.Errorf("%s, %s, %s: the transaction ended with %v, expected an invalid argument", hostName, operationName, failureName, err)
				}
			}
		}
	}
	fixture.RequireNoError(t, holder.Abort(ctx))
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{order: fixture.Absent})
}

func TestRequiredErrorOfResumedSession(t *testing.T) {
	virtualtest.Run(t, testRequiredErrorOfResumedSession)
}

func testRequiredErrorOfResumedSession(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	for failingIndex := range 2 {
		owner, err := cluster.Dial().Begin(ctx)
		fixture.RequireNoError(t, err)
		resumed, err := cluster.Dial().Resume(owner.GetHandle())
		fixture.RequireNoError(t, err)
		holders := []*fencetx.Session{owner, resumed}
		fixture.CheckError(t, holders[failingIndex].Add(ctx, fencetx.Key{}, -1, 0, 1, fencetx.Required()), fencetx.ErrInvalidArgument)
		_, err = holders[1-failingIndex].Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrAborted)
	}
}

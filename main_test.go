package fencetx_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// getTestTimeout returns the timeout that makes a test fail instead of hang.
func getTestTimeout() time.Duration { return testmode.SelectValue(time.Minute, 3*time.Minute) }

type txFunc = func(ctx context.Context, tx *fencetx.Tx) error

// The nodes run in the test process, so closureProcedure can run a closure that a test has stored.
var (
	closureProcedure = fencetx.NewProcedure[int64, struct{}]("closure")
	closures         sync.Map
	lastClosureID    atomic.Int64
)

func storeClosure(body txFunc) int64 {
	id := lastClosureID.Add(1)
	closures.Store(id, body)
	return id
}

type increment struct {
	Key   fencetx.Key
	Delta int64
}

// incrementProcedure adds Delta to a counter, which it creates if necessary, and returns the sum.
var incrementProcedure = fencetx.NewProcedure[increment, int64]("increment")

var echoProcedure = fencetx.NewProcedure[[]byte, []byte]("echo")

func newApplication() fencetx.Application {
	registry := fencetx.NewRegistry()
	closureProcedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, id int64) (struct{}, error) {
		body, _ := closures.Load(id)
		return struct{}{}, body.(txFunc)(ctx, tx)
	})
	incrementProcedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input increment) (int64, error) {
		value, err := tx.GetCounter(ctx, input.Key, fencetx.ForUpdate())
		if err != nil && !errors.Is(err, fencetx.ErrNotFound) {
			return 0, err
		}
		return value + input.Delta, tx.PutCounter(ctx, input.Key, value+input.Delta)
	})
	echoProcedure.RegisterPublic(registry, func(_ context.Context, _ *fencetx.Tx, input []byte) ([]byte, error) { return input, nil })
	wordIndex.Register(registry, "text/", extractWords)
	registry.RegisterRetention(orderRule)
	registry.RegisterRetention(visitRule)
	registry.RegisterRetention(blobRule)
	return fencetx.Application{Registry: registry}
}

// startCluster starts three sites and returns a context that ends with the test.
func startCluster(t *testing.T, options fencetxtest.Options) (context.Context, *fencetxtest.Cluster) {
	t.Helper()
	cluster := fencetxtest.Start(t, newApplication(), options)
	ctx, cancel := context.WithTimeout(t.Context(), getTestTimeout())
	t.Cleanup(cancel)
	return ctx, cluster
}

// runRoot runs body as the root procedure of a one-shot transaction.
func runRoot(ctx context.Context, client *fencetx.Client, body txFunc, options ...fencetx.RunOption) error {
	_, err := closureProcedure.Run(ctx, client, storeClosure(body), options...)
	return err
}

// callAt runs body as a procedure at the shard that owns at.
func callAt(ctx context.Context, tx *fencetx.Tx, at fencetx.Key, body txFunc, options ...fencetx.CallOption) error {
	_, err := closureProcedure.Call(ctx, tx, at, storeClosure(body), options...)
	return err
}

// newKeys returns one key at each of the three sites. Its name is the test's.
func newKeys(t *testing.T) (first, second, third fencetx.Key) {
	return fencetx.Key{Site: "site-01", Name: virtualtest.GetName(t)}, fencetx.Key{Site: "site-02", Name: virtualtest.GetName(t)}, fencetx.Key{Site: "site-03", Name: virtualtest.GetName(t)}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("error is %#v, expected %q", err, expected)
	}
}

// absent is the value that checkCounters expects of a key without a record.
const absent = -1

// checkCounters compares the counters with expected, in a snapshot and then under locks.
func checkCounters(ctx context.Context, t *testing.T, client *fencetx.Client, expected map[fencetx.Key]int64) {
	t.Helper()
	for _, option := range []fencetx.RunOption{fencetx.WithSnapshot(), fencetx.WithIdempotent()} {
		var mutex sync.Mutex
		actual := map[fencetx.Key]int64{}
		requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			for key := range expected {
				value, err := tx.GetCounter(ctx, key)
				if errors.Is(err, fencetx.ErrNotFound) {
					value = absent
				} else if err != nil {
					return err
				}
				mutex.Lock()
				actual[key] = value
				mutex.Unlock()
			}
			return nil
		}, option))
		mutex.Lock()
		for key, value := range expected {
			if actual[key] != value {
				t.Errorf("counter %s is %d, expected %d", key, actual[key], value)
			}
		}
		mutex.Unlock()
	}
}

// receiveValue returns the next value of channel, or fails the test when ctx ends.
func receiveValue[T any](ctx context.Context, t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-ctx.Done():
		t.Fatalf("no value on the channel: %v", ctx.Err())
	}
	return value
}

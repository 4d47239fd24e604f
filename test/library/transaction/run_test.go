package transaction_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestRun(t *testing.T) { virtualtest.Run(t, testRun) }

func testRun(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: time.Second, StableLeaders: true})
	for name, test := range map[string]func(context.Context, *testing.T, *fencetxtest.Cluster){
		"pipelining":          testPipelining,
		"deadlock":            testDeadlock,
		"snapshot":            testSnapshot,
		"cancellation":        testCancellation,
		"transaction timeout": testTransactionTimeout,
		"long-running call":   testLongRunningCall,
		"root panic":          testRootPanic,
		"idempotency key":     testIdempotencyKey,
		"concurrent repeats":  testConcurrentRepeats,
	} {
		virtualtest.RunStep(t, name, func(t *testing.T) { test(ctx, t, cluster) })
	}
}

func testPipelining(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	client := cluster.Dial(0)
	var runs sync.WaitGroup
	for index := range 500 {
		runs.Go(func() {
			input := fmt.Append(nil, index)
			if index%200 == 0 {
				input = bytes.Repeat([]byte{byte(index)}, fencetx.MaxPayloadBytes)
			}
			if output, err := fixture.EchoProcedure.Run(ctx, client, input); err != nil || !bytes.Equal(output, input) {
				t.Errorf("request %d returned %.20q, %v", index, output, err)
			}
		})
	}
	runs.Wait()
}

func testDeadlock(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	const runCount = 12
	first, second, third := fixture.NewKeys(t)
	keys := []fencetx.Key{first, second, third, first, second}
	client := cluster.Dial(0)
	clients := []*fencetx.Client{client, cluster.GetClient(1), cluster.GetClient(2)}
	var runs sync.WaitGroup
	for index := range runCount {
		runs.Go(func() {
			// Each transaction locks all keys, starting at a different one.
			if err := fixture.RunRoot(ctx, clients[index%3], func(ctx context.Context, tx *fencetx.Tx) error {
				for _, key := range keys[index%3:][:3] {
					if _, err := fixture.IncrementProcedure.Call(ctx, tx, key, fixture.Increment{Key: key, Delta: 1}); err != nil {
						return err
					}
				}
				return nil
			}); err != nil {
				t.Error(err)
			}
		})
	}
	runs.Wait()
	// This commit follows all others, so the client's snapshots include them.
	_, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: first, Delta: 0})
	fixture.RequireNoError(t, err)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: runCount, second: runCount, third: runCount})
}

func testSnapshot(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := fixture.NewKeys(t)
	var commit, snapshot fencetx.RunInfo
	_, err := fixture.IncrementProcedure.Run(ctx, cluster.GetClient(0), fixture.Increment{Key: key, Delta: 7}, fencetx.WithInfo(&commit))
	fixture.RequireNoError(t, err)
	writer, err := cluster.GetClient(0).Begin(ctx)
	fixture.RequireNoError(t, err)
	fixture.RequireNoError(t, writer.PutCounter(ctx, key, 8))
	fixture.RequireNoError(t, fixture.RunRoot(ctx, cluster.Dial(2), func(ctx context.Context, tx *fencetx.Tx) error {
		value, err := tx.GetCounter(ctx, key)
		if err == nil && value != 7 {
			t.Errorf("the snapshot has %d, expected the committed value 7", value)
		}
		fixture.CheckError(t, tx.PutCounter(ctx, key, 9), fencetx.ErrInvalidArgument)
		return err
	}, fencetx.WithMinTimestamp(commit.Timestamp), fencetx.WithInfo(&snapshot)))
	if commit.Timestamp == 0 || snapshot.Timestamp < commit.Timestamp {
		t.Errorf("snapshot timestamp is %d, commit timestamp is %d", snapshot.Timestamp, commit.Timestamp)
	}
	fixture.RequireNoError(t, writer.Abort(ctx))
}

func testCancellation(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, _, key := fixture.NewKeys(t)
	for _, client := range []*fencetx.Client{cluster.Dial(0), cluster.GetClient(0)} {
		body, started, causes := newBlockedBody(key)
		runContext, cancel := context.WithCancel(ctx)
		go func() {
			<-started
			cancel()
		}()
		err := fixture.RunRoot(runContext, client, func(ctx context.Context, tx *fencetx.Tx) error { return fixture.CallAt(ctx, tx, key, body) })
		fixture.CheckError(t, err, context.Canceled)
		if _, ok := errors.AsType[*fencetx.Error](fixture.ReceiveValue(ctx, t, causes)); !ok {
			t.Error("the cause of the called procedure's context is not an *Error")
		}
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: fixture.Absent})
	}
}

func testTransactionTimeout(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := fixture.NewKeys(t)
	client := cluster.GetClient(0)
	body, started, causes := newBlockedBody(key)
	repeatUntilStarted(t, started, func() {
		err := fixture.RunRoot(ctx, client, body, fencetx.WithTransactionTimeout(200*time.Millisecond), fencetx.WithMaxAttempts(1))
		fixture.CheckError(t, err, fencetx.ErrExpired)
	})
	fixture.CheckError(t, fixture.ReceiveValue(ctx, t, causes), fencetx.ErrExpired)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: fixture.Absent})
}

func testLongRunningCall(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, second, third := fixture.NewKeys(t)
	client := cluster.GetClient(0)
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		return fixture.CallAt(ctx, tx, second, func(ctx context.Context, tx *fencetx.Tx) error {
			if err := tx.PutCounter(ctx, third, 1); err != nil {
				return err
			}
			time.Sleep(1500 * time.Millisecond)
			return tx.PutCounter(ctx, second, 1)
		}, fencetx.WithLongRunning())
	}, fencetx.WithMaxAttempts(3)))
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{second: 1, third: 1})
}

func testRootPanic(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	key, _, _ := fixture.NewKeys(t)
	client := cluster.GetClient(0)
	fixture.CheckError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		panic(fmt.Sprint("expected panic ", tx.PutCounter(ctx, key, 1)))
	}), fencetx.ErrInternal)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: fixture.Absent})
}

func testIdempotencyKey(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := fixture.NewKeys(t)
	client := cluster.Dial(0)
	checkIncrement := func(client *fencetx.Client, expected int64) {
		t.Helper()
		if output, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: key, Delta: 1}, fencetx.WithIdempotencyKey("a")); err != nil ||
			output != expected {
			t.Errorf("output is %d, %v; expected %d", output, err, expected)
		}
	}
	checkIncrement(client, 1)
	checkIncrement(cluster.GetClient(1), 1)
	_, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: key, Delta: 2}, fencetx.WithIdempotencyKey("a"))
	fixture.CheckError(t, err, fencetx.ErrIdempotencyKeyReused)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 1, {Name: "a"}: fixture.Absent})
	fixture.RequireNoError(t, client.DeleteIdempotencyKey(ctx, "a"))
	_, err = fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: key, Delta: 1}, fencetx.WithIdempotencyKey("a"))
	fixture.CheckError(t, err, fencetx.ErrIDExpired)
}

func TestPruneDeletesOnlyKeysBeforeCutoff(t *testing.T) {
	virtualtest.Run(t, testPruneDeletesOnlyKeysBeforeCutoff)
}

func testPruneDeletesOnlyKeysBeforeCutoff(t *testing.T) {
	const oldKeyCount = 3300 // more than one transaction for each shard
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	runWithKey := func(key string, counterName string) error {
		_, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: fencetx.Key{Name: counterName}, Delta: 1}, fencetx.WithIdempotencyKey(key))
		return err
	}
	var runs errgroup.Group
	runs.SetLimit(100)
	for index := range oldKeyCount {
		runs.Go(func() error { return runWithKey(fmt.Sprint("old-", index), fmt.Sprint(index)) })
	}
	fixture.RequireNoError(t, runs.Wait())
	// Records have whole milliseconds.
	time.Sleep(2 * time.Millisecond)
	cutoff := time.Now()
	fixture.RequireNoError(t, runWithKey("new", "new"))
	for _, expected := range []int64{oldKeyCount, 0} {
		if deletedCount, err := client.PruneIdempotencyKeys(ctx, cutoff); err != nil || deletedCount != expected {
			t.Errorf("deleted %d keys, with error %v; expected %d", deletedCount, err, expected)
		}
	}
	fixture.CheckError(t, runWithKey("old-7", "7"), fencetx.ErrIDExpired)
	fixture.RequireNoError(t, runWithKey("new", "new"))
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{{Name: "7"}: 1, {Name: "8"}: 1, {Name: "new"}: 1})
}

func testConcurrentRepeats(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := fixture.NewKeys(t)
	var runs sync.WaitGroup
	for index := range 9 {
		client := cluster.GetClient(index % 3)
		runs.Go(func() {
			if output, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: key, Delta: 1},
				fencetx.WithIdempotencyKey("c")); err != nil || output != 1 {
				t.Errorf("output is %d, %v; expected 1", output, err)
			}
		})
	}
	runs.Wait()
	fixture.CheckCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{key: 1})
}

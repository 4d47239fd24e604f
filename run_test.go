package fencetx_test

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
)

func TestRun(t *testing.T) { virtualtest.Run(t, testRun) }

func testRun(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{Deadline: time.Second, StableLeaders: true})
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
			if output, err := echoProcedure.Run(ctx, client, input); err != nil || !bytes.Equal(output, input) {
				t.Errorf("request %d returned %.20q, %v", index, output, err)
			}
		})
	}
	runs.Wait()
}

func testDeadlock(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	const runCount = 12
	first, second, third := newKeys(t)
	keys := []fencetx.Key{first, second, third, first, second}
	client := cluster.Dial(0)
	clients := []*fencetx.Client{client, cluster.GetClient(1), cluster.GetClient(2)}
	var runs sync.WaitGroup
	for index := range runCount {
		runs.Go(func() {
			// Each transaction locks all keys, starting at a different one.
			if err := runRoot(ctx, clients[index%3], func(ctx context.Context, tx *fencetx.Tx) error {
				for _, key := range keys[index%3:][:3] {
					if _, err := incrementProcedure.Call(ctx, tx, key, increment{key, 1}); err != nil {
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
	_, err := incrementProcedure.Run(ctx, client, increment{first, 0})
	requireNoError(t, err)
	checkCounters(ctx, t, client, map[fencetx.Key]int64{first: runCount, second: runCount, third: runCount})
}

func testSnapshot(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := newKeys(t)
	var commit, snapshot fencetx.RunInfo
	_, err := incrementProcedure.Run(ctx, cluster.GetClient(0), increment{key, 7}, fencetx.WithInfo(&commit))
	requireNoError(t, err)
	writer, err := cluster.GetClient(0).Begin(ctx)
	requireNoError(t, err)
	requireNoError(t, writer.PutCounter(ctx, key, 8))
	requireNoError(t, runRoot(ctx, cluster.Dial(2), func(ctx context.Context, tx *fencetx.Tx) error {
		value, err := tx.GetCounter(ctx, key)
		if err == nil && value != 7 {
			t.Errorf("the snapshot has %d, expected the committed value 7", value)
		}
		checkError(t, tx.PutCounter(ctx, key, 9), fencetx.ErrInvalidArgument)
		return err
	}, fencetx.WithMinTimestamp(commit.Timestamp), fencetx.WithInfo(&snapshot)))
	if commit.Timestamp == 0 || snapshot.Timestamp < commit.Timestamp {
		t.Errorf("snapshot timestamp is %d, commit timestamp is %d", snapshot.Timestamp, commit.Timestamp)
	}
	requireNoError(t, writer.Abort(ctx))
}

func testCancellation(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, _, key := newKeys(t)
	for _, client := range []*fencetx.Client{cluster.Dial(0), cluster.GetClient(0)} {
		body, started, causes := newBlockedBody(key)
		runContext, cancel := context.WithCancel(ctx)
		go func() {
			<-started
			cancel()
		}()
		err := runRoot(runContext, client, func(ctx context.Context, tx *fencetx.Tx) error { return callAt(ctx, tx, key, body) })
		checkError(t, err, context.Canceled)
		if _, ok := errors.AsType[*fencetx.Error](receiveValue(ctx, t, causes)); !ok {
			t.Error("the cause of the called procedure's context is not an *Error")
		}
		checkCounters(ctx, t, client, map[fencetx.Key]int64{key: absent})
	}
}

func testTransactionTimeout(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := newKeys(t)
	client := cluster.GetClient(0)
	body, started, causes := newBlockedBody(key)
	repeatUntilStarted(t, started, func() {
		err := runRoot(ctx, client, body, fencetx.WithTransactionTimeout(200*time.Millisecond), fencetx.WithMaxAttempts(1))
		checkError(t, err, fencetx.ErrExpired)
	})
	checkError(t, receiveValue(ctx, t, causes), fencetx.ErrExpired)
	checkCounters(ctx, t, client, map[fencetx.Key]int64{key: absent})
}

func testLongRunningCall(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, second, third := newKeys(t)
	client := cluster.GetClient(0)
	requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		return callAt(ctx, tx, second, func(ctx context.Context, tx *fencetx.Tx) error {
			if err := tx.PutCounter(ctx, third, 1); err != nil {
				return err
			}
			time.Sleep(1500 * time.Millisecond)
			return tx.PutCounter(ctx, second, 1)
		}, fencetx.WithLongRunning())
	}, fencetx.WithMaxAttempts(3)))
	checkCounters(ctx, t, client, map[fencetx.Key]int64{second: 1, third: 1})
}

func testRootPanic(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	key, _, _ := newKeys(t)
	client := cluster.GetClient(0)
	checkError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		panic(fmt.Sprint("expected panic ", tx.PutCounter(ctx, key, 1)))
	}), fencetx.ErrInternal)
	checkCounters(ctx, t, client, map[fencetx.Key]int64{key: absent})
}

func testIdempotencyKey(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := newKeys(t)
	client := cluster.Dial(0)
	checkIncrement := func(client *fencetx.Client, expected int64) {
		t.Helper()
		if output, err := incrementProcedure.Run(ctx, client, increment{key, 1}, fencetx.WithIdempotencyKey("a")); err != nil || output != expected {
			t.Errorf("output is %d, %v; expected %d", output, err, expected)
		}
	}
	checkIncrement(client, 1)
	checkIncrement(cluster.GetClient(1), 1)
	_, err := incrementProcedure.Run(ctx, client, increment{key, 2}, fencetx.WithIdempotencyKey("a"))
	checkError(t, err, fencetx.ErrIdempotencyKeyReused)
	checkCounters(ctx, t, client, map[fencetx.Key]int64{key: 1, {Name: "a"}: absent})
	requireNoError(t, client.DeleteIdempotencyKey(ctx, "a"))
	_, err = incrementProcedure.Run(ctx, client, increment{key, 1}, fencetx.WithIdempotencyKey("a"))
	checkError(t, err, fencetx.ErrIDExpired)
}

func TestPruneDeletesOnlyKeysBeforeCutoff(t *testing.T) {
	virtualtest.Run(t, testPruneDeletesOnlyKeysBeforeCutoff)
}

func testPruneDeletesOnlyKeysBeforeCutoff(t *testing.T) {
	const oldKeyCount = 3300 // more than one transaction for each shard
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	runWithKey := func(key string, counterName string) error {
		_, err := incrementProcedure.Run(ctx, client, increment{fencetx.Key{Name: counterName}, 1}, fencetx.WithIdempotencyKey(key))
		return err
	}
	var runs errgroup.Group
	runs.SetLimit(100)
	for index := range oldKeyCount {
		runs.Go(func() error { return runWithKey(fmt.Sprint("old-", index), fmt.Sprint(index)) })
	}
	requireNoError(t, runs.Wait())
	// Records have whole milliseconds.
	time.Sleep(2 * time.Millisecond)
	cutoff := time.Now()
	requireNoError(t, runWithKey("new", "new"))
	for _, expected := range []int64{oldKeyCount, 0} {
		if deletedCount, err := client.PruneIdempotencyKeys(ctx, cutoff); err != nil || deletedCount != expected {
			t.Errorf("deleted %d keys, with error %v; expected %d", deletedCount, err, expected)
		}
	}
	checkError(t, runWithKey("old-7", "7"), fencetx.ErrIDExpired)
	requireNoError(t, runWithKey("new", "new"))
	checkCounters(ctx, t, client, map[fencetx.Key]int64{{Name: "7"}: 1, {Name: "8"}: 1, {Name: "new"}: 1})
}

func testConcurrentRepeats(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := newKeys(t)
	var runs sync.WaitGroup
	for index := range 9 {
		client := cluster.GetClient(index % 3)
		runs.Go(func() {
			if output, err := incrementProcedure.Run(ctx, client, increment{key, 1}, fencetx.WithIdempotencyKey("c")); err != nil || output != 1 {
				t.Errorf("output is %d, %v; expected 1", output, err)
			}
		})
	}
	runs.Wait()
	checkCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{key: 1})
}

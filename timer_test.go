package fencetx_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// timerCount is enough to give each of three shards a timer.
const timerCount = 30

// scheduleIncrements creates timerCount timers that each add 1 to key, and returns the last.
func scheduleIncrements(ctx context.Context, t *testing.T, client *fencetx.Client, key fencetx.Key, dueAt time.Time) fencetx.Timer {
	t.Helper()
	newTimer := func(index int) fencetx.Timer { return fencetx.Timer{Name: fmt.Sprint(key, index), DueAt: dueAt} }
	closureID := storeClosure(func(ctx context.Context, tx *fencetx.Tx) error { return tx.Add(ctx, key, 1, 0, 1000) })
	requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		err := tx.PutCounter(ctx, key, 0)
		for index := 0; index < timerCount && err == nil; index++ {
			err = closureProcedure.Schedule(ctx, tx, newTimer(index), closureID)
		}
		return err
	}, fencetx.WithIdempotencyKey(key.String())))
	return newTimer(timerCount - 1)
}

func waitForCounter(ctx context.Context, t *testing.T, client *fencetx.Client, key fencetx.Key, minimum int64) {
	t.Helper()
	var value atomic.Int64
	for ; value.Load() < minimum; time.Sleep(20 * time.Millisecond) {
		requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			counter, err := tx.GetCounter(ctx, key)
			value.Store(counter)
			return err
		}, fencetx.WithSnapshot()))
	}
}

func TestTimersFireOnceAfterRestarts(t *testing.T) {
	virtualtest.Run(t, testTimersFireOnceAfterRestarts)
}

func testTimersFireOnceAfterRestarts(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{FixedPlacement: true})
	first, later, aborted := newKeys(t)
	cancelled := scheduleIncrements(ctx, t, cluster.GetClient(0), first, time.Now().Add(time.Hour))
	scheduleIncrements(ctx, t, cluster.GetClient(0), later, time.Now().Add(3*time.Hour))
	requireNoError(t, runRoot(ctx, cluster.GetClient(1), func(ctx context.Context, tx *fencetx.Tx) error {
		_ = tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			timer := fencetx.Timer{Name: "aborted", DueAt: time.Now()}
			return errors.Join(incrementProcedure.Schedule(ctx, tx, timer, increment{aborted, 1}), errors.New("the child fails"))
		})
		return tx.CancelTimer(ctx, cancelled)
	}, fencetx.WithIdempotent()))
	for index := range cluster.GetNodeCount() {
		cluster.StopNode(index)
	}
	for index := range cluster.GetNodeCount() {
		cluster.RestartNode(index)
	}
	cluster.WaitReady()
	cluster.StopNode(2)
	for _, key := range []fencetx.Key{first, later} {
		cluster.StepClock(0, 2*time.Hour, 0)
		cluster.StepClock(1, 2*time.Hour, 0)
		waitForCounter(ctx, t, cluster.GetClient(0), key, timerCount-1)
	}
	waitForCounter(ctx, t, cluster.GetClient(0), later, timerCount)
	checkCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{first: timerCount - 1, later: timerCount, aborted: absent})
}

func TestBackupHasTimers(t *testing.T) { virtualtest.Run(t, testBackupHasTimers) }

func testBackupHasTimers(t *testing.T) {
	_, source := startCluster(t, fencetxtest.Options{StableLeaders: true})
	ctx, target := startCluster(t, fencetxtest.Options{StableLeaders: true})
	key, _, _ := newKeys(t)
	scheduleIncrements(ctx, t, source.GetClient(0), key, time.Now().Add(time.Hour))
	for index := range target.GetNodeCount() {
		target.StepClock(index, 2*time.Hour, 0)
	}
	requireNoError(t, restoreBackup(ctx, target.GetClient(0), writeBackup(ctx, t, source.GetClient(0)), nil))
	waitForCounter(ctx, t, target.GetClient(0), key, timerCount)
}

func TestClusterTimeFollowsOneClock(t *testing.T) { virtualtest.Run(t, testClusterTimeFollowsOneClock) }

func testClusterTimeFollowsOneClock(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{LogLevel: slog.LevelError, FixedPlacement: true})
	checkClusterTime := func(node int) {
		requireNoError(t, runRoot(ctx, cluster.GetClient(node), func(ctx context.Context, tx *fencetx.Tx) error {
			now, err := tx.GetClusterTime(ctx)
			if err == nil && (time.Until(now.Earliest) > time.Hour || time.Since(now.Latest) > time.Hour) {
				err = fmt.Errorf("cluster time %+v at node %d excludes the true time", now, node)
			}
			return err
		}, fencetx.WithIdempotent()))
	}
	pending, due, _ := newKeys(t)
	scheduleIncrements(ctx, t, cluster.GetClient(0), pending, time.Now().Add(time.Hour))
	for _, isNodeStopped := range []bool{false, true} {
		if isNodeStopped {
			cluster.StopNode(2)
		}
		for _, step := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
			cluster.StepClock(0, step, 0)
			checkClusterTime(0)
			checkClusterTime(1)
			due.Name = fmt.Sprint(isNodeStopped, step)
			scheduleIncrements(ctx, t, cluster.GetClient(1), due, time.Now().Add(min(step, 0)))
			waitForCounter(ctx, t, cluster.GetClient(1), due, timerCount)
			cluster.StepClock(0, -step, 0)
		}
	}
	checkCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{pending: 0})
}

func TestFailedTimerRunsAgainAndDelaysNoOther(t *testing.T) {
	virtualtest.Run(t, testFailedTimerRunsAgainAndDelaysNoOther)
}

func testFailedTimerRunsAgainAndDelaysNoOther(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{LogLevel: slog.LevelError, StableLeaders: true})
	client, dueAt := cluster.GetClient(0), time.Now()
	failing, other, _ := newKeys(t)
	var isRepaired atomic.Bool
	closureID := storeClosure(func(ctx context.Context, tx *fencetx.Tx) error {
		if err := tx.Add(ctx, failing, 1, 0, 1000); err != nil || isRepaired.Load() {
			return err
		}
		return errors.New("the procedure fails")
	})
	requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		return errors.Join(tx.PutCounter(ctx, failing, 0), closureProcedure.Schedule(ctx, tx, fencetx.Timer{Name: "failing", DueAt: dueAt}, closureID))
	}, fencetx.WithIdempotencyKey("failing")))
	scheduleIncrements(ctx, t, client, other, time.Now().Add(500*time.Millisecond))
	waitForCounter(ctx, t, client, other, timerCount)
	checkCounters(ctx, t, client, map[fencetx.Key]int64{failing: 0})
	isRepaired.Store(true)
	waitForCounter(ctx, t, client, failing, 1)

	valid := fencetx.Timer{Name: "valid", DueAt: dueAt}
	checkError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		return echoProcedure.Schedule(ctx, tx, valid, nil)
	}), fencetx.ErrInvalidArgument)
	for timer, inputBytes := range map[fencetx.Timer]int{valid: fencetx.MaxTimerInputBytes + 1, {Name: "no time"}: 0, {DueAt: dueAt}: 0} {
		checkError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			return echoProcedure.Schedule(ctx, tx, timer, make([]byte, inputBytes))
		}), fencetx.ErrInvalidArgument)
	}
}

// The process's own wall clock is two days behind the cluster time.
func TestKeyAgeFollowsOneClock(t *testing.T) { virtualtest.Run(t, testKeyAgeFollowsOneClock) }

func testKeyAgeFollowsOneClock(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{LogLevel: slog.LevelError, StableLeaders: true})
	for index := range cluster.GetNodeCount() {
		cluster.StepClock(index, 48*time.Hour, 0)
	}
	_, err := echoProcedure.Run(ctx, cluster.GetClient(0), nil, fencetx.WithIdempotencyKey("plain"))
	requireNoError(t, err)
	if count, err := cluster.GetClient(0).PruneIdempotencyKeys(ctx, time.Now().Add(24*time.Hour)); err != nil || count != 0 {
		t.Errorf("%d new keys were freed as a day old, with the error %v", count, err)
	}
}

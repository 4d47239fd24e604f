package event_test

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
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestTimersFireOnceAfterRestarts(t *testing.T) {
	virtualtest.Run(t, testTimersFireOnceAfterRestarts)
}

func testTimersFireOnceAfterRestarts(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{FixedPlacement: true})
	first, later, aborted := fixture.NewKeys(t)
	cancelled := fixture.ScheduleIncrements(ctx, t, cluster.GetClient(0), first, time.Now().Add(time.Hour))
	fixture.ScheduleIncrements(ctx, t, cluster.GetClient(0), later, time.Now().Add(3*time.Hour))
	fixture.RequireNoError(t, fixture.RunRoot(ctx, cluster.GetClient(1), func(ctx context.Context, tx *fencetx.Tx) error {
		_ = tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			timer := fencetx.Timer{Name: "aborted", DueAt: time.Now()}
			return errors.Join(fixture.IncrementProcedure.Schedule(ctx, tx, timer, fixture.Increment{Key: aborted, Delta: 1}), errors.New("the child fails"))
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
		fixture.WaitForCounter(ctx, t, cluster.GetClient(0), key, fixture.TimerCount-1)
	}
	fixture.WaitForCounter(ctx, t, cluster.GetClient(0), later, fixture.TimerCount)
	fixture.CheckCounters(ctx, t, cluster.GetClient(0),
		map[fencetx.Key]int64{first: fixture.TimerCount - 1, later: fixture.TimerCount, aborted: fixture.Absent})
}

func TestBackupHasTimers(t *testing.T) { virtualtest.Run(t, testBackupHasTimers) }

func testBackupHasTimers(t *testing.T) {
	_, source := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	ctx, target := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	fixture.ScheduleIncrements(ctx, t, source.GetClient(0), key, time.Now().Add(time.Hour))
	for index := range target.GetNodeCount() {
		target.StepClock(index, 2*time.Hour, 0)
	}
	fixture.RequireNoError(t, fixture.RestoreBackup(ctx, target.GetClient(0), fixture.WriteBackup(ctx, t, source.GetClient(0)), nil))
	fixture.WaitForCounter(ctx, t, target.GetClient(0), key, fixture.TimerCount)
}

func TestClusterTimeFollowsOneClock(t *testing.T) { virtualtest.Run(t, testClusterTimeFollowsOneClock) }

func testClusterTimeFollowsOneClock(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{LogLevel: slog.LevelError, FixedPlacement: true})
	checkClusterTime := func(node int) {
		fixture.RequireNoError(t, fixture.RunRoot(ctx, cluster.GetClient(node), func(ctx context.Context, tx *fencetx.Tx) error {
			now, err := tx.GetClusterTime(ctx)
			if err == nil && (time.Until(now.Earliest) > time.Hour || time.Since(now.Latest) > time.Hour) {
				err = fmt.Errorf("cluster time %+v at node %d excludes the true time", now, node)
			}
			return err
		}, fencetx.WithIdempotent()))
	}
	pending, due, _ := fixture.NewKeys(t)
	fixture.ScheduleIncrements(ctx, t, cluster.GetClient(0), pending, time.Now().Add(time.Hour))
	for _, isNodeStopped := range []bool{false, true} {
		if isNodeStopped {
			cluster.StopNode(2)
		}
		for _, step := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
			cluster.StepClock(0, step, 0)
			checkClusterTime(0)
			checkClusterTime(1)
			due.Name = fmt.Sprint(isNodeStopped, step)
			fixture.ScheduleIncrements(ctx, t, cluster.GetClient(1), due, time.Now().Add(min(step, 0)))
			fixture.WaitForCounter(ctx, t, cluster.GetClient(1), due, fixture.TimerCount)
			cluster.StepClock(0, -step, 0)
		}
	}
	fixture.CheckCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{pending: 0})
}

func TestFailedTimerRunsAgainAndDelaysNoOther(t *testing.T) {
	virtualtest.Run(t, testFailedTimerRunsAgainAndDelaysNoOther)
}

func testFailedTimerRunsAgainAndDelaysNoOther(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{LogLevel: slog.LevelError, StableLeaders: true})
	client, dueAt := cluster.GetClient(0), time.Now()
	failing, other, _ := fixture.NewKeys(t)
	var isRepaired atomic.Bool
	closureID := fixture.StoreClosure(func(ctx context.Context, tx *fencetx.Tx) error {
		if err := tx.Add(ctx, failing, 1, 0, 1000); err != nil || isRepaired.Load() {
			return err
		}
		return errors.New("the procedure fails")
	})
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		return errors.Join(tx.PutCounter(ctx, failing, 0), fixture.ClosureProcedure.Schedule(ctx, tx, fencetx.Timer{Name: "failing", DueAt: dueAt}, closureID))
	}, fencetx.WithIdempotencyKey("failing")))
	fixture.ScheduleIncrements(ctx, t, client, other, time.Now().Add(500*time.Millisecond))
	fixture.WaitForCounter(ctx, t, client, other, fixture.TimerCount)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{failing: 0})
	isRepaired.Store(true)
	fixture.WaitForCounter(ctx, t, client, failing, 1)

	valid := fencetx.Timer{Name: "valid", DueAt: dueAt}
	fixture.CheckError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		return fixture.EchoProcedure.Schedule(ctx, tx, valid, nil)
	}), fencetx.ErrInvalidArgument)
	for timer, inputBytes := range map[fencetx.Timer]int{valid: fencetx.MaxTimerInputBytes + 1, {Name: "no time"}: 0, {DueAt: dueAt}: 0} {
		fixture.CheckError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			return fixture.EchoProcedure.Schedule(ctx, tx, timer, make([]byte, inputBytes))
		}), fencetx.ErrInvalidArgument)
	}
}

// The process's own wall clock is two days behind the cluster time.
func TestKeyAgeFollowsOneClock(t *testing.T) { virtualtest.Run(t, testKeyAgeFollowsOneClock) }

func testKeyAgeFollowsOneClock(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{LogLevel: slog.LevelError, StableLeaders: true})
	for index := range cluster.GetNodeCount() {
		cluster.StepClock(index, 48*time.Hour, 0)
	}
	_, err := fixture.EchoProcedure.Run(ctx, cluster.GetClient(0), nil, fencetx.WithIdempotencyKey("plain"))
	fixture.RequireNoError(t, err)
	if count, err := cluster.GetClient(0).PruneIdempotencyKeys(ctx, time.Now().Add(24*time.Hour)); err != nil || count != 0 {
		t.Errorf("%d new keys were freed as a day old, with the error %v", count, err)
	}
}

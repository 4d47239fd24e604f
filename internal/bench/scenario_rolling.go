package bench

import (
	"context"
	"errors"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
)

const (
	// The first and the last restart, as fractions of the measured period.
	rollingStart, rollingEnd = 0.1, 0.8
	// rollingStepTimeout bounds the drain and the restart of one node.
	rollingStepTimeout = 2 * time.Minute
)

// planRollingRestart drains and restarts every node in turn. It starts no restart before the earlier node is ready.
func planRollingRestart(r *run) error {
	if !r.bed.IsLocal() {
		return errors.New("--scenario rolling-restart needs the command's own cluster, and cannot be combined with --url")
	}
	details, nodeCount, start := r.addDetails(), len(r.bed.Nodes), r.getTime(rollingStart)
	loadedCount := 0
	r.plan.runScript = func(ctx context.Context) error {
		for index := range nodeCount {
			if err := r.waitUntil(ctx, r.getTime(rollingStart+(rollingEnd-rollingStart)*float64(index)/float64(nodeCount-1))); err != nil {
				return err
			}
			if err := r.drainAndRestartNode(ctx, index); err != nil {
				return err
			}
			if time.Since(r.driver.GetStart()) <= r.getTime(1) {
				loadedCount++
			}
		}
		return nil
	}
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		bookings, end := timelines.Bookings, r.getTime(1)
		details.BaselineGoodput, details.DisturbedGoodput = bookings.GetGoodput(r.getTime(0), start), bookings.GetGoodput(start, end)
		details.addHealthyCounts(bookings.SumCounts(r.getTime(0), end))
		r.describeDisturbance(timelines, start, end)
		failureCount := bookings.SumCounts(start, end).Failures + timelines.Others.SumCounts(start, end).Failures
		details.addCriterion(columnRequired, "every node restarts under load", loadedCount == nodeCount, "%d of %d", loadedCount, nodeCount)
		details.addCriterion(columnRequired, "no request fails", failureCount == 0, "%d failed", failureCount)
		details.addCriterion(columnGoal, "service level throughout", r.report.MeetsServiceLevel, "booking p99 %.0f ms", r.report.P99)
	}
	return nil
}

func (r *run) drainAndRestartNode(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, rollingStepTimeout)
	defer cancel()
	name := r.bed.Nodes[index].Name
	r.recordEvent("drain and restart %s", name)
	if err := r.bed.DrainNode(ctx, index); err != nil {
		return err
	}
	if err := r.bed.RestartNodes([]int{index}); err != nil {
		return err
	}
	if err := r.bed.WaitReady(ctx); err != nil {
		return err
	}
	r.recordEvent("%s is ready", name)
	return nil
}

package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/steal"
)

// pauseUnevenMachines applies --uneven-machines until the end of the load. Each node stands for one machine.
func (r *run) pauseUnevenMachines(ctx context.Context) error {
	if r.stealFactor == 0 || r.generator != nil {
		return nil
	}
	var nodes errgroup.Group
	pausedTimes := make([]time.Duration, len(r.bed.Nodes))
	for index, schedule := range steal.NewSchedules(r.seed, len(r.bed.Nodes), r.stealFactor) {
		// The end of a random pause would also end one that the node has scheduled itself.
		if (r.fault == faultSlowProcessor || r.fault == faultStall) && index == r.bed.GetEntryNodes(r.faultSite)[0] {
			continue
		}
		nodes.Go(func() (err error) {
			pausedTimes[index], err = r.followSchedule(ctx, index, schedule)
			return err
		})
	}
	err := nodes.Wait()
	r.pausedTimes = map[string]time.Duration{}
	for index, node := range r.bed.Nodes {
		r.pausedTimes[node.Name] = pausedTimes[index]
	}
	return err
}

// followSchedule returns the time for which it has paused the node within the measured period.
func (r *run) followSchedule(ctx context.Context, index int, schedule steal.Schedule) (pausedTime time.Duration, err error) {
	getElapsed := func() time.Duration { return time.Since(r.driver.GetStart()) }
	for err == nil {
		runTime, pauseTime := schedule.DrawPause()
		if getElapsed()+runTime+pauseTime > r.getTime(1) {
			break
		}
		if err := r.waitUntil(ctx, getElapsed()+runTime); err != nil {
			return 0, err
		}
		start := getElapsed()
		err = errors.Join(r.bed.PauseProcess(index), r.waitUntil(ctx, start+pauseTime), r.bed.ResumeProcess(index))
		pausedTime += max(getElapsed()-max(start, r.getTime(0)), 0)
	}
	return pausedTime, err
}

func (r *run) addPausedRatios() {
	for index := range r.report.Nodes {
		node := &r.report.Nodes[index]
		node.PausedRatio = measure.Divide(r.pausedTimes[node.Name].Seconds(), r.duration.Seconds())
	}
}

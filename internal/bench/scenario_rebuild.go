package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
)

const (
	// The steps, as fractions of the measured period.
	restartStart, rebuildStart = 0.2, 0.4
	goalRestart                = 10 * time.Second
	// rebuildTimeout bounds the wait for a node, which may outlast the load.
	rebuildTimeout = 30 * time.Minute
)

// planNodeRebuild restarts one node twice: with its data directory, and then with an empty one.
func planNodeRebuild(r *run) error {
	if !r.bed.IsLocal() {
		return errors.New("--scenario node-rebuild needs the command's own cluster, and cannot be combined with --url")
	}
	details, index := r.addDetails(), r.bed.GetSiteNodes(r.faultSite)[0]
	r.plan.affectedSites = []int{r.faultSite}
	directory := r.bed.GetProcess(index).DataDirectory
	var restartTime, rebuildTime time.Duration
	var byteCount int64
	var peakMemory uint64
	restartTwice := func(ctx context.Context) (err error) {
		if err := r.waitUntil(ctx, r.getTime(restartStart)); err != nil {
			return err
		}
		if restartTime, err = r.restartNode(ctx, index, "restart", func() error { return nil }); err != nil {
			return err
		}
		if err := r.waitUntil(ctx, r.getTime(rebuildStart)); err != nil {
			return err
		}
		rebuildTime, err = r.restartNode(ctx, index, "wipe and restart", func() (err error) {
			byteCount, err = sumFileSizes(directory)
			return errors.Join(err, os.RemoveAll(directory))
		})
		return err
	}
	r.plan.runScript = func(ctx context.Context) (err error) {
		peakMemory, err = r.measurePeakMemory(ctx, restartTwice)
		return err
	}
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		start := r.getTime(rebuildStart)
		details.BaselineGoodput = timelines.Bookings.GetGoodput(r.getTime(0), r.getTime(restartStart))
		details.DisturbedGoodput = timelines.Bookings.GetGoodput(start, min(start+max(rebuildTime, time.Second), r.getTime(1)))
		r.describeDisturbance(timelines, r.getTime(restartStart), r.getTime(1))
		details.addHealthyCounts(timelines.Healthy.SumCounts(r.getTime(0), r.getTime(1)))
		details.addCriterion(columnRequired, "wiped node ready", true, "%.2f s for %d MiB, with at most %d MiB in a node", rebuildTime.Seconds(), byteCount>>20, peakMemory>>20)
		details.addTimeCriterion(columnGoal, "restarted node ready", new(restartTime.Seconds()), goalRestart)
	}
	return nil
}

// restartNode kills a node, calls changeDisk, and returns the time from the start of the new process until it is ready.
func (r *run) restartNode(ctx context.Context, index int, description string, changeDisk func() error) (time.Duration, error) {
	name := r.bed.Nodes[index].Name
	r.recordEvent("kill, %s %s", description, name)
	if err := r.bed.KillNodes([]int{index}); err != nil {
		return 0, err
	}
	err := changeDisk()
	start := time.Now()
	if err := errors.Join(err, r.bed.RestartNodes([]int{index})); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	if err := r.bed.WaitReady(ctx); err != nil {
		return 0, err
	}
	r.recordEvent("%s is ready", name)
	return time.Since(start), nil
}

func sumFileSizes(directory string) (byteCount int64, err error) {
	err = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			byteCount += info.Size()
		}
		return err
	})
	return byteCount, err
}

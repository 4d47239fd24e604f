package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
)

// maxProgressLines bounds the progress output of a long run.
const maxProgressLines = 60

func (r *run) showProgress(ctx context.Context) error {
	if r.primary != nil {
		// The generators have the figures.
		return nil
	}
	end := r.getTime(1)
	interval := (end / maxProgressLines).Truncate(time.Second) + time.Second
	failureCount := 0
	for at := interval; at <= end; at += interval {
		if err := r.waitUntil(ctx, at); err != nil {
			return err
		}
		bookings := r.recorder.GetTimelines().Bookings
		newFailureCount := bookings.SumCounts(0, at).Failures - failureCount
		failureCount += newFailureCount
		line := fmt.Sprintf("%5.0f s of %.0f: %7.0f commits/s, %d failed", at.Seconds(), end.Seconds(), bookings.GetGoodput(at-interval, at), newFailureCount)
		if at <= r.warmUp {
			line += " (warm-up)"
		} else {
			line += fmt.Sprintf(", p99 so far %.0f ms", r.recorder.GetSummary(measure.Book).P99)
		}
		if openCount, _ := r.driver.GetHolderCounts(); openCount > 0 {
			line += fmt.Sprintf(", %d long bookings open", openCount)
		}
		r.progress.Print(line)
	}
	return nil
}

// measureResources reports the CPU time and the traffic of the measured period.
func (r *run) measureResources(ctx context.Context) error {
	if err := r.waitUntil(ctx, r.getTime(0)); err != nil {
		return err
	}
	generatorStart, startErr := getProcessCPUTime()
	nodesStart, loadsStart := r.readNodeResources(ctx)
	if err := r.waitUntil(ctx, r.getTime(1)); err != nil {
		return err
	}
	generatorEnd, endErr := getProcessCPUTime()
	nodesEnd, loadsEnd := r.readNodeResources(ctx)
	nodes := nodesEnd.Subtract(nodesStart.Totals)
	r.report.Resources = resources{
		NodeCores:       measure.Divide(nodes.CPU.Seconds(), r.duration.Seconds()),
		GeneratorCores:  measure.Divide((generatorEnd - generatorStart).Seconds(), r.duration.Seconds()),
		MaxNodeMemory:   nodesEnd.MaxNodeMemory,
		MeanLiveHeap:    nodesEnd.LiveHeap / uint64(len(r.bed.Nodes)),
		MeanConnections: measure.Divide(nodesEnd.Connections, uint64(len(r.bed.Nodes))),
		MaxConnections:  nodesEnd.MaxNodeConnections,
		IsComplete:      nodesStart.IsComplete && nodesEnd.IsComplete,
	}
	r.report.attribution = newAttribution(r.bed.Nodes, loadsStart, loadsEnd)
	r.report.Traffic = newTraffic(nodes)
	return errors.Join(startErr, endErr)
}

// readNodeResources leaves the nodes' figures to the primary.
func (r *run) readNodeResources(ctx context.Context) (testbed.Reading, []*adminv1.GetLoadResponse) {
	if r.generator != nil {
		return testbed.Reading{}, nil
	}
	loads := make(chan []*adminv1.GetLoadResponse, 1)
	go func() { loads <- r.bed.GetLoads(ctx) }()
	return r.bed.TakeReading(ctx), <-loads
}

func getProcessCPUTime() (time.Duration, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err
}

// findProfiledNodes resolves --profile-nodes.
func (r *run) findProfiledNodes() ([]int, error) {
	var indexes []int
	for _, name := range r.profileNodes {
		previousCount := len(indexes)
		for index, node := range r.bed.Nodes {
			if node.Name == name || r.bed.Sites[node.Site] == name {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) == previousCount {
			return nil, fmt.Errorf("--profile-nodes: %q is neither a node nor a site", name)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), nil
}

func (r *run) saveProfiles(ctx context.Context) error {
	if r.profileDirectory == "" {
		return nil
	}
	indexes, err := r.findProfiledNodes()
	if err := errors.Join(err, os.MkdirAll(r.profileDirectory, 0o755)); err != nil {
		return err
	}
	if err := r.waitUntil(ctx, r.getTime(0)); err != nil {
		return err
	}
	var profiles errgroup.Group
	for _, index := range indexes {
		profiles.Go(func() error {
			// The scenario may kill the node, and a missing profile does not invalidate the run.
			if err := r.bed.SaveProfile(ctx, index, r.duration, r.profileDirectory); err != nil {
				r.progress.Printf("no profile of node %s: %v", r.bed.Nodes[index].Name, err)
			}
			return nil
		})
	}
	profiles.Go(func() error { return r.saveGeneratorProfile(ctx) })
	return profiles.Wait()
}

func (r *run) saveGeneratorProfile(ctx context.Context) error {
	file, err := os.Create(filepath.Join(r.profileDirectory, "generator.pprof"))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		err = r.waitUntil(ctx, r.getTime(1))
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}

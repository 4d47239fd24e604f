package recovery

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const (
	// timestampStep is the least amount by which a plan that may lose commits raises the clock. The lost nodes' readings
	// are unknown, and exceed those on the remaining disks by the running time that these disks have missed.
	timestampStep = 365 * 24 * time.Hour
	// maxMinTimestamp leaves half of the range, or 146 years, for running time.
	maxMinTimestamp = clock.Never / 2
	// wallOrigin is 2026-01-01, which precedes the creation of every cluster.
	wallOrigin = 1_767_225_600 * time.Second
)

// setMinTimestamp keeps the new generation from repeating a timestamp that a program may have saved. Each generation
// since own may have taken a step of its own.
func (p *Plan) setMinTimestamp(previous *Plan, reports []Report, own generation.ID) {
	p.MinTimestamp = previous.MinTimestamp
	if !p.MayLoseCommits() && len(p.ListAssumedNodes()) == 0 {
		return
	}
	for _, report := range reports {
		p.MinTimestamp = max(p.MinTimestamp, report.Timestamp)
	}
	for counter := own.Counter; counter < p.Generation.Counter && p.MinTimestamp < maxMinTimestamp; counter++ {
		p.MinTimestamp = p.MinTimestamp.Add(timestampStep)
	}
	p.MinTimestamp = max(p.MinTimestamp, computeWallTimestamp(reports, p.Generation.Counter))
}

// computeWallTimestamp orders recoveries from the same copies of the disks, which have no trace of each other. The result
// grows twice as fast as a running clock, so it exceeds every reading of an earlier generation with counter or a lower one.
// It is 0 if the median wall clock of reports is implausible.
func computeWallTimestamp(reports []Report, counter uint64) clock.Timestamp {
	var readings []time.Duration
	for _, report := range reports {
		readings = append(readings, report.WallTime)
	}
	slices.Sort(readings)
	elapsed := readings[len(readings)/2] - wallOrigin
	if elapsed < 0 || 2*float64(elapsed)+float64(counter)*float64(timestampStep) >= float64(maxMinTimestamp) {
		return 0
	}
	return clock.Timestamp(2*elapsed + time.Duration(counter)*timestampStep)
}

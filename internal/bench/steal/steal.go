// Package steal draws the pauses of uneven machines: virtual machines whose hosts withhold processor time from them.
//
// Invariant: the pauses are a function of the seed, so two runs with one seed disturb the same machines alike.
package steal

import (
	"math/rand/v2"
	"time"
)

const (
	// MinPause and MaxPause bound the uniform length of a pause.
	MinPause, MaxPause = 5 * time.Millisecond, 80 * time.Millisecond
	// MaxFactor pauses the worst machine for 96% of the time.
	MaxFactor = 2
)

// quantiles are the shares of time that hosts withheld from 40 machines of 8 cores. The point at 0.9 is an estimate
// (journal/load-instruments.md).
var quantiles = [...]struct{ rank, ratio float64 }{{0, 0}, {0.25, 0.5 / 8}, {0.5, 1.1 / 8}, {0.9, 2.2 / 8}, {1, 3.85 / 8}}

func interpolateRatio(rank float64) float64 {
	index := 1
	for rank > quantiles[index].rank {
		index++
	}
	low, high := quantiles[index-1], quantiles[index]
	return low.ratio + (high.ratio-low.ratio)*(rank-low.rank)/(high.rank-low.rank)
}

// Schedule is the sequence of one machine's pauses.
type Schedule struct {
	// Ratio is the expected share of the time in which the machine is paused. It is positive.
	Ratio  float64
	random *rand.Rand
}

// NewSchedules returns a Schedule for each of machineCount machines. Their ratios are evenly spaced quantiles of the
// measured distribution, times factor, in random order. factor must be above 0 and at most MaxFactor.
func NewSchedules(seed uint64, machineCount int, factor float64) []Schedule {
	schedules := make([]Schedule, machineCount)
	for index, rank := range rand.New(rand.NewPCG(seed, 0)).Perm(machineCount) {
		schedules[index] = Schedule{
			Ratio:  factor * interpolateRatio(float64(rank+1)/float64(machineCount)),
			random: rand.New(rand.NewPCG(seed, uint64(index+1))),
		}
	}
	return schedules
}

// DrawPause returns the time for which the machine runs, and the length of the pause that follows.
func (s Schedule) DrawPause() (runTime, pauseTime time.Duration) {
	meanRunTime := float64(MinPause+MaxPause) / 2 * (1 - s.Ratio) / s.Ratio
	runTime = time.Duration(2 * meanRunTime * s.random.Float64())
	return runTime, MinPause + time.Duration(s.random.Int64N(int64(MaxPause-MinPause)+1))
}

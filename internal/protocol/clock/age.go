package clock

import (
	"sort"
	"time"
)

// maxAgeSamples bounds Clock.ageSamples. Dropping a sample can only make an age smaller.
const maxAgeSamples = 1024

// ageSample states that the clock had reached now when its process had run for running.
type ageSample struct {
	now     Timestamp
	running time.Duration
}

func (s ageSample) extrapolateReading(running time.Duration) Timestamp {
	return s.now.Add(running - s.running)
}

// sampleAge adds the first sample, and one whenever merges have raised the clock by more than farThreshold.
func (c *Clock) sampleAge() {
	count := len(c.ageSamples)
	switch {
	case !c.isConfirmed && !c.usesWallClock:
		// The clock has yet to catch up with the cluster's running time.
		return
	case count > 0 && c.now.Sub(c.ageSamples[count-1].extrapolateReading(c.running)) <= farThreshold:
		return
	case count == maxAgeSamples:
		for index := range count / 2 {
			c.ageSamples[index] = c.ageSamples[2*index]
		}
		c.ageSamples = c.ageSamples[:count/2]
	}
	c.ageSamples = append(c.ageSamples, ageSample{now: c.now, running: c.running})
}

// GetAgeCutoff returns a reading that the clock had reached age ago, which may be negative. Use it to delete by age. A
// difference of readings is no age, because one node's wrong clock can raise all others by any amount.
func (c *Clock) GetAgeCutoff(age time.Duration) Timestamp {
	cutoff, running := c.now.Add(-age), c.running-age
	index := sort.Search(len(c.ageSamples), func(index int) bool { return c.ageSamples[index].running > running })
	switch {
	case index == 0 && c.usesWallClock:
		// Nothing shows how much of the time before the process began was a stop or a step.
		return 0
	case len(c.ageSamples) == 0:
		return cutoff
	default:
		return min(cutoff, c.ageSamples[max(index-1, 0)].extrapolateReading(running))
	}
}

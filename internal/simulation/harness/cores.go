package harness

import "time"

// Cores are the processors of one machine. Work is never preempted.
type Cores struct {
	// freeTimes has, for each core, the simulated time at which its work so far ends.
	freeTimes []time.Duration
}

// NewCores returns coreCount idle cores.
func NewCores(coreCount int) *Cores { return &Cores{freeTimes: make([]time.Duration, coreCount)} }

// reserveTime returns the end of work that is ready at readyAt and takes cost. A nil Cores always has an idle core.
// Of the idle cores it selects the one that was used last, which keeps the others free for work that is ready earlier.
func (c *Cores) reserveTime(readyAt, cost time.Duration) time.Duration {
	if c == nil {
		return readyAt + cost
	}
	best := &c.freeTimes[0]
	for index, freeAt := range c.freeTimes {
		start, bestStart := max(freeAt, readyAt), max(*best, readyAt)
		if start < bestStart || start == bestStart && freeAt > *best {
			best = &c.freeTimes[index]
		}
	}
	*best = max(*best, readyAt) + cost
	return *best
}

package harness

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/network/relay"
)

// Cores are the processors of one machine. Work is never preempted.
type Cores struct {
	// freeTimes has, for each core, the simulated time at which its work so far ends.
	freeTimes []time.Duration
	// busyTime is the sum of all work so far.
	busyTime time.Duration
}

// NewCores returns coreCount idle cores.
func NewCores(coreCount int) *Cores { return &Cores{freeTimes: make([]time.Duration, coreCount)} }

// reserveTime returns the end of work that is ready at readyAt and takes cost. A nil Cores always has an idle core.
// Of the idle cores it selects the one that was used last, which keeps the others free for work that is ready earlier.
func (c *Cores) reserveTime(readyAt, cost time.Duration) time.Duration {
	if c == nil {
		return readyAt + cost
	}
	c.busyTime += cost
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

// readMachineLoad returns an unknown load for a node without Cores.
func (n *Node) readMachineLoad() relay.MachineLoad {
	cores, now := n.processor.Cores, n.cluster.now
	if cores == nil {
		return relay.MachineLoad{}
	}
	load := relay.MachineLoad{CoreCount: len(cores.freeTimes), IdleTime: -cores.busyTime}
	for _, freeAt := range cores.freeTimes {
		load.IdleTime += max(freeAt, now)
	}
	return load
}

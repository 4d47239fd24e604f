package harness

import (
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
)

const (
	// A process with parallel executors delays one step in executorDelayOdds, by up to Config.TaskLatency.
	executorDelayOdds = 3
	// One delay in executorStallOdds is up to executorStallFactor times as long.
	executorStallOdds, executorStallFactor = 64, 16
)

// throttle separates the steps of an executor by up to maxInterval, unless that is 0.
type throttle struct{ maxInterval, nextStepAt time.Duration }

// ThrottleExecutor separates the steps of one executor of a running node by up to maxInterval, while the loop
// and the other executor continue. The result ends that.
func (n *Node) ThrottleExecutor(index int, maxInterval time.Duration) (removeThrottle func()) {
	n.cluster.Tracef("node %d throttles executor %d to intervals of up to %s", n.id, index, maxInterval)
	t := &n.process.throttles[index]
	t.maxInterval = maxInterval
	return func() { *t = throttle{} }
}

func (t *throttle) tryStep(c *Cluster) (isAllowed bool) {
	if c.now < t.nextStepAt {
		return false
	}
	if t.maxInterval > 0 {
		t.nextStepAt = c.now + c.DrawDuration(t.maxInterval)
	}
	return true
}

// runExecutors runs a step of each executor now or, as a thread of its own would, after later iterations of the loop.
func (p *process) runExecutors() (hasMore bool) {
	if p.hasFiniteProcessor() {
		return p.startExecutorSteps()
	}
	c := p.node.cluster
	for index, executor := range p.engine.GetExecutors() {
		switch {
		case p.isExecutorDelayed[index] || !p.throttles[index].tryStep(c):
		case p.hasParallelExecutors && c.random.IntN(executorDelayOdds) == 0:
			p.delayExecutor(executor, &p.isExecutorDelayed[index])
		default:
			executor.Receive(p.drawBudget())
			_, isUnfinished := executor.Advance()
			hasMore = hasMore || isUnfinished
		}
	}
	return hasMore
}

// drawBudget returns an argument for Executor.Receive. A small one leaves input for commits to overtake.
func (p *process) drawBudget() int {
	if !p.hasParallelExecutors {
		return math.MaxInt
	}
	return 1 << p.node.cluster.random.IntN(10)
}

// delayExecutor delays either a whole step, or the output of one.
func (p *process) delayExecutor(executor *engine.Executor, isDelayed *bool) {
	c := p.node.cluster
	maxDelay := c.config.TaskLatency
	if c.random.IntN(executorStallOdds) == 0 {
		maxDelay *= time.Duration(executorStallFactor)
	}
	if c.random.IntN(2) == 0 {
		executor.Receive(p.drawBudget())
	}
	*isDelayed = true
	c.Schedule(c.DrawDuration(maxDelay), func() {
		if *isDelayed = false; p.isCrashed || p.isPaused {
			return
		}
		executor.Receive(p.drawBudget())
		if hasOutput, hasMore := executor.Advance(); hasOutput || hasMore {
			p.wakeLoop()
		}
	})
}

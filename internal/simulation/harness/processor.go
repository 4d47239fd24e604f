package harness

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
)

const (
	// stepBudget is the argument of Executor.Receive on a finite processor.
	stepBudget = 32
	// maxInputCost bounds the input of one iteration of the loop, apart from the frame that exceeds it.
	maxInputCost = 5 * time.Millisecond
)

// Processor is the simulated time that a node's work takes. The zero value is infinitely fast.
type Processor struct {
	// FrameCost is the loop's time for each frame that it reads or writes, and KibibyteCost for each 1,024 bytes of those.
	FrameCost, KibibyteCost time.Duration
	// MessageCost is an executor's time for each message or request that it handles, and TaskCost for each procedure that it runs.
	MessageCost, TaskCost time.Duration
	// IsSingleCore makes the loop and the executors run in turn. Otherwise each has a core.
	IsSingleCore bool
}

// SetProcessor applies to the node's later work, also after a restart.
func (n *Node) SetProcessor(processor Processor) {
	n.cluster.Tracef("node %d has processor %+v", n.id, processor)
	n.processor = processor
}

// StallProcessor starts no step of the loop or of an executor during the next duration, as when a virtual machine loses
// its host's processors. Unlike Pause, it lets requests queue.
func (n *Node) StallProcessor(duration time.Duration) {
	n.processorStalledUntil = max(n.processorStalledUntil, n.cluster.now+duration)
}

// GetBusyTimes returns the processor time so far of the node's loop and of each executor.
func (n *Node) GetBusyTimes() (loop time.Duration, executors [engine.ExecutorCount]time.Duration) {
	return n.loopBusyTime, n.executorBusyTimes
}

// threads is the use of a finite processor by one process.
type threads struct {
	// loopFreeAt and executorFreeAt are the simulated times at which the work so far ends.
	loopFreeAt     time.Duration
	executorFreeAt [engine.ExecutorCount]time.Duration
	// chargedCounts has the last results of Executor.GetHandledCount.
	chargedCounts       [engine.ExecutorCount]uint64
	unchargedTaskCounts [engine.ExecutorCount]int
}

func (p *process) hasFiniteProcessor() bool { return p.node.processor != Processor{} }

// getLoopDelay returns the time until the loop has a processor.
func (p *process) getLoopDelay() time.Duration {
	return max(p.loopFreeAt, p.node.processorStalledUntil) - p.node.cluster.now
}

func (p *process) chargeFrame(byteCount int) {
	n := p.node
	cost := n.processor.FrameCost + n.processor.KibibyteCost*time.Duration(byteCount)/1024
	n.loopBusyTime += cost
	p.loopFreeAt = max(p.loopFreeAt, n.cluster.now) + cost
}

// chargeMessages charges an executor for the input that it has handled since the last call. With isOnLoop, the loop
// has waited for that.
func (p *process) chargeMessages(index int, isOnLoop bool) {
	n, count := p.node, p.engine.GetExecutors()[index].GetHandledCount()
	cost := n.processor.MessageCost * time.Duration(count-p.chargedCounts[index])
	cost += n.processor.TaskCost * time.Duration(p.unchargedTaskCounts[index])
	p.chargedCounts[index], p.unchargedTaskCounts[index] = count, 0
	if cost == 0 {
		return
	}
	n.executorBusyTimes[index] += cost
	p.executorFreeAt[index] = max(p.executorFreeAt[index], n.cluster.now) + cost
	if isOnLoop {
		p.executorFreeAt[index] = max(p.executorFreeAt[index], p.loopFreeAt+cost)
		p.loopFreeAt = p.executorFreeAt[index]
	}
}

// chargeBacklogs charges for the input that the engine has made its executors handle.
func (p *process) chargeBacklogs() {
	for index := range engine.ExecutorCount {
		p.chargeMessages(index, true)
	}
}

// startExecutorSteps starts a step of each idle executor on a finite processor. Its output appears at its end.
func (p *process) startExecutorSteps() (hasMore bool) {
	for index := range engine.ExecutorCount {
		if !p.isExecutorDelayed[index] {
			hasMore = p.startExecutorStep(index) || hasMore
		}
	}
	return hasMore
}

func (p *process) startExecutorStep(index int) (hasMore bool) {
	c, executor := p.node.cluster, p.engine.GetExecutors()[index]
	executor.Receive(stepBudget)
	p.chargeMessages(index, p.node.processor.IsSingleCore)
	if p.executorFreeAt[index] <= c.now {
		_, hasMore = executor.Advance()
		return hasMore
	}
	p.isExecutorDelayed[index] = true
	c.Schedule(p.executorFreeAt[index]-c.now, func() { p.finishExecutorStep(index) })
	return false
}

func (p *process) finishExecutorStep(index int) {
	p.isExecutorDelayed[index] = false
	if p.isCrashed || p.isPaused {
		return
	}
	_, hasMore := p.engine.GetExecutors()[index].Advance()
	if n := p.node; hasMore && !n.processor.IsSingleCore && n.cluster.now >= n.processorStalledUntil {
		p.startExecutorStep(index)
	}
	p.wakeLoop()
}

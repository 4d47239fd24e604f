package harness

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// An executor's step handles the messages of about stepCost, and starts the tasks of as much.
	stepCost = 2 * time.Millisecond
	// maxInputCost bounds the input of one iteration of the loop, apart from the frame that exceeds it.
	maxInputCost = 5 * time.Millisecond
)

// Processor is the simulated time that a node's work takes. The zero value is infinitely fast.
type Processor struct {
	// FrameCost is the loop's time for each frame that it reads or writes, and KibibyteCost for each 1,024 bytes of those.
	FrameCost, KibibyteCost time.Duration
	// MessageCost is an executor's time for each message that it handles. It adds CallCost for a call, TaskCost
	// for each procedure that it runs, and WaitCost for each operation that waits for a lock.
	MessageCost, CallCost, TaskCost, WaitCost time.Duration
	// IsSingleCore makes the loop and the executors run in turn. Otherwise each has a core.
	IsSingleCore bool
	// Cores, unless nil, limits the threads that run at once, together with those of the other nodes that have it.
	Cores *Cores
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

// LoopThread is the argument of StallThread for a node's loop.
const LoopThread = -1

// StallThread delays the loop or the executor with the index thread by duration, as when a host withholds one core. The node
// must have a finite processor.
func (n *Node) StallThread(thread int, duration time.Duration) {
	p := n.process
	if p == nil {
		return
	}
	freeAt := &p.loopFreeAt
	if thread != LoopThread {
		freeAt = &p.executorFreeAt[thread]
	}
	*freeAt = max(*freeAt, n.cluster.now) + duration
}

// GetBusyTimes returns the processor time so far of the node's loop and of each executor.
func (n *Node) GetBusyTimes() (loop time.Duration, executors [ident.MaxExecutorCount]time.Duration) {
	return n.loopBusyTime, n.executorBusyTimes
}

func (n *Node) getBusyTime(index int) time.Duration {
	if index == engine.LoopIndex {
		return n.loopBusyTime
	}
	return n.executorBusyTimes[index]
}

// threads is the use of a finite processor by one process.
type threads struct {
	// loopFreeAt and executorFreeAt are the simulated times at which the work so far ends.
	loopFreeAt     time.Duration
	executorFreeAt [ident.MaxExecutorCount]time.Duration
	// These have the last results of Executor.GetMessageCounts and Executor.GetLockWaitCount.
	messageCounts, callCounts, waitCounts [ident.MaxExecutorCount]uint64
	queuedTasks                           [ident.MaxExecutorCount][]activity.Task
}

// hasFiniteProcessor stays true until the tasks that queued for an earlier processor have started.
func (p *process) hasFiniteProcessor() bool {
	hasTasks := func(tasks []activity.Task) bool { return len(tasks) > 0 }
	return p.node.processor != Processor{} || slices.ContainsFunc(p.queuedTasks[:], hasTasks)
}

// getLoopDelay returns the time until the loop has a processor.
func (p *process) getLoopDelay() time.Duration {
	return max(p.loopFreeAt, p.node.processorStalledUntil) - p.node.cluster.now
}

func (p *process) chargeFrame(byteCount int) {
	n := p.node
	cost := n.processor.FrameCost + n.processor.KibibyteCost*time.Duration(byteCount)/1024
	n.loopBusyTime += cost
	p.loopFreeAt = n.processor.Cores.reserveTime(max(p.loopFreeAt, n.cluster.now), cost)
}

// chargeExecutor starts up to maxTaskCount tasks of an executor, and charges it for those and for its input since the
// last call. With isOnLoop, the loop waits for that.
func (p *process) chargeExecutor(index, maxTaskCount int, isOnLoop bool) {
	n := p.node
	messageCount, callCount := p.engine.GetExecutors()[index].GetMessageCounts()
	cost := n.processor.MessageCost * time.Duration(messageCount-p.messageCounts[index])
	cost += n.processor.CallCost * time.Duration(callCount-p.callCounts[index])
	waitCount := p.engine.GetExecutors()[index].GetLockWaitCount()
	cost += n.processor.WaitCost * time.Duration(waitCount-p.waitCounts[index])
	taskCount := min(len(p.queuedTasks[index]), maxTaskCount)
	cost += n.processor.TaskCost * time.Duration(taskCount)
	for _, task := range p.queuedTasks[index][:taskCount] {
		n.cluster.spawnTask(p, task.Run)
	}
	p.queuedTasks[index] = p.queuedTasks[index][taskCount:]
	p.messageCounts[index], p.callCounts[index], p.waitCounts[index] = messageCount, callCount, waitCount
	if cost == 0 {
		return
	}
	n.executorBusyTimes[index] += cost
	start := max(p.executorFreeAt[index], n.cluster.now)
	if isOnLoop {
		start = max(start, p.loopFreeAt)
	}
	p.executorFreeAt[index] = n.processor.Cores.reserveTime(start, cost)
	if isOnLoop {
		p.loopFreeAt = p.executorFreeAt[index]
	}
}

// chargeBacklogs charges for the input that the engine has made its executors handle.
func (p *process) chargeBacklogs() {
	for index := range p.engine.GetExecutors() {
		p.chargeExecutor(index, 0, true)
	}
}

// startExecutorSteps starts a step of each idle executor on a finite processor. Its output appears at its end.
func (p *process) startExecutorSteps() (hasMore bool) {
	for index := range p.engine.GetExecutors() {
		if !p.isExecutorDelayed[index] {
			hasMore = p.startExecutorStep(index) || hasMore
		}
	}
	return hasMore
}

func (p *process) startExecutorStep(index int) (hasMore bool) {
	c, executor := p.node.cluster, p.engine.GetExecutors()[index]
	executor.Receive(int(stepCost/max(p.node.processor.MessageCost+p.node.processor.CallCost, time.Microsecond)) + 1)
	p.chargeExecutor(index, int(stepCost/max(p.node.processor.TaskCost, 1))+1, p.node.processor.IsSingleCore)
	if p.executorFreeAt[index] <= c.now {
		_, hasMore = executor.Advance()
		return hasMore || len(p.queuedTasks[index]) > 0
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
	hasMore = hasMore || len(p.queuedTasks[index]) > 0
	if n := p.node; hasMore && !n.processor.IsSingleCore && n.cluster.now >= n.processorStalledUntil {
		p.startExecutorStep(index)
	}
	p.wakeLoop()
}

package harness

import (
	"iter"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// task is a coroutine. process is nil for a client.
type task struct {
	process *process
	resume  func() (struct{}, bool)
	yield   func(struct{}) bool
	// unparkSequence is the sequence number of the last Unpark that resumed the task.
	unparkSequence uint64
}

// ProcedurePanic is the value with which a procedure panics on purpose. Any other panic in a task is
// a failure.
type ProcedurePanic string

// ClientTask is a task that belongs to no node.
type ClientTask struct{ completion }

// Spawn starts body as a ClientTask.
func (c *Cluster) Spawn(body func()) *ClientTask {
	client := &ClientTask{completion{cluster: c}}
	c.spawnTask(nil, func() {
		body()
		client.markDone()
	})
	return client
}

// completion is an event for which one task can wait.
type completion struct {
	cluster *Cluster
	waiter  *parker
	isDone  bool
}

func (c *completion) markDone() {
	c.isDone = true
	if c.waiter != nil {
		c.waiter.Unpark()
	}
}

// IsDone reports whether the work has finished.
func (c *completion) IsDone() bool { return c.isDone }

// Wait returns when the work has finished. Unless IsDone, the caller must be a task.
func (c *completion) Wait() {
	if !c.isDone {
		c.waiter = c.cluster.newParker()
		c.waiter.Park()
	}
}

func (c *Cluster) spawnTask(owner *process, body func()) {
	t := &task{process: owner}
	c.taskCount++
	// The stop function is unused: Close waits until every task has returned.
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		defer c.CatchPanic()
		t.yield = yield
		body()
		c.taskCount--
	})
	c.scheduleTask(t, c.DrawDuration(c.config.TaskLatency))
}

// CatchPanic must be deferred by every procedure. It turns a panic, other than a ProcedurePanic, into
// a failure before the activity runtime can report it as an ordinary error.
func (c *Cluster) CatchPanic() {
	switch value := recover(); value.(type) {
	case nil:
	case ProcedurePanic:
		panic(value)
	default:
		c.recordPanic(value)
		c.suspendTask()
	}
}

func (c *Cluster) scheduleTask(t *task, delay time.Duration) {
	c.Schedule(delay, func() {
		if t.process != nil && t.process.isPaused {
			t.process.pausedTasks = append(t.process.pausedTasks, t)
			return
		}
		c.currentTask = t
		t.resume()
		c.currentTask = nil
	})
}

func (c *Cluster) suspendTask() { c.currentTask.yield(struct{}{}) }

// Sleep suspends the calling task for duration.
func (c *Cluster) Sleep(duration time.Duration) {
	c.scheduleTask(c.currentTask, duration)
	c.suspendTask()
}

// GetTaskNode returns the node that runs the calling task, or nil for a client.
func (c *Cluster) GetTaskNode() *Node {
	if c.currentTask.process == nil {
		return nil
	}
	return c.currentTask.process.node
}

// GetUnparkSequence returns the sequence number at which an engine last unparked the calling task. A
// blocking operation took effect at that moment, although the task resumed later.
func (c *Cluster) GetUnparkSequence() uint64 { return c.currentTask.unparkSequence }

// parker implements activity.Parker.
type parker struct {
	cluster    *Cluster
	task       *task
	isParked   bool
	isUnparked bool
}

func (p *parker) Park() {
	if !p.isUnparked {
		p.isParked = true
		p.cluster.suspendTask()
	}
}

func (p *parker) Unpark() {
	if p.isUnparked {
		panic("Unpark was called twice on one parker")
	}
	p.isUnparked = true
	p.task.unparkSequence = p.cluster.NewSequence()
	if p.isParked {
		p.cluster.scheduleTask(p.task, p.cluster.DrawDuration(p.cluster.config.TaskLatency))
	}
}

// scheduler is the activity.Scheduler of one executor.
type scheduler struct {
	*process
	index int
}

func (p *process) listSchedulers() []activity.Scheduler {
	c, count := p.node.cluster, ident.MinExecutorCount
	if c.config.DrawExecutorCount != nil {
		count = c.config.DrawExecutorCount(c.random)
	}
	schedulers := make([]activity.Scheduler, count)
	for index := range schedulers {
		schedulers[index] = scheduler{process: p, index: index}
	}
	return schedulers
}

// Spawn implements activity.Scheduler.
func (s scheduler) Spawn(body activity.Task) {
	if s.node.processor.TaskCost > 0 {
		s.queuedTasks[s.index] = append(s.queuedTasks[s.index], body)
		return
	}
	s.node.cluster.spawnTask(s.process, body.Run)
}

// SpawnNext implements activity.Scheduler.
func (s scheduler) SpawnNext(body activity.Task) {
	if s.node.processor.TaskCost > 0 {
		s.queuedTasks[s.index] = slices.Insert(s.queuedTasks[s.index], 0, body)
	} else {
		s.Spawn(body)
	}
}

// NewParker implements activity.Scheduler.
func (p *process) NewParker() activity.Parker { return p.node.cluster.newParker() }

// HasRunnableTasks implements activity.Scheduler.
func (s scheduler) HasRunnableTasks() bool { return len(s.queuedTasks[s.index]) > 0 }

// IsSaturated implements activity.Scheduler.
func (*process) IsSaturated() bool { return false }

// CountMutexWaiter implements activity.Scheduler.
func (*process) CountMutexWaiter(int) {}

// NewParker returns a parker for the calling task, which the scenario may unpark from anywhere.
func (c *Cluster) NewParker() activity.Parker { return c.newParker() }

func (c *Cluster) newParker() *parker { return &parker{cluster: c, task: c.currentTask} }

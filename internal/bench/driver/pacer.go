package driver

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

const (
	// minSleep batches the arrivals of a high rate into one wake-up. The delay counts as latency.
	minSleep = 500 * time.Microsecond
	// batchLength is the number of idle workers that the pacer takes at once, and the most that it wakes itself
	// between two sleeps. A wake-up may be a system call, so one goroutine makes only about 100,000 a second.
	batchLength = 32
	// maxIdleWorkers bounds what remains of a backlog, because each garbage collection scans every worker's stack and requests.
	maxIdleWorkers = 16_384
	// stackPaddingBytes is a quarter of a worker's stack. A collection copies each stack that uses less to a smaller
	// one, which the next request copies back.
	stackPaddingBytes = 4 << 10
)

// pacer hands each event to a worker at its scheduled time, whether or not earlier ones have finished.
type pacer struct {
	start time.Time
	// timeout bounds an event from its scheduled time.
	timeout time.Duration
	// maxWorkers bounds the events in flight, and so the memory under overload.
	maxWorkers int
	// newWorker returns the function with which one goroutine executes its events.
	newWorker func() func(context.Context, workload.Event)
	// dropEvent receives the events that find all workers busy, or are more than a non-zero maxLag late.
	dropEvent func(workload.Event)
	maxLag    time.Duration
	// shedsLoad also drops the events that shedder selects.
	shedsLoad bool
	shedder   shedder

	mutex sync.Mutex
	// idleWorkers is a stack, so that the workers with warm caches and grown stacks run first.
	idleWorkers []chan task
	isStopped   bool
	workerCount atomic.Int64
}

type task struct {
	ctx   context.Context
	event workload.Event
	inbox chan task
}

func startTasks(tasks []task) {
	for _, next := range tasks {
		next.inbox <- next
	}
}

// runEvents returns when all events have finished, or when ctx has ended and those in flight have finished.
func (p *pacer) runEvents(ctx context.Context, events iter.Seq[workload.Event]) {
	var reserved []chan task
	var dueTasks []task
	var workers, starters sync.WaitGroup
	deadlines := deadlineCache{parent: ctx, start: p.start.Add(p.timeout)}
	var now time.Duration
	for event := range events {
		if now = time.Since(p.start); event.At > now {
			startTasks(dueTasks)
			dueTasks = dueTasks[:0]
			SleepUntil(ctx, p.start.Add(max(event.At, now+minSleep)))
		}
		if ctx.Err() != nil {
			break
		}
		if len(reserved) == 0 {
			reserved = p.takeIdleWorkers(reserved)
		}
		lag := now - event.At
		isShed := p.shedsLoad && !p.shedder.admitEvent(now, lag)
		if isShed || len(reserved) == 0 && int(p.workerCount.Load()) == p.maxWorkers || p.maxLag > 0 && lag > p.maxLag {
			startTasks(dueTasks)
			dueTasks = dueTasks[:0]
			p.dropEvent(event)
			continue
		}
		if len(reserved) == 0 {
			inbox := make(chan task, 1)
			reserved = append(reserved, inbox)
			p.workerCount.Add(1)
			workers.Go(func() { p.runWorker(inbox) })
		}
		last := len(reserved) - 1
		dueTasks, reserved = append(dueTasks, task{ctx: deadlines.getContext(event.At), event: event, inbox: reserved[last]}), reserved[:last]
		if len(dueTasks) == batchLength {
			batch := slices.Clone(dueTasks)
			dueTasks = dueTasks[:0]
			starters.Go(func() { startTasks(batch) })
		}
	}
	startTasks(dueTasks)
	starters.Wait()
	p.stopWorkers(reserved)
	workers.Wait()
}

// stopWorkers ends the reserved and the idle workers now, and each other one after its task.
func (p *pacer) stopWorkers(reserved []chan task) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStopped = true
	for _, inbox := range append(reserved, p.idleWorkers...) {
		close(inbox)
	}
}

// takeIdleWorkers appends up to batchLength workers to inboxes.
func (p *pacer) takeIdleWorkers(inboxes []chan task) []chan task {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	keptCount := max(len(p.idleWorkers)-batchLength, 0)
	inboxes, p.idleWorkers = append(inboxes, p.idleWorkers[keptCount:]...), p.idleWorkers[:keptCount]
	return inboxes
}

func (p *pacer) runWorker(inbox chan task) {
	defer p.workerCount.Add(-1)
	var stackPadding [stackPaddingBytes]byte
	defer runtime.KeepAlive(&stackPadding)
	execute := p.newWorker()
	for next := range inbox {
		execute(next.ctx, next.event)
		p.mutex.Lock()
		isKept := !p.isStopped && len(p.idleWorkers) < maxIdleWorkers
		if isKept {
			p.idleWorkers = append(p.idleWorkers, inbox)
		}
		p.mutex.Unlock()
		if !isKept {
			return
		}
	}
}

// deadlineResolution is the span of arrivals that share one context, and so one timer.
const deadlineResolution = 2 * time.Millisecond

type deadlineCache struct {
	parent context.Context
	start  time.Time
	end    time.Duration
	shared context.Context
}

// getContext returns a context that ends between start+at and deadlineResolution later. at must not decrease.
func (c *deadlineCache) getContext(at time.Duration) context.Context {
	if c.shared == nil || at > c.end {
		c.end = at + deadlineResolution
		var cancel context.CancelFunc
		c.shared, cancel = context.WithDeadline(c.parent, c.start.Add(c.end))
		// No single event owns the context, so it lasts until its deadline.
		context.AfterFunc(c.shared, cancel)
	}
	return c.shared
}

// SleepUntil returns true at the given time, or false as soon as ctx has ended.
func SleepUntil(ctx context.Context, at time.Time) bool {
	timer := time.NewTimer(time.Until(at))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

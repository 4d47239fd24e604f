package activity

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/txerror"
)

// waits has what an activity waits for. Most activities never wait, and have none.
type waits struct {
	children []childWait
	accesses []*accessWait
	// failureAcks has the goroutines in parkForFailureAck.
	failureAcks []Parker
	// The slices start in these arrays.
	firstChildWait  [1]childWait
	firstAccessWait [1]*accessWait
}

func (w *waits) initializeSlices() *waits {
	w.children, w.accesses = w.firstChildWait[:0], w.firstAccessWait[:0]
	return w
}

func (a *Activity) getWaits() *waits {
	if a.waits == nil {
		a.waits = new(waits).initializeSlices()
	}
	return a.waits
}

// childRange has the children of one activity with indexes from first to below end.
type childRange struct{ first, end uint32 }

func (c *Child) getRange() childRange { return childRange{first: c.index, end: c.index + 1} }

// getChildren returns no child once a has stopped running, because nothing waits for one then.
func (a *Activity) getChildren(indexes childRange) []*Child {
	if a.phase != phaseRunning {
		return nil
	}
	return a.children[indexes.first:indexes.end]
}

// childWait waits until children have finished or their parent has stopped running.
type childWait struct {
	childRange
	// Either onDone or parker is nil.
	onDone func()
	parker Parker
}

// isDone also drops the finished children from the start of remaining.
func (a *Activity) isDone(remaining *childRange) bool {
	index := slices.IndexFunc(a.getChildren(*remaining), (*Child).isRunning)
	remaining.first += uint32(max(index, 0))
	return index < 0
}

// notifyAfter queues onDone once children have finished or a has stopped running.
func (a *Activity) notifyAfter(children childRange, onDone func()) {
	if a.isDone(&children) {
		a.tree.runtime.queueFunction(onDone)
	} else {
		a.addChildWait(childWait{childRange: children, onDone: onDone})
	}
}

func (a *Activity) addChildWait(wait childWait) {
	for _, c := range a.getChildren(wait.childRange) {
		if c.isRunning() && !c.isAwaited {
			c.isAwaited = true
			a.awaitedCount++
		}
	}
	w := a.getWaits()
	w.children = append(w.children, wait)
	a.hasConcurrentWaits = len(w.children) > 1
}

func (a *Activity) wakeWaiters() {
	if a.waits == nil {
		return
	}
	remaining := a.waits.children[:0]
	for _, wait := range a.waits.children {
		switch isDone := a.isDone(&wait.childRange); {
		case !isDone:
			remaining = append(remaining, wait)
		case wait.parker != nil:
			wait.parker.Unpark()
		default:
			a.tree.runtime.queueFunction(wait.onDone)
		}
	}
	clear(a.waits.children[len(remaining):])
	a.waits.children = remaining
}

// interruptWaits ends the waits of an activity that has stopped running.
func (a *Activity) interruptWaits() {
	if a.waits == nil {
		return
	}
	for _, wait := range a.waits.accesses {
		wait.withdrawRequest(errEnded)
		if wait.parker != nil {
			wait.parker.Unpark()
		}
	}
	a.waits.accesses = nil
	a.waits.endFailureAckWaits()
	a.wakeWaiters()
}

// runUnlocked ends the step, and runs function without the mutex.
func (r *Runtime) runUnlocked(function func()) {
	r.unlockEngine()
	defer r.mutex.Lock()
	function()
}

// parkCaller releases the mutex until parker is unparked. If ctx, which may be nil, ends first, onCancel runs under the mutex.
func (r *Runtime) parkCaller(ctx context.Context, parker Parker, onCancel func(cause *txerror.Error)) {
	r.runUnlocked(func() {
		if ctx != nil {
			stop := r.watchContext(ctx, onCancel)
			defer stop()
		}
		parker.Park()
	})
}

// parkForChildren returns once children have finished or a has stopped running. The end of the caller's context interrupts them.
func (a *Activity) parkForChildren(caller *callerContext, children childRange) {
	if a.isDone(&children) {
		return
	}
	r := a.tree.runtime
	parker := r.scheduler.NewParker()
	a.addChildWait(childWait{childRange: children, parker: parker})
	var onCancel func(cause *txerror.Error)
	if awaited := children; caller.ctx != nil {
		deadline := caller.deadline
		onCancel = func(cause *txerror.Error) {
			for _, child := range a.getChildren(awaited) {
				// A cancellation can overtake the timer of the context.
				if nodeapi.HasPassed(deadline) {
					child.recordTimeoutOrLoss()
				}
				child.interruptByContext(appendWait(cause, child.describeWait()))
			}
		}
	}
	r.parkCaller(caller.ctx, parker, onCancel)
}

package activity

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/txerror"
)

// waits has what an activity waits for. Most activities never wait, and have none.
type waits struct {
	children []childWait
	accesses []*accessWait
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

// childWait waits until children have settled or their parent has stopped running.
type childWait struct {
	childRange
	onDone func()
}

// isDone also drops the settled children from the start of remaining.
func (a *Activity) isDone(remaining *childRange) bool {
	index := slices.IndexFunc(a.getChildren(*remaining), isUnsettled)
	remaining.first += uint32(max(index, 0))
	return index < 0
}

// notifyAfter calls onDone, possibly at once, when children have settled or a has stopped running.
func (a *Activity) notifyAfter(children childRange, onDone func()) {
	if a.isDone(&children) {
		onDone()
		return
	}
	for _, c := range a.getChildren(children) {
		if isUnsettled(c) && !c.isAwaited {
			c.isAwaited = true
			a.awaitedCount++
		}
	}
	w := a.getWaits()
	w.children = append(w.children, childWait{childRange: children, onDone: onDone})
	a.hasConcurrentWaits = len(w.children) > 1
}

func (a *Activity) wakeWaiters() {
	if a.waits == nil {
		return
	}
	// A callback may end other waits, so the search restarts after each.
	for index := 0; index < len(a.waits.children); index++ {
		if wait := &a.waits.children[index]; a.isDone(&wait.childRange) {
			onDone := wait.onDone
			a.waits.children, index = slices.Delete(a.waits.children, index, index+1), -1
			onDone()
		}
	}
}

// interruptWaits ends the waits of an activity that has stopped running.
func (a *Activity) interruptWaits() {
	if a.waits == nil {
		return
	}
	// All are withdrawn first, because a callback may release the locks that they refer to.
	accesses := a.waits.accesses
	a.waits.accesses = nil
	for _, wait := range accesses {
		wait.withdrawRequest(errEnded)
	}
	for _, wait := range accesses {
		wait.resumeActivity()
	}
	a.wakeWaiters()
}

// parkCaller releases the mutex until parker is unparked. If ctx ends first, onCancel runs under the mutex.
func (r *Runtime) parkCaller(ctx context.Context, parker Parker, onCancel func(cause *txerror.Error)) {
	r.unlockEngine()
	defer r.mutex.Lock()
	if isForeign(ctx) {
		stop := context.AfterFunc(ctx, func() {
			cause := txerror.New(txerror.Canceled, "%v", context.Cause(ctx))
			r.mutex.Lock()
			defer r.unlockEngine()
			onCancel(cause)
		})
		defer stop()
	}
	parker.Park()
}

func (a *Activity) waitChildren(ctx context.Context, children childRange) {
	if a.isDone(&children) {
		return
	}
	r := a.tree.runtime
	parker := r.scheduler.NewParker()
	a.notifyAfter(children, parker.Unpark)
	awaited := children
	r.parkCaller(ctx, parker, func(cause *txerror.Error) {
		for _, child := range a.getChildren(awaited) {
			if child != nil {
				child.cancelChild(cause)
			}
		}
	})
}

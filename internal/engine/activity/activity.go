package activity

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

type phase uint8

const (
	phaseRunning phase = iota
	// phaseEnding follows the return of the body or a fence, until all children have settled.
	phaseEnding
	phaseFinished
)

// errEnded is the error of operations, and the context's cause, after an activity's normal end.
var errEnded = txerror.New(txerror.InvalidArgument, "the activity has ended")

// errParentFailed cancels the children of an activity that returned an error.
var errParentFailed = txerror.New(txerror.Aborted, "the parent activity failed")

// Activity is one transaction or subtransaction at one node.
type Activity struct {
	parentState
	// self is how the parent sees a local child. It is nil for the top activity of a tree.
	self *Child
	// client is nil unless the activity runs on behalf of a token. It never changes, so user code reads it without the mutex.
	client *protocol.Caller
	// boundContext is nil except in a local child whose context may end before its parent does.
	boundContext context.Context
	procedure    Procedure
	// payload has the arguments, and once the activity is ending its result.
	payload []byte
	// events has the encoded events of the activity and of its accepted descendants.
	events []byte
	// err is the returned error, or the cause if isFenced.
	err   *txerror.Error
	waits *waits
	// reference is the result of NewReference. Only the goroutine of the body uses it.
	reference *Reference
	// blockedCount counts the goroutines in an operation, a RunChild or a RunCalls of the activity.
	blockedCount int32
	// isBodyRunning reports that user code has started and has not returned.
	isBodyRunning bool
	// hasTask reports that the body counts in taskCount until it ends.
	hasTask bool
	// isKeyedRun marks the root of a run with an idempotency key.
	isKeyedRun bool
	// hasIndependentCalls marks a built-in procedure, whose calls do not wait for each other's locks.
	hasIndependentCalls bool
	// isSelecting marks a selector without a successful alternative.
	isSelector, isSelecting bool
	// isHedged lets the activity outlive the loss of its calls. It marks a selector, a local call with a timeout,
	// and their local descendants.
	isHedged bool
	// endedBy is the kind of the client's request that has ended an interactive activity, or 0.
	endedBy   protocol.RequestKind
	indexLink container.Link[*Activity]
	context   atomic.Pointer[cancelContext]
}

// parentState has the fields of an Activity that each reply to it uses, so that one prefetch covers them.
type parentState struct {
	tree *tree
	path ident.Path
	// children is indexed like paths. A child is nil once the activity's code knows its final outcome.
	children []*Child
	// runningCount counts the running children, and awaitedCount those of them for which there is a wait.
	runningCount, awaitedCount int32
	phase                      phase
	isFenced                   bool
	// isFinishQueued reports that a finishEffect is queued.
	isFinishQueued bool
	// hasWrites reports writes or exclusive locks of the activity or of its accepted descendants.
	hasWrites bool
	// hasConcurrentWaits reports that a wait for children may end before awaitedCount is 0.
	hasConcurrentWaits bool
	// isIndexed reports that the activity is in activityIndex.indexed.
	isIndexed bool
}

// GetContext returns a context that is cancelled, with a *txerror.Error cause, when a is fenced or has finished.
func (a *Activity) GetContext() context.Context { return (*activityContext)(a) }

// GetTransactionID returns the ID of the top-level transaction.
func (a *Activity) GetTransactionID() ident.TransactionID { return a.tree.id }

// GetPath returns the position of a in its transaction.
func (a *Activity) GetPath() ident.Path { return a.path }

// GetShard returns the shard that hosts a, or 0 in a root and its local children.
func (a *Activity) GetShard() ident.GroupID { return a.tree.shard }

// IsSnapshot reports whether a belongs to a snapshot transaction.
func (a *Activity) IsSnapshot() bool { return a.tree.isSnapshot() }

func (a *Activity) getID() protocol.ActivityID {
	return protocol.ActivityID{Transaction: a.tree.id, Path: a.path}
}

func (a *Activity) registerInTree(t *tree, path ident.Path) {
	a.tree, a.path = t, path
	t.runtime.activities.addActivity(a)
}

// checkFence is the fence check (rule F3). It returns nil if a may receive data and start work.
func (a *Activity) checkFence() *txerror.Error {
	if a.phase == phaseRunning {
		a.tree.checkFence()
	}
	switch {
	case a.isFenced:
		return a.err
	case a.phase != phaseRunning:
		return errEnded
	default:
		return nil
	}
}

// bodyTask implements Task without exporting Run from Activity.
type bodyTask Activity

func (t *bodyTask) Run() { (*Activity)(t).runBody() }

func (a *Activity) spawnBody(procedure Procedure, arguments []byte) {
	if err := a.tree.checkTaskCapacity(); err != nil {
		a.handleReturn(nil, err)
		return
	}
	a.procedure, a.payload, a.hasTask = procedure, arguments, true
	a.tree.runtime.taskCount++
	if a.self != nil && a.self.parent.isKeyedRun {
		// Its calls then get credit together with the insert of the key, and not as a later round.
		a.tree.runtime.scheduler.SpawnNext((*bodyTask)(a))
	} else {
		a.tree.runtime.scheduler.Spawn((*bodyTask)(a))
	}
}

// runBody runs the procedure on the calling goroutine. A panic or a Goexit fails only the activity.
func (a *Activity) runBody() {
	r := a.tree.runtime
	r.mutex.Lock()
	if a.checkFence() != nil {
		a.countBodyEnd()
		r.unlockEngine()
		return
	}
	a.isBodyRunning = true
	r.countBody(a.tree.id, 1)
	if a.self == nil {
		a.tree.busyTime -= r.env.Clock.GetElapsed()
	}
	arguments := a.payload
	r.mutex.Unlock()

	var result []byte
	var failure *txerror.Error
	hasReturned := false
	defer func() {
		if !hasReturned {
			failure = a.describePanic(recover())
		} else if len(result) > protocol.MaxPayloadBytes {
			result, failure = nil, txerror.New(txerror.InvalidArgument, "result has %d bytes, above the limit %d", len(result), protocol.MaxPayloadBytes)
		}
		r.mutex.Lock()
		defer r.unlockEngine()
		r.countBody(a.tree.id, -1)
		a.countBodyEnd()
		a.releaseReference()
		if failure != nil && !a.isFenced {
			a.tree.checkLocalDeadline()
		}
		a.handleReturn(result, failure)
	}()
	result, err := a.procedure(a, arguments)
	failure = txerror.Convert(err)
	if failure == nil {
		a.checkBoundContext()
	}
	hasReturned = true
}

func (a *Activity) describePanic(value any) *txerror.Error {
	if violation, isViolation := value.(invariant.Violation); isViolation {
		panic(violation)
	}
	if value == nil {
		value = "runtime.Goexit"
	}
	a.tree.runtime.env.Logger.Error("procedure panicked", "activity", a.getID().String(), "value", fmt.Sprint(value), "stack", string(debug.Stack()))
	return txerror.New(txerror.Internal, "procedure panicked: %v", value)
}

// handleReturn handles the return of the body. On success the children run on; on failure they are cancelled.
func (a *Activity) handleReturn(result []byte, err *txerror.Error) {
	if a.checkFence() != nil {
		return
	}
	if err == nil && a.hasPendingOperation() {
		err = nesting.ErrPendingOperation
	}
	a.phase, a.payload = phaseEnding, result
	a.interruptWaits()
	if err != nil {
		a.failActivity(err, errParentFailed)
	} else {
		a.acceptTentativeChildren()
	}
	a.scheduleFinish()
}

// fenceActivity ends a at once. Its body may run on, but receives nothing more.
func (a *Activity) fenceActivity(cause *txerror.Error) {
	if a.isFenced || a.phase == phaseFinished {
		return
	}
	a.phase, a.isFenced, a.err = phaseEnding, true, cause
	if a.isBodyRunning {
		a.tree.countFencedBody(1)
	}
	a.cancelContext()
	a.interruptWaits()
	a.failActivity(cause, cause)
	a.scheduleFinish()
}

func (a *Activity) failActivity(err, childCause *txerror.Error) {
	a.payload, a.err = nil, err
	if a.self == nil {
		a.tree.recordSerialTimeout(err)
	} else {
		a.self.discardRequiredAfterFailure()
	}
	if a.self == nil && a.tree.root != nil {
		a.tree.root.beginAbort()
	}
	// Each acceptance merges ranges, so the count falls during the loop.
	hasManyRanges := len(a.tree.knowledge) > maxRangesForSeparateUndo
	for _, child := range a.children {
		switch {
		case child == nil:
		case child.mayBeKnownToClient():
			// A running sibling may have started after it. The failure of a undoes it, once that sibling is quiesced.
			child.acceptChild()
		case child.outcome.IsTentative() && hasManyRanges:
			// The failure of a undoes it too. A failure of its own would move all those facts.
			child.acceptChild()
		default:
			child.discardChild(childCause)
		}
	}
}

// scheduleFinish queues the end of a, if its body has ended and all its children have.
func (a *Activity) scheduleFinish() {
	if a.phase == phaseEnding && a.runningCount == 0 && !a.isFinishQueued {
		a.isFinishQueued = true
		a.tree.runtime.queueEffect((*finishEffect)(a))
	}
}

type finishEffect Activity

func (e *finishEffect) applyEffect() { (*Activity)(e).finishActivity() }

func (a *Activity) finishActivity() {
	invariant.Check(a.phase == phaseEnding && a.runningCount == 0, "an activity finishes once, after all its children (rule F7)")
	a.isFinishQueued = false
	if a.err == nil {
		if err := cmp.Or(a.findUnknownOutcome(), a.checkEvents(), a.tree.checkFailureCount(maxKnownFailures)); err != nil {
			a.failActivity(err, errParentFailed)
		}
	}
	root := a.tree.root
	if a.self == nil && root != nil {
		isPrepared := root.finishPreparing()
		if !isPrepared {
			return
		}
	}
	if a.isSelector {
		a.settleAlternatives()
	}
	a.uncountUnreceivedOutputs()
	a.phase, a.children = phaseFinished, nil
	a.cancelContext()
	if a.self == nil {
		a.tree.releaseOutputBytes(a.tree.outputBytes)
	}
	switch {
	case a.self != nil:
		a.tree.runtime.activities.removeActivity(a)
		a.self.finishLocal()
	case root != nil:
		root.finishTransaction()
	default:
		a.tree.prepareReply()
	}
}

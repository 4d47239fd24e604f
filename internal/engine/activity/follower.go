package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// errMustContend ends the wait of a follower that must send its decreases itself. No user code sees it.
var errMustContend = txerror.New(txerror.Conflict, "no probe has decided the decreases")

// follower is a batch that waits for probes of its oversubscribed counters.
type follower struct {
	activity *Activity
	// undecided has the decreases of oversubscribed counters, and is nil after the verdict.
	undecided []*scarceDecrease
	// child is nil until the batch's other calls have finished. It stands for the unsent calls, so that a fence, a
	// context or a preemption ends the wait.
	child *Child
	// failed is the decrease that child.err belongs to, or nil.
	failed *scarceDecrease
	timer  timer.Timer
}

func (a *Activity) joinProbes(decreases []scarceDecrease) *follower {
	r := a.tree.runtime
	f := &follower{activity: a}
	for index := range decreases {
		if decreases[index].isOversubscribed() {
			f.undecided = append(f.undecided, &decreases[index])
		}
	}
	for _, decrease := range slices.Clone(f.undecided) {
		r.joinProbe(probedDecrease{follower: f, scarceDecrease: decrease})
	}
	return f
}

func (f *follower) leaveProbes() {
	f.undecided = nil
	f.timer.Stop()
}

// isWaiting reports whether the follower still needs the result of a probe.
func (f *follower) isWaiting() bool {
	return len(f.undecided) > 0 && (f.child == nil || f.child.isRunning())
}

// waitForVerdict returns no error if the batch must send its decreases. Otherwise failed is the decrease that has err, or
// nil if err is an interruption. call is one of the unsent calls.
func (f *follower) waitForVerdict(caller *callerContext, call *Call) (failed *scarceDecrease, err *txerror.Error) {
	if !f.isWaiting() {
		return nil, nil
	}
	a := f.activity
	f.child = &Child{}
	a.addChild(f.child, caller.err)
	if f.child.isRunning() {
		f.child.setCall(call, 0)
		f.child.setDeadlines(0)
		env := a.tree.runtime.env
		env.Timers.Set(&f.timer, env.Clock.GetNow().Add(env.Settings.GetEpochs().GetTimeout()), f)
		a.parkForChildren(caller, f.child.getRange())
	}
	_, err = f.child.reportResult()
	if err == errMustContend {
		return nil, nil
	}
	return f.failed, err
}

// HandleTimer implements timer.Handler.
func (f *follower) HandleTimer() {
	if f.isWaiting() {
		decrease := f.undecided[slices.IndexFunc(f.undecided, func(d *scarceDecrease) bool { return !d.hasStock })]
		counter := decrease.counter
		shardName := f.activity.tree.runtime.env.Topology.GetGroup(counter.shard).Name
		f.finishWait(decrease, protocol.NewOversubscribedError(counter.key.Name, shardName))
	}
}

func (f *follower) finishWait(failed *scarceDecrease, err *txerror.Error) {
	f.failed, f.undecided = failed, nil
	if f.child != nil {
		f.child.failChild(nesting.Settled, err)
	}
}

// handleStock follows a probe that has found stock for decrease, or has no result. While another counter has none, the
// follower stays in the probes of this one, which may run out first.
func (f *follower) handleStock(decrease *scarceDecrease) {
	decrease.hasStock = true
	if !slices.ContainsFunc(f.undecided, func(other *scarceDecrease) bool { return !other.hasStock }) {
		f.finishWait(nil, errMustContend)
	}
}

// borrowFailure fails decrease under the lock of lender, a probe that has failed and is not fenced (rule N15).
func (f *follower) borrowFailure(decrease *scarceDecrease, lender *root) {
	t, runningCount := f.activity.tree.root, 0
	t.top.visitCalls(func(*Child) { runningCount++ })
	if runningCount > 1 {
		// The quiesce time of another call may exceed that of lender.
		f.finishWait(nil, errMustContend)
		return
	}
	t.lender = lender
	lender.borrowerCount++
	t.timeoutAt, t.quiesce = min(t.timeoutAt, lender.quiesce), min(t.quiesce, lender.quiesce)
	t.setTimer()
	f.finishWait(decrease, lock.NewShortageError(&decrease.operation))
}

// returnBorrowedLock follows the end of all activities of t, which has its commit timestamp or has aborted.
func (t *root) returnBorrowedLock() {
	if lender := t.lender; lender != nil {
		t.lender = nil
		lender.borrowerCount--
		if lender.borrowerCount == 0 {
			lender.top.scheduleFinish()
		}
	}
}

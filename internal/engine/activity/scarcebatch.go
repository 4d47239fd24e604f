package activity

import (
	"context"
	"iter"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// Most batches that need an oversubscribed counter will fail, so only a drawn share of them *contend* for it. A contender
// sends its calls to scarce counters last, and so holds their stock only while it commits. Any other batch is a *follower*:
// it sends no call with a required decrease, and waits at its coordinator for the result of a probe (rule N15).

// maxProbedMagnitude bounds the delta and the floor of a follower's decrease, so that its threshold does not overflow.
const maxProbedMagnitude = 1 << 61

// callClass orders the calls of a scarceBatch.
type callClass uint8

const (
	classOther callClass = iota
	// classDecrease has a required decrease, and classScarce such a decrease, or a deferred increase, of a scarce counter.
	classDecrease
	classScarce
	classSent
)

// scarceBatch is a RunCalls that decreases an oversubscribed counter, or increases a scarce one.
type scarceBatch struct {
	activity  *Activity
	ctx       context.Context
	calls     []Call
	results   []Result
	classes   []callClass
	decreases []scarceDecrease
}

// iterateOperations yields the steps of an operation or a sequence, except a fallback.
func iterateOperations(c *Call) iter.Seq2[int, protocol.Operation] {
	return func(yield func(int, protocol.Operation) bool) {
		r := wire.Reader{Data: c.Arguments}
		for index := 0; (c.IsOperation || c.IsSequence) && r.HasMore() && r.Data[0] != protocol.FallbackMarker; index++ {
			if !yield(index, protocol.GetOperation(&r)) {
				return
			}
		}
	}
}

func (d *scarceDecrease) isOversubscribed() bool { return d.counter.contenderRatio < 1 }

// planScarceBatch returns nil if all calls start at once.
func (a *Activity) planScarceBatch(ctx context.Context, calls []Call, results []Result, decreases []scarceDecrease) *scarceBatch {
	t := a.tree
	if len(t.runtime.scarceCounters) == 0 || t.flags&(protocol.CallSnapshot|protocol.CallInteractive) != 0 || t.isSerial() || a.isHedged {
		return nil
	}
	if len(decreases) == 0 {
		return a.planIncreases(ctx, calls, results)
	}
	isOversubscribed := slices.ContainsFunc(decreases, func(d scarceDecrease) bool { return d.isOversubscribed() })
	if !isOversubscribed || a.hasRequiredFailure() {
		return nil
	}
	b := &scarceBatch{activity: a, ctx: ctx, calls: calls, results: results, classes: make([]callClass, len(calls)), decreases: decreases}
	for index := range calls {
		for _, operation := range iterateOperations(&calls[index]) {
			isScarce := b.usesScarceCounter(index, operation.Key)
			switch {
			case isScarce && !t.canProbe(&calls[index], &operation):
				return nil
			case isScarce:
				b.classes[index] = classScarce
			case operation.IsRequiredDecrease():
				b.classes[index] = max(b.classes[index], classDecrease)
			}
		}
	}
	return b
}

// planIncreases sends the increases of scarce counters last. One that stays pending while another call of its batch waits
// for a lock keeps all decreases of its counter undecided.
func (a *Activity) planIncreases(ctx context.Context, calls []Call, results []Result) (b *scarceBatch) {
	for index := range calls {
		if !a.tree.runtime.hasDeferredIncrease(&calls[index]) {
			continue
		}
		if b == nil {
			b = &scarceBatch{activity: a, ctx: ctx, calls: calls, results: results, classes: make([]callClass, len(calls))}
		}
		b.classes[index] = classScarce
	}
	return b
}

func (b *scarceBatch) usesScarceCounter(callIndex int, key protocol.Key) bool {
	id := counterID{shard: b.calls[callIndex].Shard, key: key}
	return slices.ContainsFunc(b.decreases, func(d scarceDecrease) bool { return d.counter.counterID == id })
}

// canProbe reports whether a probe may stand for operation, a step of call. It would wait for the tree's own writes.
func (t *tree) canProbe(call *Call, operation *protocol.Operation) bool {
	hasWrites := func(p participant) bool { return p.Shard == call.Shard && p.Flags&protocol.ParticipantHasWrites != 0 }
	isSmall := min(operation.Delta, operation.Floor) > -maxProbedMagnitude && operation.Floor < maxProbedMagnitude
	return operation.IsRequiredDecrease() && !operation.NoWait && isSmall && call.Timeout == 0 && !slices.ContainsFunc(t.participants, hasWrites)
}

// runRounds fills b.results.
func (b *scarceBatch) runRounds() {
	a := b.activity
	a.blockedCount++
	// A retry sends every call, in case its procedure needs the result of each step.
	mayOmitCalls := len(b.decreases) > 0 && !a.tree.root.isRetry
	if isContender := !mayOmitCalls || a.tree.drawContention(b.decreases); isContender {
		b.runClasses(classDecrease)
	} else {
		b.followProbes()
	}
	if mayOmitCalls && a.hasRequiredFailure() {
		b.failUnsentCalls(errWithdrawn)
	} else {
		b.runClasses(classScarce)
	}
	a.blockedCount--
	a.discardResultsIfFenced(b.results)
}

func (b *scarceBatch) inspectContext() (caller callerContext) {
	b.activity.tree.runtime.runUnlocked(func() { caller = b.activity.inspectContext(b.ctx) })
	return caller
}

// runClasses runs the unsent calls up to the class last.
func (b *scarceBatch) runClasses(last callClass) {
	var indexes []int
	var calls []Call
	for index, class := range b.classes {
		if class <= last {
			indexes, calls, b.classes[index] = append(indexes, index), append(calls, b.calls[index]), classSent
		}
	}
	if len(calls) == 0 {
		return
	}
	results, caller := make([]Result, len(calls)), b.inspectContext()
	b.activity.runCalls(&caller, calls, results)
	for position, index := range indexes {
		b.results[index] = results[position]
	}
}

// followProbes runs the calls without a required decrease. It fails the others, unless the counters have stock.
func (b *scarceBatch) followProbes() {
	a := b.activity
	a.addRequiredCount(1)
	f := a.joinProbes(b.decreases)
	defer f.leaveProbes()
	b.runClasses(classOther)
	caller := b.inspectContext()
	if a.hasRequiredFailure() {
		return
	}
	decrease, err := f.waitForVerdict(&caller, &b.calls[b.decreases[0].callIndex])
	if err == nil {
		return
	}
	a.recordRequiredFailure()
	if decrease == nil {
		b.failUnsentCalls(err)
		return
	}
	b.failUnsentCalls(errWithdrawn)
	b.results[decrease.callIndex] = newFailedStepResult(&b.calls[decrease.callIndex], decrease.stepIndex, err)
}

func (b *scarceBatch) failUnsentCalls(err *txerror.Error) {
	for index, class := range b.classes {
		if class != classSent {
			b.results[index], b.classes[index] = Result{Err: err}, classSent
		}
	}
}

// newFailedStepResult returns the result of call if the step at failedIndex has err, and the others are withdrawn.
func newFailedStepResult(call *Call, failedIndex int, err *txerror.Error) (result Result) {
	if call.IsOperation {
		return Result{Err: err}
	}
	for index := range iterateOperations(call) {
		stepErr := errWithdrawn
		if index == failedIndex {
			stepErr = err
		}
		result.Output = protocol.AppendStepResult(result.Output, nil, stepErr)
	}
	return result
}

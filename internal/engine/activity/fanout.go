package activity

import (
	"context"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/txerror"
)

// unreachableRetryAfter is the retry hint of a transaction that needs an unreachable shard.
const unreachableRetryAfter = time.Second

// maxFanOutFacts bounds the facts in all calls of one fan-out, which are encoded in one step.
const maxFanOutFacts = 1 << 20

// StartCalls starts calls, which run in parallel.
func (a *Activity) StartCalls(calls []Call) []*Child {
	children, r := make([]*Child, len(calls)), a.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	a.tree.rankByScarcity(a.tree.findScarceDecreases(calls))
	a.prepareFanOut(calls, &callerContext{})
	for index := range calls {
		children[index] = &Child{defersAcceptance: true}
		a.startProcedure(children[index], &calls[index], &callerContext{})
	}
	return children
}

// RunCalls runs calls in parallel and returns once they have finished or a is fenced. The end of ctx interrupts
// them. results must have a zero element for each call.
func (a *Activity) RunCalls(ctx context.Context, calls []Call, results []Result) {
	r, caller := a.tree.runtime, a.inspectContext(ctx)
	r.mutex.Lock()
	defer r.unlockEngine()
	decreases := a.tree.findScarceDecreases(calls)
	a.tree.rankByScarcity(decreases)
	if batch := a.planScarceBatch(ctx, calls, results, decreases); batch != nil {
		batch.runRounds()
	} else {
		a.runCalls(&caller, calls, results)
	}
}

// runCalls is one round of RunCalls. No Child reaches the caller, so a reply stores its result and frees its Child while
// that is in the cache.
func (a *Activity) runCalls(caller *callerContext, calls []Call, results []Result) {
	r := a.tree.runtime
	a.prepareFanOut(calls, caller)
	if len(calls) > narrowFanOut && !a.isFenced {
		r.wideBatchCallCount += len(calls) - narrowFanOut
		defer func() { r.wideBatchCallCount -= len(calls) - narrowFanOut }()
	}
	first, hasDecoder := len(a.children), false
	for index := range calls {
		c := r.childPool.Get()
		c.result, c.defersAcceptance = &results[index], calls[index].Decoder != nil
		hasDecoder = hasDecoder || c.defersAcceptance
		a.startProcedure(c, &calls[index], caller)
	}
	started := childRange{first: uint32(first), end: uint32(first + len(calls))}
	a.blockedCount++
	a.parkForChildren(caller, started)
	a.parkForFailureAck()
	a.prefetchResume(results)
	if hasDecoder && a.checkFence() == nil {
		a.decodeOutputs(a.getChildren(started), calls, results)
	}
	a.blockedCount--
	for index := 0; a.tree.outputBytes > 0 && index < len(results); index++ {
		a.tree.uncountOutput(results[index].Output)
	}
	for index, c := range a.getChildren(started) {
		if c != nil {
			results[index].Err = c.reportBatchResult(results[index].Err)
		}
	}
	a.discardResultsIfFenced(results)
}

func (a *Activity) discardResultsIfFenced(results []Result) {
	if err := a.checkFence(); err != nil {
		for index := range results {
			results[index] = Result{Err: err}
		}
	}
}

// decodeOutputs runs the decoders of the successful calls without the mutex, and stores every error in results.
func (a *Activity) decodeOutputs(children []*Child, calls []Call, results []Result) {
	for index, c := range children {
		if c != nil {
			c.isDecoding, results[index].Err = true, toError(c.err)
		}
	}
	a.tree.runtime.runUnlocked(func() {
		for index := range calls {
			if decoder := calls[index].Decoder; decoder != nil && results[index].Err == nil {
				results[index].Err = decoder.DecodeOutput(results[index].Output)
			}
		}
	})
}

// reportBatchResult reports the outcome of a call of RunCalls that has failed or has a decoder, and returns its error.
func (c *Child) reportBatchResult(decodeErr error) error {
	if decodeErr != nil && c.err == nil {
		c.rejectOutput(txerror.Convert(decodeErr))
	}
	_, err := c.reportResult()
	c.freeIfUnused()
	return toError(err)
}

// freeIfUnused recycles a call of RunCalls that has been accepted. Only one with an extra or a local activity
// can have other references.
func (c *Child) freeIfUnused() {
	if c.result != nil && c.outcome.IsAccepted() && c.outcome.IsKnown() && c.extra == nil && c.local == nil {
		r := c.parent.tree.runtime
		r.freedChildren = append(r.freedChildren, c)
	}
}

// prepareFanOut makes room for calls. It treats a fan-out to an unreachable shard as a lost call, before that
// takes locks at the other shards.
func (a *Activity) prepareFanOut(calls []Call, caller *callerContext) {
	t := a.tree
	if a.phase == phaseRunning {
		a.children = slices.Grow(a.children, len(calls))
	}
	if t.participants == nil && !t.isSnapshot() {
		t.participants = make([]participant, 0, len(calls)+1)
	}
	if len(t.knowledge)*len(calls) > maxFanOutFacts {
		t.fenceTree(txerror.New(txerror.InvalidArgument, "%d parallel calls would each carry the outcomes of %d ranges of children, above the limit %d in all",
			len(calls), len(t.knowledge), maxFanOutFacts))
	}
	if len(calls) > narrowFanOut && max(t.runtime.wideChildCount, t.runtime.wideBatchCallCount) >= maxWideChildren {
		// Otherwise each caller would hold thousands of failed children until its first ones have finished.
		t.fenceTree(errFanOutsFull)
	}
	if a.isHedged || caller.getTimeout(t) > 0 {
		return
	}
	env := t.runtime.env
	for index := range calls {
		if call := &calls[index]; call.Timeout == 0 && env.HasRole(call.Shard, topology.RoleShard) && env.Routes.IsUnreachable(call.Shard) && a.checkFence() == nil {
			cause := txerror.New(txerror.Unavailable, "shard %s has no reachable leader", env.Topology.GetGroup(call.Shard).Name)
			cause.RetryAfter = unreachableRetryAfter
			t.fenceTree(cause)
		}
	}
}

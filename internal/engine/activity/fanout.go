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

// Result is the outcome of one call of RunCalls.
type Result struct {
	Output []byte
	Err    error
}

// StartCalls starts calls, which run in parallel.
func (a *Activity) StartCalls(calls []Call) []*Child {
	children, r := make([]*Child, len(calls)), a.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	a.prepareFanOut(calls)
	for index := range calls {
		children[index] = a.startProcedure(&Child{}, &calls[index])
	}
	return children
}

// RunCalls runs calls in parallel and returns once they have settled or a is fenced. The end of ctx cancels
// them. results must have a zero element for each call.
//
// No Child reaches the caller, so a reply stores its result and frees its Child while that is in the cache.
func (a *Activity) RunCalls(ctx context.Context, calls []Call, results []Result) {
	r := a.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	a.prepareFanOut(calls)
	first := len(a.children)
	for index := range calls {
		c := r.childPool.Get()
		c.result = &results[index]
		a.startProcedure(c, &calls[index])
	}
	a.waitChildren(ctx, childRange{first: uint32(first), end: uint32(first + len(calls))})
	a.prefetchResume(results)
	if err := a.checkFence(); err != nil {
		for index := range calls {
			results[index] = Result{Err: err}
		}
		return
	}
	for index, failed := range a.children[first : first+len(calls)] {
		if failed != nil {
			failed.markObserved()
			results[index].Err = failed.err
		}
	}
}

// recycleChild frees a successful call of RunCalls. Only one with an extra can have other references.
func (r *Runtime) recycleChild(c *Child) {
	if c.result != nil && c.state == childSettled && c.err == nil && c.extra == nil {
		*c = Child{}
		r.childPool.Put(c)
	}
}

// prepareFanOut makes room for calls. It treats a fan-out to an unreachable shard as a lost call, before that
// takes locks at the other shards.
func (a *Activity) prepareFanOut(calls []Call) {
	t := a.tree
	if a.phase == phaseRunning {
		a.children = slices.Grow(a.children, len(calls))
	}
	if t.participants == nil && !t.isSnapshot() {
		t.participants = make([]participant, 0, len(calls)+1)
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

package activity

import (
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// PrefetchReplies prefetches what HandleReply needs, one level of pointers at a time.
func (r *Runtime) PrefetchReplies(replies []protocol.Reply) {
	type target struct {
		caller     *Activity
		childIndex int
	}
	for index := range replies {
		r.activities.roots.Prefetch(replies[index].Activity.Transaction)
	}
	targets, nestedIDs := make([]target, 0, 16), make([]*protocol.ActivityID, 0, 16)
	for index := range replies {
		id := &replies[index].Activity
		t := r.activities.roots.Get(id.Transaction)
		if t != nil {
			prefetch.Value(&t.replyState)
		}
		if t != nil && len(id.Path) == 1 {
			prefetch.Value(&t.top.parentState)
			targets = append(targets, target{caller: &t.top, childIndex: int(id.Path[0])})
		} else {
			nestedIDs = append(nestedIDs, id)
		}
	}
	for _, id := range nestedIDs {
		if t := r.activities.roots.Get(id.Transaction); t != nil && t.localCaller != nil {
			prefetch.Value(t.localCaller)
		}
	}
	for _, id := range nestedIDs {
		path, childIndex := id.Path.GetParent()
		if caller := r.activities.findCaller(protocol.ActivityID{Transaction: id.Transaction, Path: path}); caller != nil {
			prefetch.Value(caller)
			targets = append(targets, target{caller: caller, childIndex: int(childIndex)})
		}
	}
	for _, t := range targets {
		if children := t.caller.children; t.childIndex < len(children) {
			prefetch.Value(&children[t.childIndex])
		}
		if participants := t.caller.tree.participants; len(participants) < cap(participants) {
			prefetch.Slice(participants[len(participants) : len(participants)+1])
		}
	}
	for _, t := range targets {
		if children := t.caller.children; t.childIndex < len(children) {
			prefetch.Value(children[t.childIndex])
		}
	}
}

// PrefetchState implements shard.PrefetchingWaiter.
func (t *tree) PrefetchState(level int) {
	if level == 0 {
		prefetch.Value(t)
	} else {
		t.registration.PrefetchLeave()
	}
}

// prefetchResume prefetches what the task of a uses when it resumes after a round trip.
func (a *Activity) prefetchResume(results []Result) {
	prefetch.Slice(results)
	prefetch.Slice(a.children)
	prefetch.Slice(a.tree.participants)
	prefetch.Value(a.tree.root)
	for index := range results {
		prefetch.Slice(results[index].Output)
	}
}

// prefetchFutures prefetches the children of a, whose task has waited for one and will probably wait for the others.
func (a *Activity) prefetchFutures() {
	prefetch.Slice(a.tree.participants)
	if len(a.children) > pooledFanOut {
		return
	}
	for _, c := range a.children {
		prefetch.Value(c)
	}
}

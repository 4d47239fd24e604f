package activity

import (
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// PrefetchReplies prefetches what HandleReply needs for the replies to roots, one level of pointers at a time.
func (r *Runtime) PrefetchReplies(replies []protocol.Reply) {
	type target struct {
		root       *root
		childIndex int
	}
	for index := range replies {
		r.activities.roots.Prefetch(replies[index].Activity.Transaction)
	}
	targets := make([]target, 0, 16)
	for index := range replies {
		id := &replies[index].Activity
		if t := r.activities.roots.Get(id.Transaction); t != nil && len(id.Path) == 1 {
			prefetch.Value(&t.replyState)
			prefetch.Value(&t.top.parentState)
			targets = append(targets, target{root: t, childIndex: int(id.Path[0])})
		}
	}
	for _, t := range targets {
		if children := t.root.top.children; t.childIndex < len(children) {
			prefetch.Value(&children[t.childIndex])
		}
		if participants := t.root.participants; len(participants) < cap(participants) {
			prefetch.Slice(participants[len(participants) : len(participants)+1])
		}
	}
	for _, t := range targets {
		if children := t.root.top.children; t.childIndex < len(children) {
			prefetch.Value(children[t.childIndex])
		}
	}
}

// PrefetchState implements shard.PrefetchingWaiter.
func (t *tree) PrefetchState(level int) {
	if level == 0 {
		prefetch.Value(t)
	} else {
		t.residency.PrefetchLeave()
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

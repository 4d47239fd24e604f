package shard

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// AddCallee records that a tracked activity is about to call shard (rule F8).
func (r *ActivityRegistration) AddCallee(shard ident.GroupID) {
	t := r.transaction
	long := t.getLongState()
	if long.calleeCounts == nil {
		long.calleeCounts = map[ident.GroupID]int{}
		for _, restored := range long.callees {
			long.calleeCounts[restored] = 1
		}
	}
	long.calleeCounts[shard]++
	if long.calleeCounts[shard] == 1 {
		long.callees, t.isHeaderDirty = append(long.callees, shard), true
		if t.isMember() {
			t.origin.cohort.addMember(t)
		}
	}
}

// RemoveCallee undoes the AddCallee of a call that has passed no data.
func (r *ActivityRegistration) RemoveCallee(shard ident.GroupID) {
	if r.transaction == nil || r.transaction.long == nil || r.transaction.long.calleeCounts[shard] == 0 {
		return
	}
	long := r.transaction.long
	long.calleeCounts[shard]--
	if long.calleeCounts[shard] == 0 {
		// An acknowledgement that waits for its entry shares the list. An empty one is not nil, so that rounds report it.
		long.callees = slices.DeleteFunc(slices.Clone(long.callees), func(callee ident.GroupID) bool { return callee == shard })
	}
}

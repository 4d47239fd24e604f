package lock

import (
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// PrefetchLevels is the number of levels of the Prefetch methods. Each level reads only what the earlier
// ones have prefetched, and level 0 reads the receiver.
const PrefetchLevels = 3

// PrefetchGrant prefetches one level of what a grant to a transaction, and its vote, touch.
func (r *Record) PrefetchGrant(id ident.TransactionID, level int) {
	switch locks := r.locks; {
	case locks == nil:
	case level == 0:
		prefetch.Value(locks)
	case level == 1:
		locks.prefetchTables(id.Coordinator)
		locks.others.first.prefetchLinks()
	default:
		if index := locks.writerGroups.findIndex(id.Coordinator, id.Term); index >= 0 {
			locks.writerGroups.slots[index].first.prefetchLinks()
		}
	}
}

// PrefetchWriters prefetches one level of what FindUndecidedWriter touches.
func (r *Record) PrefetchWriters(level int) {
	switch locks := r.locks; {
	case locks == nil:
	case level == 0:
		prefetch.Value(locks)
	case level == 1:
		prefetch.Slice(locks.writerGroups.slots)
	}
}

// PrefetchRelease prefetches one level of what Commit and Release touch.
func (t *Transaction) PrefetchRelease(level int) {
	for _, h := range t.holders[:min(len(t.holders), maxUnindexedHolders)] {
		holderLevel := level
		if h == &t.inlineHolder {
			holderLevel++
		}
		switch holderLevel {
		case 0:
			prefetch.Value(h)
		case 1:
			prefetch.Value(h.record)
			prefetch.Value(h.entries.only.value)
			if prefetch.Value(h.locks); h.next != h {
				h.previous.prefetchLinks()
				h.next.prefetchLinks()
			}
		case 2:
			h.locks.prefetchTables(t.ID.Coordinator)
			if value := h.entries.only.value; value != nil {
				prefetch.Slice(value.Bytes)
			}
		}
	}
}

// prefetchLinks does nothing if h is nil.
func (h *holder) prefetchLinks() {
	if h != nil {
		prefetch.Value(&h.previous)
	}
}

func (l *recordLocks) prefetchTables(coordinator ident.GroupID) {
	if groups := &l.writerGroups; len(groups.slots) > len(groups.inlineSlots) {
		prefetch.Value(&groups.slots[groups.getHomeIndex(coordinator)])
	}
	if l.floors.otherCount > 0 {
		prefetch.Value(l.floors.others)
	}
}

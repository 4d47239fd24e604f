package lock

import (
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// maxUnindexedFailures is the number of failures up to which each visits every lock of its transaction.
const maxUnindexedFailures = 16

// subtreeIndex has, for each activity but the root, the records on which it or a descendant was granted a lock.
// Only an ancestor of that owner inherits, which needs no update. A record may repeat, or be unlocked since.
type subtreeIndex map[ident.Path][]*Record

func (x subtreeIndex) addGrant(owner ident.Path, record *Record) {
	for ; owner != ""; owner, _ = owner.GetParent() {
		x[owner] = append(x[owner], record)
	}
}

func (t *Transaction) buildSubtreeIndex() {
	t.subtrees = subtreeIndex{}
	for _, h := range t.holders {
		for index := range h.entries {
			t.subtrees.addGrant(h.entries[index].owner, h.record)
		}
	}
}

// applyFailure undoes or removes the locks of t that failure covers, and reports whether there were any.
func (table *Table) applyFailure(t *Transaction, failure nesting.Fact) (hasLostLocks bool) {
	change := func(h *holder) bool {
		isCovered := h.applyFailure(failure)
		hasLostLocks = hasLostLocks || isCovered
		return isCovered
	}
	if t.failureCount < maxUnindexedFailures {
		t.failureCount++
	} else if t.subtrees == nil {
		t.buildSubtreeIndex()
	}
	if t.subtrees == nil || int64(failure.Last-failure.First) >= int64(len(t.holders)) {
		table.changeHolders(t, change)
		return hasLostLocks
	}
	for offset := range failure.Last - failure.First + 1 {
		for _, record := range t.subtrees[failure.Parent.AppendChild(failure.First+offset)] {
			if h := t.findHolder(record); h != nil && change(h) {
				table.updateHolder(h)
			}
		}
	}
	t.updateCounts()
	return hasLostLocks
}

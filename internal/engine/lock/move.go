package lock

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A split moves the locks on some records to another table (rule S4). A range may contain records of both, so its lock
// stays and is copied.

// KeyFilter selects records. It is never passed the key of a range.
type KeyFilter func(protocol.Key) bool

// HasMutationOn reports whether t has a write, a delta or an exclusive lock on a selected record.
func (t *Transaction) HasMutationOn(selects KeyFilter) bool {
	return slices.ContainsFunc(t.holders, func(h *holder) bool {
		return h.summary.writers+h.summary.adders > 0 && selects(h.record.Key)
	})
}

// HasLockToMove reports whether t has a lock on a selected record, or on any range.
func (t *Transaction) HasLockToMove(selects KeyFilter) bool {
	return slices.ContainsFunc(t.holders, func(h *holder) bool { return h.record.isRange() || selects(h.record.Key) })
}

// AppendMovedChanges appends to moved the logged changes from which Restore rebuilds the locks that HasLockToMove selects.
func AppendMovedChanges(moved, changes []byte, selects KeyFilter) ([]byte, error) {
	r := &wire.Reader{Data: changes}
	for r.HasMore() {
		start := r.Data
		c := readChange(r)
		if r.Err == nil && (c.header == changeFact || c.key.Space == protocol.SpaceRange || selects(c.key)) {
			moved = append(moved, start[:len(start)-len(r.Data)]...)
		}
	}
	return moved, r.Err
}

// RemoveLocks removes the locks of t on the selected records. The caller logs the changes of t.
func (table *Table) RemoveLocks(t *Transaction, selects KeyFilter) {
	for _, h := range slices.Backward(t.holders) {
		if !h.record.isRange() && selects(h.record.Key) {
			table.logRemoval(t, h.record.Key)
			h.entries = entrySet{}
			table.updateHolder(h)
		}
	}
}

// Withdraw takes a request out of its queue, so that the caller may repeat its access. It reports false, and changes
// nothing, if the request is in no queue.
func (table *Table) Withdraw(request *Request) (wasQueued bool) {
	if !request.isQueued {
		return false
	}
	table.Cancel(request)
	*request = Request{Access: request.Access, OnFinish: request.OnFinish}
	return true
}

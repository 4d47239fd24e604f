package lock

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

func (table *Table) newConflict(access *Access, state string) *txerror.Error {
	return txerror.New(txerror.Conflict, "record %q at shard %s %s%s", access.Record.Key.Name, table.ShardName, state, access.describeHolder())
}

// newWaitError is newConflict for a request that may wait no longer. The retries of a scarce counter's decreases would double its load.
func (table *Table) newWaitError(request *Request, state string) *txerror.Error {
	if request.Record.IsScarce() && request.Operation.IsRequiredDecrease() {
		err := protocol.NewOversubscribedError(request.Record.Key.Name, table.ShardName)
		err.Message += request.describeHolder()
		return err
	}
	return table.newConflict(&request.Access, state)
}

// DescribeHolder returns a suffix for a message that names a transaction which the request waits for, or "".
func (r *Request) DescribeHolder() string {
	if !r.isQueued {
		return ""
	}
	return r.describeHolder()
}

// describeHolder selects among the first maxQuestionedHolders.
func (a *Access) describeHolder() string {
	if a.Record.locks == nil {
		return ""
	}
	var selected *holder
	count := 0
	for h := range a.Record.locks.iterateHolders() {
		if h.transaction != a.Transaction && (selected == nil || compareHolders(h, selected) < 0) {
			selected = h
		}
		count++
		if count == maxQuestionedHolders {
			break
		}
	}
	if selected == nil {
		return ""
	}
	return " (held by transaction " + selected.transaction.ID.String() + ")"
}

// compareHolders puts those first that will not end by themselves, and then the oldest.
func compareHolders(left, right *holder) int {
	return cmp.Or(cmp.Compare(right.summary.inDoubt, left.summary.inDoubt), cmp.Compare(right.summary.idle, left.summary.idle),
		left.transaction.compareAge(right.transaction))
}

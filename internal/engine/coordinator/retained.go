package coordinator

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// An interactive transaction's commit can be looked up until the first or second limit is reached. The third applies
// to the handles of its subtransactions.
const (
	retentionPeriod       = time.Hour
	maxRetainedCount      = 200_000
	maxRetainedNonceCount = 1 << 20
)

// Retained is the commit of an interactive transaction.
type Retained struct {
	ID        ident.TransactionID
	Timestamp clock.Timestamp
	// Secret is the part of the token that all the transaction's handles share.
	Secret uint64
	// AbortedNonces is sorted, and identifies the handles of the subtransactions that did not commit.
	AbortedNonces []uint64
	// HasDroppedNonces reports that AbortedNonces was not empty, and is no longer known.
	HasDroppedNonces bool
}

// IsAborted reports whether the transaction committed without the subtransaction whose handle has nonce.
func (r *Retained) IsAborted(nonce uint64) bool {
	_, isAborted := slices.BinarySearch(r.AbortedNonces, nonce)
	return isAborted
}

// putRetained writes a whole record.
func putRetained(w *wire.Writer, retained Retained) {
	kind := recordRetained
	if len(retained.AbortedNonces) > 0 {
		kind = recordRetainedWithAborts
	} else if retained.HasDroppedNonces {
		kind = recordRetainedRoot
	}
	w.PutByte(kind)
	protocol.PutTransactionID(w, retained.ID)
	protocol.PutTimestamp(w, retained.Timestamp)
	w.PutFixed(retained.Secret)
	if kind == recordRetainedWithAborts {
		wire.PutList(w, retained.AbortedNonces, (*wire.Writer).PutFixed)
	}
}

func readRetained(kind byte, r *wire.Reader) Retained {
	retained := Retained{ID: protocol.GetTransactionID(r), Timestamp: protocol.GetTimestamp(r), Secret: r.GetFixed()}
	retained.HasDroppedNonces = kind == recordRetainedRoot
	if kind == recordRetainedWithAborts {
		retained.AbortedNonces = wire.GetList(r, (*wire.Reader).GetFixed)
	}
	return retained
}

type retainedCommits struct {
	byID  map[ident.TransactionID]Retained
	order container.Queue[ident.TransactionID]
	// forgotten is the highest ID that has been dropped. Above it, an absent ID did not commit.
	forgotten ident.TransactionID
	// nonceOrder has the elements of order that have nonces, and nonceCount is the number of those.
	nonceOrder container.Queue[ident.TransactionID]
	nonceCount int
}

func (c *retainedCommits) addCommit(retained Retained) {
	if c.byID == nil {
		c.byID = map[ident.TransactionID]Retained{}
	}
	c.byID[retained.ID] = retained
	c.order.Push(retained.ID)
	if len(retained.AbortedNonces) > 0 {
		c.nonceOrder.Push(retained.ID)
		c.nonceCount += len(retained.AbortedNonces)
	}
}

// trimNonces keeps the subtransactions of one client from evicting the commits of others.
func (c *retainedCommits) trimNonces() {
	for c.nonceCount > maxRetainedNonceCount {
		c.dropOldestNonces()
	}
}

func (c *retainedCommits) dropOldestNonces() {
	retained := c.byID[c.nonceOrder.Pop()]
	c.nonceCount -= len(retained.AbortedNonces)
	retained.AbortedNonces, retained.HasDroppedNonces = nil, true
	c.byID[retained.ID] = retained
}

// trimCommits drops the commits before cutoff. Replicas may have different cutoffs, because each has its own forgotten.
func (c *retainedCommits) trimCommits(cutoff clock.Timestamp) {
	for c.order.GetLength() > maxRetainedCount || c.nonceCount > maxRetainedNonceCount ||
		(c.order.GetLength() > 0 && c.byID[*c.order.Get(0)].Timestamp < cutoff) {
		id := c.order.Pop()
		if len(c.byID[id].AbortedNonces) > 0 {
			c.dropOldestNonces()
		}
		delete(c.byID, id)
		if id.Compare(c.forgotten) > 0 {
			c.forgotten = id
		}
	}
}

// FindOutcome returns the outcome of an interactive transaction that has no Entry. It is
// OutcomeOpen for one of a later term, of which this leader knows nothing.
func (l *Leader) FindOutcome(id ident.TransactionID) (protocol.Outcome, Retained) {
	if retained, isCommitted := l.replica.retained.byID[id]; isCommitted {
		return protocol.OutcomeCommitted, retained
	}
	return l.GetPresumedOutcome(id), Retained{}
}

// GetPresumedOutcome returns the result that FindOutcome has unless the commit of id is retained.
func (l *Leader) GetPresumedOutcome(id ident.TransactionID) protocol.Outcome {
	switch commits := &l.replica.retained; {
	case id.Term > l.term:
		return protocol.OutcomeOpen
	case id.Compare(commits.forgotten) <= 0:
		return protocol.OutcomeUnknown
	default:
		return protocol.OutcomeAborted
	}
}

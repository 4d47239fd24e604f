package coordinator

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/hashindex"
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

// retainedEntry is a Retained without its nonces. Every replica keeps up to maxRetainedCount, so it is small.
type retainedEntry struct {
	id        ident.TransactionID
	timestamp clock.Timestamp
	secret    uint64
}

// numberMask makes the numbers of the entries wrap. A reference of the index is such a number plus 1.
const numberMask = 1<<31 - 1

type retainedCommits struct {
	// entries is in the order of the log, and its first element has the number firstNumber.
	entries     container.Queue[retainedEntry]
	firstNumber uint32
	index       hashindex.Index
	// forgotten is the highest ID that has been dropped. Above it, an absent ID did not commit.
	forgotten ident.TransactionID
	// nonces has the AbortedNonces that are not empty, and nil for Retained.HasDroppedNonces.
	nonces map[ident.TransactionID][]uint64
	// nonceOrder has the IDs of the entries that have nonces, and nonceCount is the number of those.
	nonceOrder container.Queue[ident.TransactionID]
	nonceCount int
}

func hashRetainedID(id ident.TransactionID) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((uint64(id.Term)*multiplier + id.Sequence) * multiplier >> 32)
}

func (c *retainedCommits) getReference(offset int) uint32 {
	return (c.firstNumber+uint32(offset))&numberMask + 1
}

func (c *retainedCommits) getOffset(reference uint32) int {
	return int((reference - 1 - c.firstNumber) & numberMask)
}

func (c *retainedCommits) getCount() int { return c.entries.GetLength() }

// getCommit returns the commit at offset from the oldest.
func (c *retainedCommits) getCommit(offset int) Retained {
	entry := c.entries.Get(offset)
	nonces, hasNonces := c.nonces[entry.id]
	return Retained{ID: entry.id, Timestamp: entry.timestamp, Secret: entry.secret, AbortedNonces: nonces, HasDroppedNonces: hasNonces && nonces == nil}
}

func (c *retainedCommits) findCommit(id ident.TransactionID) (retained Retained, exists bool) {
	reference := c.index.Find(hashRetainedID(id), func(reference uint32) bool { return c.entries.Get(c.getOffset(reference)).id == id })
	if reference == 0 {
		return Retained{}, false
	}
	return c.getCommit(c.getOffset(reference)), true
}

func (c *retainedCommits) addCommit(retained Retained) {
	c.index.Insert(hashRetainedID(retained.ID), c.getReference(c.getCount()))
	c.entries.Push(retainedEntry{id: retained.ID, timestamp: retained.Timestamp, secret: retained.Secret})
	if c.nonces == nil {
		c.nonces = map[ident.TransactionID][]uint64{}
	}
	if len(retained.AbortedNonces) > 0 {
		c.nonces[retained.ID] = retained.AbortedNonces
		c.nonceOrder.Push(retained.ID)
		c.nonceCount += len(retained.AbortedNonces)
	} else if retained.HasDroppedNonces {
		c.nonces[retained.ID] = nil
	}
}

// trimNonces keeps the subtransactions of one client from evicting the commits of others.
func (c *retainedCommits) trimNonces() {
	for c.nonceCount > maxRetainedNonceCount {
		c.dropOldestNonces()
	}
}

func (c *retainedCommits) dropOldestNonces() {
	id := c.nonceOrder.Pop()
	c.nonceCount -= len(c.nonces[id])
	c.nonces[id] = nil
}

// trimCommits drops the commits before cutoff. Replicas may have different cutoffs, because each has its own forgotten.
func (c *retainedCommits) trimCommits(cutoff clock.Timestamp) {
	for c.getCount() > maxRetainedCount || c.nonceCount > maxRetainedNonceCount || (c.getCount() > 0 && c.entries.Get(0).timestamp < cutoff) {
		id := c.entries.Pop().id
		c.index.Delete(hashRetainedID(id), c.getReference(0))
		c.firstNumber++
		if len(c.nonces[id]) > 0 {
			c.dropOldestNonces()
		}
		delete(c.nonces, id)
		if id.Compare(c.forgotten) > 0 {
			c.forgotten = id
		}
	}
	c.index.Shrink()
}

// FindOutcome returns the outcome of an interactive transaction that has no Entry. It is
// OutcomeOpen for one of a later term, of which this leader knows nothing.
func (l *Leader) FindOutcome(id ident.TransactionID) (protocol.Outcome, Retained) {
	if retained, isCommitted := l.replica.retained.findCommit(id); isCommitted {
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

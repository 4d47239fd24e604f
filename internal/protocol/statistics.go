package protocol

import (
	"reflect"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Usage is what the transactions of one coordinator and term hold on one node. Snapshot
// transactions have Coordinator 0.
type Usage struct {
	Coordinator ident.GroupID
	Term        uint32
	// Roots counts the open top-level transactions that the node hosts.
	Roots int
	// Activities counts the procedures that have started and not returned.
	Activities int
	// LockHolders counts the (transaction, shard) pairs with locks, at the shards that the node leads.
	LockHolders int
	// InDoubt counts the LockHolders whose locks are in-doubt intents.
	InDoubt int
	// OldestAge is the highest age among the lock holders that reached each shard first.
	OldestAge time.Duration
	// IsUnextended reports that the term's extension rounds no longer reach a shard with some of the LockHolders.
	IsUnextended bool
}

// Traffic counts what a node has sent.
type Traffic struct{ Messages, Bytes uint64 }

// Counters are cumulative since the node started.
type Counters struct {
	Commits, Aborts, Calls, Conflicts, Preemptions uint64
	// ExpiredActivities counts activities that were fenced by their quiesce time.
	ExpiredActivities uint64
	// ExpiredLockHolders and RevokedLockHolders count releases without an outcome from the coordinator.
	ExpiredLockHolders, RevokedLockHolders uint64
	RefusedRequests                        uint64
	Frames, DroppedFrames                  uint64
	// SocketFrames counts the frames and bundles passed to a connection, and RelayedFrames the forwarded frames of other nodes.
	SocketFrames, RelayedFrames uint64
	// Elements counts the node's own messages that left in hop batches.
	Elements uint64
	// Sent is all traffic; Extension is the part that belongs to extension rounds. A hop batch is one message at each hop, and
	// the bytes of an element count at its origin.
	Sent, Extension Traffic
	// OffloadedRequests counts the new transactions that were sent to a neighbour because a node was slow or busy.
	OffloadedRequests uint64
	// LockWaits counts the operations that waited for a lock.
	LockWaits uint64
	// Probes counts the probes of scarce counters (rule N15).
	Probes uint64
	// RepeatedSnapshots counts the runs of snapshot transactions after the first of their request (rule N1).
	RepeatedSnapshots uint64
	// CopyHits counts the calls that the node's copies of replicated counters answered, and CopyMisses those that they could not (rule N16).
	CopyHits, CopyMisses uint64
	// FeedEvents counts the events that the node has returned to consumers of the change feed.
	FeedEvents uint64
	// AbortsByCode divides Aborts by the code of their cause.
	AbortsByCode [txerror.Unimplemented + 1]uint64
	// These have the time from admission to commit of each committed attempt.
	OneShotDuration, InteractiveDuration, SnapshotDuration Histogram
	// AbortCleanup has the time from each abort until its root released the locks. OrphanCleanup has, for each
	// lock holder that a shard released as expired, revoked or in doubt, the time since its last call or extension.
	AbortCleanup, OrphanCleanup Histogram
}

// Add adds every field of other to c.
func (c *Counters) Add(other *Counters) {
	addNumbers(reflect.ValueOf(c).Elem(), reflect.ValueOf(other).Elem())
}

func addNumbers(sum, term reflect.Value) {
	switch sum.Kind() {
	case reflect.Struct:
		for index := range sum.NumField() {
			addNumbers(sum.Field(index), term.Field(index))
		}
	case reflect.Array:
		for index := range sum.Len() {
			addNumbers(sum.Index(index), term.Index(index))
		}
	case reflect.Float64:
		sum.SetFloat(sum.Float() + term.Float())
	default:
		sum.SetUint(sum.Uint() + term.Uint())
	}
}

// Package inspection defines the copies of engine state that operator commands show.
//
// Invariant: a value shares no mutable memory with the engine, so it may be used without the engine's
// mutex. Its times are relative to the fence clock of the node that made it.
package inspection

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Root is a top-level transaction at its coordinator's leader.
type Root struct {
	ID ident.TransactionID
	// Procedure is empty in an interactive transaction, and Principal in a one-shot one.
	Procedure, Principal string
	// State is "running", "preparing", "committing" or "aborting".
	State         string
	IsInteractive bool
	// Age includes the earlier attempts of a retried transaction.
	Age, QuiesceIn time.Duration
	// RenewIn and TimeoutIn are nil if the transaction has no such limit.
	RenewIn, TimeoutIn *time.Duration
	ShardCount         int
	// Cause is why the transaction is aborting.
	Cause *txerror.Error
}

// Activity is an unfinished activity, as its own node or its caller's node sees it.
type Activity struct {
	Path      ident.Path
	Procedure string
	// State is "running", "ending", "fenced" or "replying" at the activity's node, and "unsent",
	// "sent" or "quiescing" at its caller's.
	State string
	// IsHosted reports that the activity's own node made the copy.
	IsHosted bool
	// Node is 0 in an unsent call. Shard is 0 in a root and its local children.
	Node          ident.NodeID
	Shard         ident.GroupID
	QuiesceIn     time.Duration
	IsLongRunning bool
	Cause         *txerror.Error
}

// Holder is a transaction at one shard.
type Holder struct {
	ID    ident.TransactionID
	Shard ident.GroupID
	// State is "unprepared", "prepared", "revoked" or "in-doubt".
	State         string
	IsInteractive bool
	Age           time.Duration
	// ReleaseIn is nil if locks do not expire.
	ReleaseIn   *time.Duration
	RecordCount int
}

// Lock is what one activity holds on a record, or waits for.
type Lock struct {
	Holder Holder
	Owner  ident.Path
	Key    protocol.Key
	// Mode is "shared", "exclusive", "escrow" or ModeRange.
	Mode     string
	RangeEnd protocol.Key
	// Value is the tentative value, if the activity has written one.
	Value *protocol.Value
	Delta int64
	// WaitTime and TimeoutIn describe a wait.
	IsWaiting           bool
	WaitTime, TimeoutIn time.Duration
}

// Record is a record that has holders or waiters.
type Record struct {
	Shard ident.GroupID
	Key   protocol.Key
	// Value is the committed value.
	Value protocol.Value
	// HolderCount and WaiterCount include those that Locks omits.
	HolderCount, WaiterCount int
	Locks                    []Lock
}

// Transaction is what one node has of a transaction.
type Transaction struct {
	// Root is nil unless the node hosts it.
	Root       *Root
	Activities []Activity
	Holders    []Holder
	Locks      []Lock
	// IsTruncated reports that Activities or Locks omits elements.
	IsTruncated bool
}

// AppendBounded appends element to *list and returns true, unless the list has limit elements.
func AppendBounded[T any](list *[]T, element T, limit int) bool {
	if len(*list) >= limit {
		return false
	}
	*list = append(*list, element)
	return true
}

// ModeRange is a shared lock on the keys from Lock.Key to below Lock.RangeEnd.
const ModeRange = "range"

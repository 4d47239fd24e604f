package inspection

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The kinds of an ExportedItem.
const (
	// KindRecord is a committed record of a shard.
	KindRecord = "record"
	// KindIntent is a write of a transaction whose outcome the shard has not logged.
	KindIntent = "intent"
	// KindDecision is a commit that a coordinator still retains.
	KindDecision = "decision"
	// KindGap is an interval whose transactions may be partly installed.
	KindGap = "gap"
)

// ExportedItem is one part of a replica's state.
type ExportedItem struct {
	Kind string
	// Key is nil for a decision, and Value also for an intent that only adds Delta.
	Key         *protocol.Key
	Value       *protocol.Value
	Delta       int64
	Transaction ident.TransactionID
	Owner       ident.Path
	Timestamp   clock.Timestamp
}

package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

// ErrViewLost matches the error of a read from a view that is not open.
var ErrViewLost = &txerror.Error{Code: txerror.NotFound, Reason: "snapshot_lost", Message: "snapshot lost"}

// ViewID identifies a view at every shard. A shard has at most one view for each token.
type ViewID struct {
	Token     uint64
	Timestamp clock.Timestamp
	// AttemptIndex counts the client's earlier attempts to pin the view. Only a pin compares it.
	AttemptIndex uint32
}

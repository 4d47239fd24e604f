package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Loss is a forced recovery of a coordinator, whose log may lack the decisions above From of the terms below MinTerm.
type Loss struct {
	MinTerm uint64
	From    clock.Timestamp
}

// GetLastLossTerm returns the MinTerm of the last element of losses, or 0.
func GetLastLossTerm(losses []Loss) uint64 {
	if len(losses) == 0 {
		return 0
	}
	return losses[len(losses)-1].MinTerm
}

// PutLoss writes loss.
func PutLoss(w *wire.Writer, loss Loss) {
	w.PutUint(loss.MinTerm)
	PutTimestamp(w, loss.From)
}

// ReadLoss is the inverse of PutLoss.
func ReadLoss(r *wire.Reader) Loss { return Loss{MinTerm: r.GetUint(), From: GetTimestamp(r)} }

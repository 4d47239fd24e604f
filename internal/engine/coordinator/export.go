package coordinator

import (
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ExportState passes to visit each commit that a shard has yet to acknowledge, or that a client can still look up.
func (c *Replica) ExportState(visit func(inspection.ExportedItem) error) error {
	timestamps := map[ident.TransactionID]clock.Timestamp{}
	for offset := range c.retained.getCount() {
		retained := c.retained.getCommit(offset)
		timestamps[retained.ID] = retained.Timestamp
	}
	for _, queue := range c.undelivered.getQueues() {
		for index := range queue.GetLength() {
			commit := queue.Get(index).commit
			timestamps[ident.TransactionID{Coordinator: c.group, Term: commit.Term, Sequence: commit.Sequence}] = commit.Timestamp
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(timestamps), ident.TransactionID.Compare) {
		item := inspection.ExportedItem{Kind: inspection.KindDecision, Transaction: id, Timestamp: timestamps[id]}
		if err := visit(item); err != nil {
			return err
		}
	}
	return nil
}

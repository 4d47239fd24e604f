package coordinator

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxLossCount bounds Replica.losses, which every Outcomes message repeats.
const maxLossCount = 8

// logLosses precedes a leader's first message. After a forced recovery that may have lost decisions, it records where
// the remaining log ends, from which the shards derive their gaps (package gap).
func (l *Leader) logLosses() {
	c := l.replica
	descriptor := &l.env.Topology.GetGroup(c.group).Descriptor
	if descriptor.MinTerm > protocol.GetLastLossTerm(c.losses) {
		loss := protocol.Loss{MinTerm: descriptor.MinTerm, From: max(c.closed, c.promised)}
		if descriptor.MayLackOldData() {
			loss.From = 0
		}
		c.losses = appendLoss(c.losses, loss)
	}
	// The loss may be in memory from an earlier term whose entry did not commit.
	if len(c.losses) > 0 {
		wire.PutList(l.batcher.BeginRecord(recordLosses), c.losses, protocol.PutLoss)
	}
}

// appendLoss merges the two oldest losses above maxLossCount, which can only widen a gap.
func appendLoss(losses []protocol.Loss, loss protocol.Loss) []protocol.Loss {
	losses = append(losses, loss)
	if len(losses) > maxLossCount {
		losses[1].From = min(losses[0].From, losses[1].From)
		losses = slices.Delete(losses, 0, 1)
	}
	return losses
}

// putLossState writes the records of a checkpoint from which a shard detects a gap.
func (c *Replica) putLossState(w *wire.Writer) {
	for shard, closed := range c.undelivered.lastAcks {
		if closed != 0 {
			w.PutByte(recordAck)
			protocol.PutGroup(w, ident.GroupID(shard))
			protocol.PutTimestamp(w, closed)
		}
	}
	if len(c.losses) > 0 {
		w.PutByte(recordLosses)
		wire.PutList(w, c.losses, protocol.PutLoss)
	}
}

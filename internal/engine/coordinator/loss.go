package coordinator

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxLossCount bounds Replica.losses, which every Outcomes message repeats.
const maxLossCount = 8

// logLosses precedes a leader's first message. After a forced recovery that may have lost decisions, it records the start
// of the plan's gap, or else the end of the remaining log, with which the shards compare their logs (package gap).
func (l *Leader) logLosses() {
	c, layout := l.replica, l.env.Topology
	if minTerm, loggedTerm := layout.GetGroup(c.group).Descriptor.MinTerm, protocol.GetLastLossTerm(c.losses); minTerm > loggedTerm {
		_, from := l.env.PlannedLosses[c.group].FillUnknown(minTerm, len(layout.Groups)).FindGap(loggedTerm, c.group)
		c.losses = appendLoss(c.losses, protocol.Loss{MinTerm: minTerm, From: min(from, max(c.closed, c.promised))})
	}
	// The loss may be in memory from an earlier term whose entry did not commit.
	if len(c.losses) > 0 {
		wire.PutList(l.batcher.BeginRecord(recordLosses), c.losses, protocol.PutLoss)
	}
}

// GetSettled returns a timestamp up to which the applied entries have every decision.
func (c *Replica) GetSettled() clock.Timestamp { return c.closed }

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

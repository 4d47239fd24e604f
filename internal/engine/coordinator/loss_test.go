package coordinator

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

func TestMergedLossesKeepEarliestTimestamp(t *testing.T) {
	var losses []protocol.Loss
	for number := 1; number <= 2*maxLossCount; number++ {
		losses = appendLoss(losses, protocol.Loss{MinTerm: uint64(number), From: clock.Timestamp(number)})
	}
	if len(losses) != maxLossCount || losses[0].From != 1 || protocol.GetLastLossTerm(losses) != 2*maxLossCount {
		t.Fatalf("the losses are %+v, expected %d from timestamp 1", losses, maxLossCount)
	}
}

func TestCheckpointKeepsAcksAndLosses(t *testing.T) {
	node := environmenttest.NewNode(t, 1, 1)
	restoreReplica := func(state []byte) *Replica {
		c := NewReplica(&node.Environment, environmenttest.Coordinator)
		if err := c.Restore(state, nil); err != nil {
			t.Fatal(err)
		}
		return c
	}
	c := restoreReplica(nil)
	c.closed = 9
	c.undelivered.removeAcked(environmenttest.Shard, 7)
	// The node has no plan, so the loss has no lower bound.
	node.Topology.GetGroup(environmenttest.Coordinator).Descriptor.MinTerm = 1025
	c.BecomeLeader(1025)
	state, _ := c.BeginCheckpoint()
	message := restoreReplica(state[0]).buildOutcomes(environmenttest.Shard, 0)
	if message.Acked != 7 || len(message.Losses) != 1 || message.Losses[0] != (protocol.Loss{MinTerm: 1025}) || message.IsFromLeader {
		t.Fatalf("a follower sends %+v, expected the acknowledgement of 7 and a loss from 0", message)
	}
}

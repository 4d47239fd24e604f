package shard

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/link"
)

func TestRelayedCoordinatorIsAcknowledgedOnceASecond(t *testing.T) {
	for isRelayed, expectedCount := range map[bool]int{false: 20, true: 2} {
		r := newTestReplica(t, nil)
		r.node.Links.SetPeerState(r.node.Self, link.PeerState{Incarnation: 1, IsRelayed: isRelayed})
		r.BecomeLeader(1)
		r.commitProposals()
		ackCount := 0
		for range 20 {
			r.deliverCommit()
			r.commitProposals()
			r.node.AdvanceClock(100 * time.Millisecond)
			r.commitProposals()
			if r.takeAck() != 0 {
				ackCount++
			}
		}
		if ackCount != expectedCount {
			t.Errorf("isRelayed %t: %d acknowledgements in 2 s, expected %d", isRelayed, ackCount, expectedCount)
		}
	}
}

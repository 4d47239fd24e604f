package engine

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestRelayedInquiryGetsRouteOnlyFromFollower(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	pair := protocol.Pair{Coordinator: environmenttest.Coordinator, Shard: environmenttest.Shard}
	// Node 1 leads the coordinator, and its leader sends Outcomes only in a later step.
	const sender = 3
	leader := c.engines[0].GetExecutors()[coordinatorIndex]
	for _, isRelayed := range []bool{false, true} {
		leader.env.Links.Output = link.Output{}
		leader.env.Links.SetPeerState(sender, link.PeerState{IsRelayed: isRelayed})
		leader.handleInquiry(sender, &protocol.Inquiry{Pair: pair, ShardTerm: 1})
		if hasAnswer := !leader.env.Links.IsEmpty(); hasAnswer == isRelayed {
			t.Errorf("isRelayed %t: the leader's answer with a route is %t", isRelayed, hasAnswer)
		}
	}

	recipient := environmenttest.NewNode(t, sender, 1)
	executor := c.engines[1].GetExecutors()[coordinatorIndex]
	executor.env.Links.Output = link.Output{}
	executor.env.Links.SetPeerState(sender, link.PeerState{IsRelayed: true})
	executor.handleInquiry(sender, &protocol.Inquiry{Pair: pair, ShardTerm: 1})
	recipient.LinkSet.SendOutput(&executor.env.Links.Output)
	hasRoute := false
	for r := (wire.Reader{Data: recipient.TakeLoopback()}); r.HasMore(); {
		_, kind, _ := link.GetMessage(&r)
		hasRoute = hasRoute || kind == protocol.MessageRouteInfo
	}
	if !hasRoute {
		t.Error("a follower did not name the leader")
	}
}

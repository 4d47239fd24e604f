package link_test

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestOnlyNestedCallsAreExpeditedAtRelays(t *testing.T) {
	var expedited []ident.NodeID
	sender := environmenttest.NewClusterNode(environmenttest.NewTopology(t), 1, 10, func(config *link.Config) {
		config.ExpediteFrame = func(peer ident.NodeID) { expedited = append(expedited, peer) }
	})
	receiver := environmenttest.NewNode(t, 2, 20)
	sender.ConnectTo(receiver)
	for name, c := range map[string]struct {
		message     protocol.Message
		isExpedited bool
	}{
		"call of a root":      {&protocol.Call{Shard: environmenttest.Shard}, false},
		"nested call":         {&protocol.Call{Shard: environmenttest.Shard, Ancestors: []ident.NodeID{3}}, true},
		"required failure":    {&protocol.RequiredFailure{}, true},
		"its acknowledgement": {&protocol.RequiredFailureAck{}, true},
	} {
		expedited = nil
		sender.Links.Send(receiver.Self, c.message)
		sender.TakeFrames()
		if slices.Contains(expedited, receiver.Self) != c.isExpedited {
			t.Errorf("%s: ExpediteFrame received %v, expected isExpedited %t", name, expedited, c.isExpedited)
		}
	}
}

package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The client renews as late as it may, and then vanishes. Its coordinator loses the shard just before the abort.
func TestUnrenewedTransactionExtended(t *testing.T) {
	const renewalInterval = 2900 * time.Millisecond
	s := newScenario(t)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardX, Operation: x.newPut(2)})
	for range 4 {
		s.runFor(renewalInterval)
		if ended := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}).Ended; len(ended) > 0 {
			t.Fatalf("a transaction that is renewed every %s has ended: %v", renewalInterval, ended[0].Cause)
		}
	}
	s.runFor(renewalInterval)
	s.partitionNode(nodeA, nodeX)
	s.requireReleasedWithin(deadline+protocol.NewSettings().SkewBound-renewalInterval, x)
}

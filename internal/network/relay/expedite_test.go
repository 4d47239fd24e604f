package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The hops of the first path from the source to the destination.
var expeditedHops = [][2]ident.NodeID{{sourceID, 5}, {5, 11}, {11, destinationID}}

// exhaustPacers makes the next bundle of each hop wait for a whole interval.
func (n *network) exhaustPacers() {
	for _, hop := range expeditedHops {
		router := n.routers[hop[0]-1]
		for next := router.getNeighbour(hop[1]); next.pacer.GetDelay(n.now, router.getInterval(next)) == 0; {
			next.pacer.Record(n.now, router.getInterval(next))
		}
	}
}

// sendWithoutDelay reports whether a frame reaches the destination without an advance of the clock.
func (n *network) sendWithoutDelay(isExpedited bool) (isDelivered bool) {
	n.exhaustPacers()
	n.delivered = nil
	if isExpedited {
		n.routers[sourceID-1].ExpediteFrame(destinationID)
	}
	n.routers[sourceID-1].Send(destinationID, []byte("frame"))
	for _, hop := range expeditedHops {
		n.routers[hop[0]-1].Flush(time.Second)
		packets := n.inFlight
		n.inFlight = nil
		for _, next := range packets {
			n.routers[next.to-1].Receive(next.from, next.data)
		}
	}
	return slices.ContainsFunc(n.delivered, func(p packet) bool { return p.to == destinationID })
}

func TestOnlyExpeditedFrameSkipsTheBundleIntervals(t *testing.T) {
	n := newNetwork(t)
	for index, isExpedited := range []bool{false, true, false} {
		if isDelivered := n.sendWithoutDelay(isExpedited); isDelivered != isExpedited {
			t.Errorf("frame %d with isExpedited %t: isDelivered = %t", index, isExpedited, isDelivered)
		}
	}
}

func TestNextFrameIsNotExpeditedAtRelays(t *testing.T) {
	n := newNetwork(t)
	n.sendWithoutDelay(true)
	source := n.routers[sourceID-1]
	source.expediteBundle(source.getNeighbour(expeditedHops[0][1]))
	if n.sendWithoutDelay(false) {
		t.Error("the relays sent an unmarked frame early")
	}
}

func TestEarlyBundleOmitsWaitingMessages(t *testing.T) {
	n := newNetwork(t)
	n.exhaustPacers()
	source, hop := n.routers[sourceID-1], expeditedHops[0][1]
	if source.ReserveBundle(hop) == 0 || source.GetBundleDelay(destinationID) == 0 {
		t.Fatal("the next bundle is due before ExpediteFrame")
	}
	source.ExpediteFrame(destinationID)
	if frameDelay, batchDelay := source.GetBundleDelay(destinationID), source.ReserveBundle(hop); frameDelay != 0 || batchDelay != 0 {
		t.Errorf("frames wait for %v and hop batches for %v, expected that both join the early bundle", frameDelay, batchDelay)
	}
}

func TestEarlyBundlesAreUnbounded(t *testing.T) {
	n, deliveredCount := newNetwork(t), 0
	for range 10 * expeditedBundleBurst {
		if n.sendWithoutDelay(true) {
			deliveredCount++
		}
	}
	if deliveredCount != expeditedBundleBurst+1 {
		t.Errorf("%d frames were delivered at once, expected %d", deliveredCount, expeditedBundleBurst+1)
	}
}

func TestLateHopGetsEarlyBundles(t *testing.T) {
	n := newNetwork(t)
	hop := n.routers[sourceID-1].getNeighbour(expeditedHops[0][1])
	hop.probe.lateness = minBackoffLateness
	if n.sendWithoutDelay(true) {
		t.Errorf("a hop with the lateness %v got an early bundle", minBackoffLateness)
	}
}

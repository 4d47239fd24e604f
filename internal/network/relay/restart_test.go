package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A relay withdraws, stops and restarts, while a link is cut and another relay is down. Relay 0 is none.
func TestRelayRestartBesideOtherFaultsLosesNoFrame(t *testing.T) {
	for _, restarted := range []ident.NodeID{5, 11, 6, 12} {
		for _, failed := range []ident.NodeID{0, 5, 11, 12} {
			for _, link := range [][2]ident.NodeID{{5, 11}, {6, 12}, {4, 10}, {sourceID, 6}, {12, destinationID}} {
				if failed == restarted {
					continue
				}
				t.Run(fmt.Sprintf("relay %d, failed relay %d, cut link %v", restarted, failed, link), func(t *testing.T) {
					t.Parallel()
					checkRelayRestart(t, restarted, func(p packet) bool { return isolateNodes(failed)(p) || cutLink(link[0], link[1])(p) })
				})
			}
		}
	}
}

func checkRelayRestart(t *testing.T, relay ident.NodeID, isDropped func(packet) bool) {
	const phaseDuration = 2 * minPenalty
	n := newNetwork(t)
	n.isDropped = isDropped
	n.runTraffic(destinationID, phaseDuration)
	n.routers[relay-1].WithdrawRelay()
	n.runTraffic(destinationID, phaseDuration)
	n.isDropped = func(p packet) bool { return isDropped(p) || isolateNodes(relay)(p) }
	n.runTraffic(destinationID, phaseDuration)
	n.routers[relay-1], n.isDropped = NewRouter(n.routers[relay-1].config), isDropped
	n.runTraffic(destinationID, phaseDuration)
	n.runFor(2 * time.Second)
	for _, node := range []ident.NodeID{sourceID, destinationID} {
		received := slices.DeleteFunc(slices.Clone(n.delivered), func(p packet) bool { return p.to != node })
		if expected := int(4 * phaseDuration / bundleInterval); len(received) != expected {
			t.Errorf("node %d received %d frames, expected %d", node, len(received), expected)
		}
	}
}

package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// checkRelayRestart restarts node 11 once frames take bypassPath, and reports lost frames from its site to the source.
func (n *network) checkRelayRestart(t *testing.T, relayCount int, bypassPath ...ident.NodeID) error {
	const frameCount = int((failbackDelay + 2*replyTimeout) / bundleInterval)
	n.limitRelays(relayCount)
	isCut := n.isDropped
	n.isDropped = func(p packet) bool { return isolateNodes(11)(p) || isCut(p) }
	n.requirePath(t, 10*replyTimeout, bypassPath...)
	n.routers[11-1] = NewRouter(n.routers[11-1].config)
	n.isDropped, n.delivered = isCut, nil
	for range frameCount {
		n.routers[destinationID-1].Send(sourceID, []byte("frame"))
		n.runSteps(1)
	}
	if n.runSteps(int(2 * replyTimeout / bundleInterval)); len(n.delivered) != frameCount {
		return fmt.Errorf("%d frames were delivered, expected %d", len(n.delivered), frameCount)
	}
	return nil
}

func TestRestartOfOnlyRelayWithCutLink(t *testing.T) {
	if err := newCutNetwork(t, 0, 0).checkRelayRestart(t, 1, 5, destinationID); err != nil {
		t.Fatalf("without a cut link: %v", err)
	}
	n := newCutNetwork(t, 5, 11)
	if err := n.checkRelayRestart(t, 1, 5, destinationID); err != nil {
		t.Fatal(err)
	}
	n.requirePath(t, 0, 5, 7, 10)
	if hop := n.routers[destinationID-1].selectFirstHop(sourceID); hop != 11 {
		t.Errorf("the first hop is node %d, expected the restarted relay 11", hop)
	}
}

func TestRestartOfFirstRelayWithCutLink(t *testing.T) {
	if err := newCutNetwork(t, 5, 11).checkRelayRestart(t, 2, 5, 12, destinationID); err != nil {
		t.Fatal(err)
	}
}

// Two sites without a working relay cannot reach each other, so there is no bypass to keep.
func TestFramesWithoutBypassReturnToOnlyRelayAtOnce(t *testing.T) {
	n := newCutNetwork(t, 0, 0)
	n.limitRelays(1)
	isCut := n.isDropped
	n.isDropped = func(p packet) bool { return isCut(p) || isolateNodes(5, 11)(p) }
	n.tracePath(destinationID, 10*replyTimeout)
	n.routers[5-1], n.routers[11-1] = NewRouter(n.routers[5-1].config), NewRouter(n.routers[11-1].config)
	n.isDropped = isCut
	n.requirePath(t, time.Second, 5, 11, destinationID)
}

func TestIdleRelaysProbeOtherSitesOnlyAtTheirStart(t *testing.T) {
	n := newNetwork(t)
	hasProbed := func() bool {
		n.sent = nil
		n.runSteps(int(2 * replyTimeout / bundleInterval))
		return slices.ContainsFunc(n.sent, func(p packet) bool { return n.routers[p.from-1].site != n.routers[p.to-1].site })
	}
	if !hasProbed() {
		t.Fatal("no relay has probed another site after its start")
	}
	if hasProbed() {
		t.Error("an idle relay has probed another site again")
	}
}

// The restarted relay 11 probes only the other site's first relay, 5, which is down. Its link to the second, 6, is cut.
func TestRestartOfRelayWithCutLinkToSecondRelay(t *testing.T) {
	checkRestart := func(left, right ident.NodeID) error {
		n := newCutNetwork(t, left, right)
		isCut := n.isDropped
		n.isDropped = func(p packet) bool { return isCut(p) || isolateNodes(5)(p) }
		return n.checkRelayRestart(t, 2, 6, 12, destinationID)
	}
	if err := checkRestart(0, 0); err != nil {
		t.Fatalf("without a cut link: %v", err)
	}
	knownbug.ExpectFailure(t, "restarted-relay-uses-cut-link", checkRestart(6, 11))
}

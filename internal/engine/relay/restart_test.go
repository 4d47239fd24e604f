package relay

import (
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
)

// checkRelayRestart restarts node 11 once frames bypass it, and reports lost frames from its site to the source.
func (n *network) checkRelayRestart(t *testing.T) error {
	const frameCount = 500
	n.limitRelays(1)
	isCut := n.isDropped
	n.isDropped = func(p packet) bool { return isolateNodes(11)(p) || isCut(p) }
	n.requirePath(t, 10*replyTimeout, 5, destinationID)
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
	if err := newCutNetwork(t, 0, 0).checkRelayRestart(t); err != nil {
		t.Fatalf("without a cut link: %v", err)
	}
	knownbug.ExpectFailure(t, "restarted-relay-uses-cut-link", newCutNetwork(t, 5, 11).checkRelayRestart(t))
}

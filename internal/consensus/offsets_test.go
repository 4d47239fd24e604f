package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The clock of node 1 has lost a minute on that of node 2 while node 1 was down.
func TestClockLossBackdatesRecovery(t *testing.T) {
	const peer, clockLoss = 2, time.Minute
	for name, test := range map[string]struct{ timeSinceStart, expectedShift time.Duration }{
		"recovery before the start": {-time.Second, offsetTolerance - clockLoss},
		"recovery after the start":  {time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			host := newSettledCluster(t, Config{}).getNode(1).host
			host.config.GetPeerWallTime = func(ident.NodeID) (time.Duration, time.Duration) { return host.getWallTime() + clockLoss, 0 }
			forcedAt := host.convertToWallTime(host.offsets.startedAt) + test.timeSinceStart
			host.offsets.peers = []peerOffset{peer: {isKnown: true, isReplayed: true}}
			entry := host.directory.findEntry(host.groups[0].id)
			entry.forcedAt, entry.minForcedAt = forcedAt, forcedAt
			host.CompareClocks([]ident.NodeID{peer})
			requireEqual(t, "shift of forcedAt", entry.forcedAt-forcedAt, test.expectedShift)
			requireEqual(t, "shift of minForcedAt", entry.minForcedAt-forcedAt, test.expectedShift)
		})
	}
}

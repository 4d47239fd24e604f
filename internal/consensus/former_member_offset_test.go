package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Node 1 has gained a minute while it was down. It reads the clock of node 4, which is no member, before its descriptors.
func TestOffsetRisesOnlyAfterDescriptors(t *testing.T) {
	for _, isKnown := range []bool{true, false} {
		t.Run(fmt.Sprint("isKnown=", isKnown), func(t *testing.T) {
			const source, clockGain = 4, time.Minute
			c := newClusterWithSpare(t, Config{})
			host := c.getNode(1).host
			var jitter time.Duration // The host ignores a repeated reading.
			host.config.GetPeerWallTime = func(ident.NodeID) (time.Duration, time.Duration) { return host.getWallTime() - clockGain - jitter, 0 }
			host.offsets.peers = []peerOffset{source: {isKnown: isKnown, isReplayed: isKnown}}
			forcedAt := host.convertToWallTime(host.offsets.startedAt) - time.Second
			host.groups[0].appendedAt = forcedAt
			measureCorrection := func() time.Duration {
				for range 2 * minRaiseSamples {
					jitter += time.Millisecond
					host.CompareClocks([]ident.NodeID{source})
				}
				return forcedAt - host.subtractClockGain(source, forcedAt)
			}
			if correction := measureCorrection(); correction < clockGain-offsetTolerance {
				t.Fatalf("the recovery's date is corrected by %v after a gain of %v", correction, clockGain)
			}
			c.runFor(time.Second)
			requireEqual(t, "correction after the answer of node 4", measureCorrection(), 0)
		})
	}
}

package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Node 1 has gained a minute while it was down. It reads the clock of node 4, a former member, before its descriptors.
func TestReplacedSourceHidesClockGain(t *testing.T) {
	const source, clockGain = 4, time.Minute
	c := newSettledCluster(t, Config{})
	host := c.getNode(1).host
	var jitter time.Duration // The host ignores a repeated reading.
	host.config.GetPeerWallTime = func(ident.NodeID) (time.Duration, time.Duration) { return host.getWallTime() - clockGain - jitter, 0 }
	host.offsets.peers = []peerOffset{source: {isKnown: true, isReplayed: true}}
	forcedAt := host.convertToWallTime(host.offsets.startedAt) - time.Second
	getCorrection := func() time.Duration { return forcedAt - host.subtractClockGain(source, forcedAt) }
	requireEqual(t, "setup: correction", getCorrection(), clockGain-offsetTolerance)
	for range 2 * minRaiseSamples {
		jitter += time.Millisecond
		host.CompareClocks([]ident.NodeID{source})
	}
	var violation error
	if correction := getCorrection(); correction < clockGain-offsetTolerance {
		violation = fmt.Errorf("the recovery's date is corrected by %v after a gain of %v", correction, clockGain)
	}
	knownbug.ExpectFailure(t, "replaced-source-hides-clock-gain", violation)
}

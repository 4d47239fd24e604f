package grpcport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALoadedPortWaitsForBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pacer
		for pendingCallCount, expected := range map[int64]time.Duration{0: 0, 31: 0, 125: 2 * time.Millisecond, 10_000: 4 * time.Millisecond} {
			p.pendingCallCount.Store(pendingCallCount)
			startTime := time.Now()
			p.awaitBatch()
			if actual := time.Since(startTime); actual != expected {
				t.Errorf("with %d pending calls the wait is %s, expected %s", pendingCallCount, actual, expected)
			}
		}
	})
}

package grpcport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/server/batching"
)

func TestOnlyALoadedPortWaitsForBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{config: Config{Batches: &batching.Schedule{}}}
		s.config.Batches.Start(func() {})
		for pendingCallCount, expected := range map[int64]time.Duration{0: 0, 31: 0, 125: 1750 * time.Microsecond, 10_000: 3500 * time.Microsecond} {
			s.pendingCallCount.Store(pendingCallCount)
			var actual time.Duration
			if p := s.newPacer(); p.isLoaded() {
				go p.awaitBatch()
				synctest.Wait()
				actual = s.config.Batches.SignalDue(0)
				s.config.Batches.SignalDue(actual)
			}
			if actual != expected {
				t.Errorf("with %d pending calls the wait is %s, expected %s", pendingCallCount, actual, expected)
			}
		}
	})
}

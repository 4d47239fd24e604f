package feed

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

func TestStepFromBelowTheGenerationStartExpiresChanges(t *testing.T) {
	const applied, retention = clock.Timestamp(100 * time.Hour), time.Hour
	for _, lag := range []time.Duration{0, time.Second, time.Hour} {
		log := Log{generations: []generationStart{{nonce: 1, timestamp: applied.Add(lag)}}}
		now := applied.Add(clock.RecoveryStep)
		if cutoff, expected := log.OmitRecoverySteps(now.Add(-retention), now), applied.Add(-retention); cutoff != expected {
			t.Errorf("with a start %v above the applied reading, the cutoff is %d, expected %d", lag, cutoff, expected)
		}
		now = now.Add(lag + 2*retention)
		if cutoff, expected := log.OmitRecoverySteps(now.Add(-retention), now), now.Add(-retention); cutoff != expected {
			t.Errorf("two retention periods after a start %v above the applied reading, the cutoff is %d, expected %d", lag, cutoff, expected)
		}
	}
}

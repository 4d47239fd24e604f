package probe

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/driver"
)

// The values are those of a run of 10 minutes on 6 sites.
func TestFinalReadsOfLongRunFailOnlyForLockedRecord(t *testing.T) {
	const probeCount, readLatency, timeout = 9330, 440 * time.Millisecond, time.Minute
	errLocked := errors.New("locked")
	for lockedNumber, expected := range map[int]error{-1: nil, probeCount - 1: errLocked} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			err := readAllProbes(ctx, probeCount, func(ctx context.Context, number int) error {
				if number == lockedNumber {
					return errLocked
				}
				driver.SleepUntil(ctx, time.Now().Add(readLatency))
				return ctx.Err()
			})
			if !errors.Is(err, expected) {
				t.Errorf("readAllProbes with locked probe %d = %v, expected %v", lockedNumber, err, expected)
			}
		})
	}
}

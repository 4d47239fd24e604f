package overload

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// checkSeeds returns the violations of checkTarget on seedCount clusters, so that no single course of events decides.
func checkSeeds(t *testing.T, seedCount, siteCount int, hasRelays bool, checkTarget func(*fixture) error) error {
	if testing.Short() {
		t.Skip("simulates tens of thousands of transactions")
	}
	t.Parallel()
	violations := make([]error, seedCount)
	t.Run("seed", func(t *testing.T) {
		for index := range seedCount {
			t.Run(strconv.Itoa(index), func(t *testing.T) {
				violations[index] = checkTarget(startFixture(t, siteCount, hasRelays, func(config *harness.Config) { config.Seed = uint64(index) }))
			})
		}
	})
	return errors.Join(violations...)
}

func TestJitterKeepsTheServiceLevel(t *testing.T) {
	err := checkSeeds(t, 10, siteCount, false, func(f *fixture) error {
		return checkLatency(f.measureLoads("jitter", 4*time.Second, f.startBookingsWithJitter())[0], 250*time.Millisecond)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestLargeResultsBehindRelaysDelayNoSmallTransactionOnManySeeds(t *testing.T) {
	err := checkSeeds(t, 36, 5, true, func(f *fixture) error {
		small, _ := f.startLargeResults()
		return checkLatency(f.measureLoads("overload", 10*time.Second, small)[0], 500*time.Millisecond)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestGoodputRecoversDuringCatchUpOnLimitedInterfaces(t *testing.T) {
	knownbug.ExpectFailure(t, "overload-misses-targets", checkSeeds(t, 1, siteCount, false, func(f *fixture) error {
		load := f.startBookings(steadyRate)
		f.limitInterfaces()
		cutOffSite(f, load, 10*time.Second)
		f.RunFor(5 * time.Second)
		return checkGoodput(f.measureLoads("from 5 to 8 s", 3*time.Second, load)[0], minRecoveredRatio*steadyRate)
	}))
}

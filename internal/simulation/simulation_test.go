package simulation

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
)

// fixedSeedCount is the number of seeds, from 1, that every test run simulates.
const fixedSeedCount = 60

// getSeedCount returns a tenth of count with -short, which is how the race detector runs.
func getSeedCount(count uint64) uint64 {
	if testing.Short() {
		return (count + 9) / 10
	}
	return count
}

func runSeed(t *testing.T, seed uint64, trace io.Writer) Result {
	t.Helper()
	result := Run(seed, trace)
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return result
}

// TestFixedSeeds continues with further seeds while a rare event is missing, because every change of the engine
// changes what a seed executes.
func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	const maxSeedCount, extraSeedCount = 3 * fixedSeedCount, 10
	var totals Statistics
	runSeeds(t, &totals, getSeedCount(fixedSeedCount))
	if t.Failed() || totals.Seeds < fixedSeedCount {
		return // The -short or -run flag may select a subset.
	}
	for !t.Failed() && totals.Seeds < maxSeedCount && len(listMissingEvents(&totals)) > 0 {
		runSeeds(t, &totals, extraSeedCount)
	}
	t.Logf("\n%s", &totals)
	if missing := listMissingEvents(&totals); len(missing) > 0 {
		t.Errorf("none of %d seeds has the events %q", totals.Seeds, missing)
	}
}

// runSeeds adds the seedCount seeds that follow those of totals.
func runSeeds(t *testing.T, totals *Statistics, seedCount uint64) {
	results := make([]Result, seedCount)
	t.Run("seed", func(t *testing.T) {
		for index := range results {
			seed := uint64(totals.Seeds) + uint64(index) + 1
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				results[index] = runSeed(t, seed, nil)
			})
		}
	})
	for _, result := range results {
		totals.Add(&result.Statistics)
	}
}

func listMissingEvents(totals *Statistics) []string {
	hasEvent := map[string]bool{
		"all 8 topology changes": len(totals.TopologyChanges) == 8,
		"all variants":           len(totals.Variants) == len(variantNames),
		"feed change":            totals.FeedChanges > 0,
		"expired cursor":         totals.ExpiredCursors > 0,
		"recorded error":         totals.RecordedErrors > 0,
		"failed required Add":    totals.RequiredFailures > 0,
		"page of a query":        totals.QueryPages > 0,
		"orphan read":            totals.OrphanReads > 0,
		"relayed frame":          totals.RelayedFrames > 0,
		"unknown outcome":        totals.UnknownOutcomes > 0,
		"answer from copies":     totals.LocalSnapshots > 0,
	}
	for _, kind := range faultKinds {
		hasEvent[kind.name] = totals.Faults[kind.name] > 0
	}
	for _, name := range []string{"restart_after_replacement", "restore", "two_lost_disks", "three_lost_disks", "forced_recovery", "recovery_without_loss",
		"recovery_under_load", "partial_transaction", "missed_rounds"} {
		hasEvent[name] = totals.Faults[name] > 0
	}
	maps.DeleteFunc(hasEvent, func(_ string, exists bool) bool { return exists })
	return slices.Sorted(maps.Keys(hasEvent))
}

// regressionSeeds once failed; journal/simulator-findings.md has the causes. A change of the engine or
// of the workload changes what a seed executes, so regression_test.go forces the main interleavings.
var regressionSeeds = []uint64{1039, 1465, 101626, 200162, 200827, 201090, 201324, 303682, 304996, 406132, 407170, 408008, 408285, 505403, 975007323,
	900271748, 900360922, 910000015, 912006308, 913006374, 914008139, 915001562, 915002315, 915006656,
	917008879, 917012906, 917013824}

func TestRegressionSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range regressionSeeds[:getSeedCount(uint64(len(regressionSeeds)))] {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed, nil)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= getSeedCount(10); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, second := runSeed(t, seed, nil), runSeed(t, seed, io.Discard)
			if first.Hash != second.Hash || first.Statistics.String() != second.Statistics.String() {
				t.Fatalf("the run without a trace has hash %x and\n%s\nthe run with a trace has hash %x and\n%s",
					first.Hash, &first.Statistics, second.Hash, &second.Statistics)
			}
		})
	}
}

package simulation

import (
	"fmt"
	"io"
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

func TestFixedSeeds(t *testing.T) {
	results := make([]Result, getSeedCount(fixedSeedCount))
	if !t.Run("seed", func(t *testing.T) {
		for index := range results {
			t.Run(fmt.Sprint(index+1), func(t *testing.T) {
				t.Parallel()
				results[index] = runSeed(t, uint64(index+1), nil)
			})
		}
	}) {
		return
	}
	var totals Statistics
	for _, result := range results {
		totals.Add(&result.Statistics)
	}
	t.Logf("\n%s", &totals)
	if totals.Seeds < fixedSeedCount {
		return // The -short or -run flag selected a subset.
	}
	for _, kind := range faultKinds {
		if totals.Faults[kind.name] == 0 {
			t.Errorf("no seed injected the fault %s", kind.name)
		}
	}
	if len(totals.TopologyChanges) != 6 || totals.Faults["restart_after_replacement"] == 0 {
		t.Errorf("topology changes are %v, expected all 6 kinds and a replacement", totals.TopologyChanges)
	}
	for _, name := range []string{"restore", "two_lost_disks", "three_lost_disks", "forced_recovery"} {
		if totals.Faults[name] == 0 {
			t.Errorf("no seed has the event %s", name)
		}
	}
	if totals.FeedChanges == 0 || totals.ExpiredCursors == 0 {
		t.Error("no consumer received a change, or no cursor expired")
	}
	if totals.RecordedErrors == 0 || totals.RequiredFailures == 0 {
		t.Error("no seed recorded an error as a final answer, or none has a required Add that is out of bounds")
	}
	if len(totals.Variants) != len(variantNames) || totals.OrphanReads == 0 || totals.UnknownOutcomes == 0 {
		t.Error("the seeds miss a variant, or have no orphan read or no unknown outcome")
	}
}

// regressionSeeds once failed; journal/simulator-findings.md has the causes. A change of the engine or
// of the workload changes what a seed executes, so regression_test.go forces the main interleavings.
var regressionSeeds = []uint64{1039, 1465, 101626, 200162, 200827, 201090, 201324, 303682, 304996, 406132, 407170, 408008, 408285, 505403, 975007323,
	900271748, 900360922, 910000015, 912006308, 913006374, 914008139, 915001562, 915002315, 915006656,
	917008879, 917012906, 917013824}

func TestRegressionSeeds(t *testing.T) {
	for _, seed := range regressionSeeds[:getSeedCount(uint64(len(regressionSeeds)))] {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed, nil)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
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

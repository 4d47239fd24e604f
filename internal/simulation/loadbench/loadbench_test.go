package loadbench

import (
	"flag"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/engine/stage"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

func parseConfig(t *testing.T, arguments string) *Config {
	t.Helper()
	config, flags := &Config{}, flag.NewFlagSet("loadbench", flag.ContinueOnError)
	config.AddFlags(flags)
	if err := flags.Parse(strings.Fields("-sites 5 -rate 200 -records-per-site 500 -warm-up 500ms -duration 2s " + arguments)); err != nil {
		t.Fatal(err)
	}
	return config
}

func runBenchmark(t *testing.T, arguments string) *Report {
	t.Helper()
	report, err := Run(parseConfig(t, arguments), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if !report.IsVerified {
		t.Fatalf("the run with %q was not verified", arguments)
	}
	return report
}

func findBookings(report *Report) measure.Summary { return report.Operations[measure.Book] }

func TestReportDependsOnlyOnConfig(t *testing.T) {
	t.Parallel()
	const arguments = "-workload uneven -uneven-machines 1 -fault kill -fault-start 500ms -fault-duration 1s"
	first, second := runBenchmark(t, arguments), runBenchmark(t, arguments)
	if !reflect.DeepEqual(first, second) {
		t.Errorf("two runs differ:\n%s\n%s", first.FormatText(), second.FormatText())
	}
	if other := runBenchmark(t, arguments+" -seed 2"); reflect.DeepEqual(first, other) {
		t.Error("seeds 1 and 2 give the same report")
	}
}

// The inventory's large batches travel in fragments, and the relays forward bundles.
func TestMeterAgreesWithEngineCounters(t *testing.T) {
	t.Parallel()
	for _, arguments := range []string{"", "-machines 3 -max-direct-machines 0", relayedCluster} {
		config := parseConfig(t, arguments+" -records-per-site 3000")
		simulated, err := newCluster(config)
		if err != nil {
			t.Fatal(err)
		}
		r := &run{cluster: simulated, config: config, progress: io.Discard, clients: newClients(simulated)}
		sumCounters := func() (sum protocol.Counters) {
			for _, node := range r.GetNodes() {
				sum.Add(new(node.GetEngine().GetStatus().Counters))
			}
			return sum
		}
		// The engines' counters lack a part of the cold start.
		var initial protocol.Counters
		resetCounts := func() error {
			r.meter.resetCounts()
			initial = sumCounters()
			return nil
		}
		for _, step := range []func() error{r.planWorkload, r.measureColdStart, resetCounts, r.loadInventory} {
			if err := step(); err != nil {
				t.Fatal(err)
			}
		}
		r.RunFor(time.Second)
		counters := sumCounters()
		cost := newCost(&r.meter.traffic, 1)
		messageBytes := 0.0
		for _, kind := range cost.Kinds {
			messageBytes += kind.Bytes
		}
		checkCount := func(name string, actual float64, expected uint64) {
			// The engines also count what they have queued.
			if math.Abs(actual/float64(expected)-1) > 0.02 {
				t.Errorf("with %q the meter has %.0f %s, and the engines have %d", arguments, actual, name, expected)
			}
		}
		checkCount("messages", cost.Messages, counters.Sent.Messages-initial.Sent.Messages)
		if arguments == relayedCluster {
			checkCount("elements", cost.Elements, counters.Elements-initial.Elements)
		}
		checkCount("frames", cost.Frames, counters.Frames-initial.Frames)
		checkCount("socket writes", cost.SocketWrites, counters.SocketFrames-initial.SocketFrames)
		checkCount("bytes", messageBytes+cost.TrailerBytes, counters.Sent.Bytes-initial.Sent.Bytes)
		if err := r.Close(time.Minute); err != nil {
			t.Fatal(err)
		}
	}
}

func TestDisturbancesDelayRequests(t *testing.T) {
	t.Parallel()
	baseline := runBenchmark(t, "")
	if bookings := findBookings(baseline); !bookings.MeetsServiceLevel || baseline.Goodput < 170 {
		t.Fatalf("the undisturbed run misses the service level:\n%s", baseline.FormatText())
	}
	for _, arguments := range []string{
		"-fault kill", "-fault cut-off", "-fault pause", "-fault slow-node", "-fault link-delay",
		"-uneven-machines 1", "-cores 1 -procedure-cost 12ms",
	} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			report := runBenchmark(t, "-fault-start 0s "+arguments)
			if mean, limit := findBookings(report).Mean, 1.05*findBookings(baseline).Mean; mean <= limit {
				t.Errorf("the mean latency is %.0f ms, expected above %.0f ms", mean, limit)
			}
		})
	}
}

func TestClockStepHitsTargetRatio(t *testing.T) {
	t.Parallel()
	const arguments = "-machines 2 -target machine -target-ratio 0.3"
	stepped, baseline := runBenchmark(t, arguments+" -fault clock-step"), runBenchmark(t, arguments)
	if len(stepped.FaultyMachines) != 3 {
		t.Errorf("faulty machines = %v, expected 3 of 10", stepped.FaultyMachines)
	}
	if stepped.Timeline[0] != baseline.Timeline[0] || slices.Equal(stepped.Timeline, baseline.Timeline) {
		t.Errorf("the timelines must differ only after the step:\n%v\n%v", stepped.Timeline, baseline.Timeline)
	}
}

func TestNodesShareCoresOfMachine(t *testing.T) {
	t.Parallel()
	report := runBenchmark(t, "-nodes 3 -shards 3 -cores 1 -procedure-cost 15ms -timeout 1s")
	highest := 0.0
	for _, load := range report.Machines {
		highest = max(highest, load.Cores)
	}
	if highest < 0.8 || highest > 1.1 {
		t.Errorf("the busiest machine uses %.2f cores, expected about its only one", highest)
	}
}

func TestHoldsEndOnlyWithTheirCoordinator(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]Holds{"": {Opened: 50}, "-fault kill -fault-duration 500ms": {Opened: 50, Lost: 10}} {
		if report := runBenchmark(t, "-holds 50 -warm-up 1s -duration 5s "+arguments); report.Holds != expected {
			t.Errorf("with %q the holds are %+v, expected %+v", arguments, report.Holds, expected)
		}
	}
}

func TestBadConfigIsRefused(t *testing.T) {
	for _, arguments := range []string{
		"-sites 2", "-machines 601", "-cores -1", "-uneven-machines 3", "-workload none", "-duration 700ms", "-timeout 0s",
		"-fault none", "-target none -fault kill", "-target relay -fault kill", "-target-ratio 2 -fault kill",
		"-fault-start 2s -fault kill", "-slow-run-time 100ms -fault slow-node", "-warm-up -1s",
	} {
		name := strings.Fields(arguments)[0]
		if _, err := Run(parseConfig(t, arguments), io.Discard); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%q gives the error %v, expected one that names %s", arguments, err, name)
		}
	}
}

func TestOutageDividesLeadersBetweenNeighbours(t *testing.T) {
	t.Parallel()
	const machineCount, siteCount = 4, 5
	report := runBenchmark(t, "-machines 4 -fault kill -fault-start 0s -fault-duration 2s -fixed-placement")
	var counts [siteCount]int
	for index, load := range report.Machines {
		counts[index/machineCount] += load.LedShardCount
	}
	if expected := [siteCount]int{0, 6, 4, 4, 6}; counts != expected {
		t.Errorf("the sites lead %v shards, expected %v", counts, expected)
	}
}

func TestPausedThreadsShowInLateBookings(t *testing.T) {
	t.Parallel()
	even, uneven := runBenchmark(t, ""), runBenchmark(t, "-uneven-machines 1 -pause-threads -fixed-placement")
	if late := uneven.LateBookings; late.Count <= 2*even.LateBookings.Count || late.Means[stage.CallOverhead] < 50 {
		t.Errorf("the late bookings are %+v with pauses and %+v without, expected more of them, with 50 ms of call overhead", late, even.LateBookings)
	}
	last := slices.MaxFunc(uneven.Machines, func(left, right MachineLoad) int { return left.LastCount - right.LastCount })
	if last.StealRatio < 0.4 {
		t.Errorf("most late bookings waited for %+v, expected the machine with the most steal time", last)
	}
}

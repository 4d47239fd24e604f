package loadbench

import (
	"io"
	"slices"
	"testing"
)

// loadedCluster sends enough frames that each one waits for its interval.
const loadedCluster = "-sites 8 -rate 1000 -warm-up 1200ms -duration 500ms -verify=false"

// runWithHeadroom hides the load of the first unknownCount machines, which then have no headroom.
func runWithHeadroom(t *testing.T, arguments string, unknownCount int) *Report {
	t.Helper()
	if testing.Short() {
		t.Skip("simulates thousands of transactions in several clusters")
	}
	config := parseConfig(t, loadedCluster+" "+arguments)
	simulated, err := newCluster(config)
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range simulated.GetNodes()[:unknownCount] {
		node.SetProcessor(config.Processor)
	}
	report, err := runOnCluster(simulated, config, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func findMachine(report *Report, name string) MachineLoad {
	return report.Machines[slices.IndexFunc(report.Machines, func(m MachineLoad) bool { return m.Name == name })]
}

func TestOnlyNodesWithHeadroomPayForShorterIntervals(t *testing.T) {
	t.Parallel()
	const first, distant = "site-01-machine-1", "site-05-machine-1"
	none, all := runWithHeadroom(t, "", 8), runWithHeadroom(t, "", 0)
	if before, after := findBookings(none).P50, findBookings(all).P50; after > before-5 {
		t.Errorf("the median booking takes %.0f ms with headroom and %.0f ms without, expected a gain of 5 ms", after, before)
	}
	maxRate := 1.05 * findMachine(none, first).ReadRate
	mixed := runWithHeadroom(t, "", 1)
	if load := findMachine(mixed, first); load.ReadRate > maxRate || load.WriteRate > maxRate {
		t.Errorf("the machine without headroom reads %.0f and writes %.0f frames a second, expected at most %.0f", load.ReadRate, load.WriteRate, maxRate)
	}
	if rate := findMachine(mixed, distant).WriteRate; rate < 1.4*maxRate {
		t.Errorf("a machine with headroom writes %.0f frames a second, expected at least %.0f", rate, 1.4*maxRate)
	}
	if rate := findMachine(runWithHeadroom(t, "-cores 3", 0), first).ReadRate; rate > maxRate {
		t.Errorf("a machine of 3 cores reads %.0f frames a second, expected at most %.0f", rate, maxRate)
	}
}

func TestRelayedClusterKeepsItsIntervals(t *testing.T) {
	t.Parallel()
	const arguments = "-sites 4 -rate 600 -machines 3 -max-direct-machines 0"
	none, all := runWithHeadroom(t, arguments, 12).PerBooking.Frames, runWithHeadroom(t, arguments, 0).PerBooking.Frames
	if all > 1.05*none {
		t.Errorf("idle machines send %.1f frames a booking, expected about the %.1f of busy ones", all, none)
	}
}

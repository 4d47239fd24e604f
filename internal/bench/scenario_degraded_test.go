package bench

import (
	"runtime"
	"testing"
)

func TestSlowNodeDelaysRequestsAndVerifies(t *testing.T) {
	for _, fault := range scenarios["slow-node"].faults {
		t.Run(fault, func(t *testing.T) {
			if fault == faultSlowProcessor && runtime.GOOS != "linux" {
				t.Skip("pauses need Linux")
			}
			t.Parallel()
			details := runScenario(t, "--scenario slow-node --duration 3s --fault "+fault+adaptivePlacementFlag).Details
			// No request waits for one slow disk, because the other two replicas of each group are a quorum.
			if fault != faultSlowDisk && details.Slowest[0].Latency < convertToMilliseconds(slowPauseTime) {
				t.Errorf("the slowest request is %+v, expected at least %v", details.Slowest[0], slowPauseTime)
			}
		})
	}
}

func TestLinkLimitShowsInTheStages(t *testing.T) {
	t.Parallel()
	result := runScenario(t, "--scenario congestion --fault spike --link-headroom 0.5 --duration 4s")
	bookings := result.Stages["freight.book"]
	if bookings.Late.Count == 0 || bookings.Late.Means["call_overhead"] <= bookings.Late.Means["wire"] || result.Details.TimelyRecovery != nil {
		t.Errorf("stages = %+v, expected late bookings that queue on links with half the capacity", bookings)
	}
	for _, node := range result.Nodes {
		if node.getMaxUtilization() <= 0 || node.Cores <= 0 || node.PeerBytes == 0 || bookings.All.LastNodes[node.Name] == 0 {
			t.Errorf("node %+v lacks utilization, CPU time, bytes or a last reply", node)
		}
	}
}

package simulation

import "testing"

func startSimulation(t *testing.T) *simulation {
	s, err := newSimulation(1, nil, &Statistics{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.cluster.Close(phaseTimeout); err != nil {
			t.Error(err)
		}
	})
	s.startCluster()
	return s
}

func TestEndedClusterCrashDoesNotRestartAbsentNode(t *testing.T) {
	t.Parallel()
	s := startSimulation(t)
	s.runEvent(s.faults.crashCluster(faultTarget{}))
	absent := s.cluster.GetNode(1)
	s.cluster.RunUntil(maxPowerLossDelay, absent.IsStopped)
	// The end of another fault starts the node before its scheduled restart.
	absent.Start()
	s.faults.stopNode(absent)
	s.cluster.RunFor(maxFaultDuration)
	if !absent.IsStopped() {
		t.Error("node 1 has restarted, expected it to stay absent")
	}
}

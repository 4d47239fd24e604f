package bench

import "testing"

func TestUnevenMachinesPauseNodesBesideScenario(t *testing.T) {
	result := runScenario(t, "--scenario site-outage --duration 3s --uneven-machines 0.5")
	highestRatio := 0.0
	for _, node := range result.Nodes {
		highestRatio = max(highestRatio, node.PausedRatio)
	}
	if highestRatio < 0.05 {
		t.Errorf("no node is paused for more than %.3f of the time, expected about 0.24", highestRatio)
	}
}

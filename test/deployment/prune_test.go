package deployment_test

import "testing"

func TestPruneKeysNeedsOperatorRightAndMinimumAge(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	runPrune := func(expectedCode int, right, age string) string {
		t.Helper()
		return runCommand(t, expectedCode, "prune-keys", "--older-than", age, "--url", d.getURL(0), "--ca-file", d.getCAFile(), "--token-file", d.getTokenFile(right))
	}
	checkContains(t, runPrune(0, "operator", "720h"), "Deleted 0 idempotency keys")
	checkContains(t, runPrune(2, "operator", "720s"), "below the minimum")
	checkContains(t, runPrune(1, "application", "720h"), "operator")
}

package continuous

import "testing"

// A shard that cannot continue an earlier chain loses its points without that base.
func TestNeededBaseWaitsForDestination(t *testing.T) {
	var tracker baseTracker
	tracker.loadBases(nil, baseIndex{})
	tracker.setStoreReachable(false)
	tracker.pending[1] = []uint64{3}
	if policy := tracker.selectPolicy(ShardState{Shard: 1, Start: 5}, Round{}); policy != baseAlways {
		t.Errorf("the policy is %v, expected a base in spite of the unreachable destination and the pending copy", policy)
	}
}

package config

import "testing"

func TestDefaultSizesFollowTheMemoryLimit(t *testing.T) {
	for _, test := range []struct {
		limitBytes                     uint64
		replicaCount                   int
		configuredCache, expectedCache uint64
		expectedPending                int64
	}{
		{64 << 30, 6, 0, 64 << 20, 256 << 20},
		{384 << 20, 6, 0, 8 << 20, 32 << 20},
		{384 << 20, 24, 0, 2 << 20, 32 << 20},
		{96 << 20, 6, 1 << 30, 1 << 30, minPendingBytes},
	} {
		tuning := Tuning{CacheBytes: test.configuredCache}
		tuning.fitMemory(test.limitBytes, test.replicaCount)
		if tuning.CacheBytes != test.expectedCache || tuning.MaxPendingBytes != test.expectedPending {
			t.Errorf("cache-bytes = %d, max-pending-bytes = %d for %+v", tuning.CacheBytes, tuning.MaxPendingBytes, test)
		}
	}
}

func TestCachesOfManyShardsFitTheMemoryLimit(t *testing.T) {
	const limitBytes, replicaCount = 256 << 20, 3 * 64
	var tuning Tuning
	tuning.fitMemory(limitBytes, replicaCount)
	if totalBytes := replicaCount * tuning.CacheBytes; totalBytes > limitBytes/8 {
		t.Errorf("the caches of %d replicas may take %d bytes, expected at most an eighth of %d", replicaCount, totalBytes, limitBytes)
	}
}

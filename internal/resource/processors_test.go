package resource

import (
	"testing"
	"testing/fstest"
)

func TestKernelCoreIsReservedOnlyFromAnUnlimitedDefault(t *testing.T) {
	for _, test := range []struct{ processorCount, coreCount, expected int }{{3, 3, 2}, {8, 8, 7}, {2, 2, 2}, {3, 32, 3}} {
		if count := reserveKernelCore(test.processorCount, test.coreCount); count != test.expected {
			t.Errorf("reserveKernelCore = %d for %+v", count, test)
		}
	}
}

func TestChangedQuotaIsDetected(t *testing.T) {
	for membership, path := range map[string]string{
		"0::/system/node\n":            "sys/fs/cgroup/system/cpu.max",
		"3:cpu,cpuacct:/system/node\n": "sys/fs/cgroup/cpu/system/node/cpu.cfs_quota_us",
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(membership)}, path: {Data: []byte("400000\n")}}
		previous := describeProcessorLimits(root)
		root[path].Data = []byte("200000\n")
		if describeProcessorLimits(root) == previous {
			t.Errorf("the description is still %q after a change of %s", previous, path)
		}
	}
}

package resource

import (
	"runtime"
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

func TestReductionKeepsAddedProcessorsAndTheLimit(t *testing.T) {
	const limit = 5
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(limit))
	for index, step := range []struct {
		apply    func()
		expected int
	}{
		{func() { SetProcessorsReduced(true) }, 1},
		{func() { AddProcessors(3) }, 4},
		{func() { SetProcessorsReduced(false) }, limit + 3},
		{func() { SetProcessorsReduced(true) }, 4},
		{func() { AddProcessors(-3) }, 1},
		{func() { SetProcessorsReduced(false) }, limit},
	} {
		if step.apply(); runtime.GOMAXPROCS(0) != step.expected || GetProcessorLimit() != limit {
			t.Errorf("step %d: GOMAXPROCS = %d and the limit is %d, expected %d and %d", index, runtime.GOMAXPROCS(0), GetProcessorLimit(), step.expected, limit)
		}
	}
}

package resource

import (
	"testing"
	"testing/fstest"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestSmallestAvailableMemoryLimitApplies(t *testing.T) {
	reportNoLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	if limit := findMinimum(900, reportNoLimit, memlimit.Limit(300), memlimit.Limit(500)); limit != 300 {
		t.Errorf("limit = %d, expected 300", limit)
	}
}

func TestMemoryHighOfAncestorApplies(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                      {Data: []byte("1:name=systemd:/other\n0::/system/node\n")},
		"sys/fs/cgroup/other/memory.high":       {Data: []byte("100\n")},
		"sys/fs/cgroup/system/memory.high":      {Data: []byte("300\n")},
		"sys/fs/cgroup/system/node/memory.high": {Data: []byte("max\n")},
		"sys/fs/cgroup/system/node/memory.max":  {Data: []byte("500\n")},
	}
	if limit := readCgroupMemoryLimit(root); limit != 300 {
		t.Errorf("limit = %d, expected 300", limit)
	}
}

func TestDescriptorSharesFitTheLimit(t *testing.T) {
	const nodeCount = 6
	for _, limit := range []DescriptorLimit{200, 256, 1024, 65536} {
		total := fixedDescriptors + descriptorsPerPeer*nodeCount +
			limit.GetStoreFiles() + limit.GetHandshakes() + limit.GetClientConnections(nodeCount)
		if total > int(limit) {
			t.Errorf("the shares of limit %d add up to %d", limit, total)
		}
	}
}

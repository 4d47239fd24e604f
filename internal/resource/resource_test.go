package resource

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestSmallestAvailableMemoryLimitApplies(t *testing.T) {
	reportNoLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	if limit := findMinimum(900, reportNoLimit, memlimit.Limit(300), memlimit.Limit(500)); limit != 300 {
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

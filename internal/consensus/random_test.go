package consensus

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

var seedCount = flag.Uint64("consensus.seeds", 100, "number of seeds of TestRandomFaults")

// getSeedCount returns a tenth of seedCount with -short, because the race detector finds nothing on one thread.
func getSeedCount() uint64 {
	if testing.Short() {
		return (*seedCount + 9) / 10
	}
	return *seedCount
}

// faultInjector applies random faults, and keeps lost disks to maxDamagedCount.
type faultInjector struct {
	*testCluster
	backups map[ident.NodeID][]*memdisk.Disk
	// damagedNodes have lost their disk and have not yet recovered.
	damagedNodes    []ident.NodeID
	maxDamagedCount int
	isRepaired      func(*testNode) bool
}

func hasRecoveredAll(node *testNode) bool {
	return node.host != nil && !slices.ContainsFunc(node.host.GetStatus(), func(status GroupStatus) bool { return !status.IsRecovered })
}

func (f *faultInjector) injectFault() {
	f.damagedNodes = slices.DeleteFunc(f.damagedNodes, func(id ident.NodeID) bool { return f.isRepaired(f.getNode(id)) })
	node, other := f.nodes[f.random.IntN(len(f.nodes))], f.nodes[f.random.IntN(len(f.nodes))]
	switch f.random.IntN(20) {
	case 0:
		f.crashNode(node.id)
	case 1:
		f.restartNode(node.id, nil)
	case 2, 3, 4:
		f.replaceDisk(node)
	case 5, 6:
		f.backups[node.id] = append(f.backups[node.id], node.disk.Clone())
	case 7:
		f.isolateNode(node.id)
	case 8:
		f.blockedLinks[[2]ident.NodeID{node.id, other.id}] = true
	case 9:
		node.isLogStalled = true
	case 10:
		node.isStoreStalled = true
	case 11:
		f.setMessageFaults()
	case 12:
		if node.host != nil {
			node.host.ReportUnreachable(other.id)
		}
	case 13:
		if f.random.IntN(3) == 0 {
			for _, each := range f.nodes {
				f.restartNode(each.id, nil)
			}
		}
	case 14:
		if node.host != nil {
			node.host.Drain()
			f.runFor(time.Duration(f.random.IntN(300)) * time.Millisecond)
			f.restartNode(node.id, nil)
		}
	case 15:
		f.healLinks()
	default:
		f.repairNodes()
		if f.random.IntN(2) == 0 {
			f.healLinks()
		}
	}
}

// admitDamage counts node as damaged, unless that would exceed maxDamagedCount.
func (f *faultInjector) admitDamage(node *testNode) bool {
	if !slices.Contains(f.damagedNodes, node.id) && len(f.damagedNodes) < f.maxDamagedCount {
		f.damagedNodes = append(f.damagedNodes, node.id)
	}
	return slices.Contains(f.damagedNodes, node.id)
}

func (f *faultInjector) replaceDisk(node *testNode) {
	if !f.admitDamage(node) {
		return
	}
	disk, backups := memdisk.New(), f.backups[node.id]
	if index := f.random.IntN(len(backups) + 1); index < len(backups) {
		disk = backups[index].Clone()
	}
	f.restartNode(node.id, disk)
}

func (f *faultInjector) repairNodes() {
	for _, node := range f.nodes {
		node.isLogStalled, node.isStoreStalled = false, false
		if node.host == nil {
			f.startNode(node.id)
		}
	}
}

// setMessageFaults delays some packets for seconds, so that they cross restarts and elections.
func (f *faultInjector) setMessageFaults() {
	faultRate, maxJitter := f.random.Float64()*f.random.Float64()*0.3, 1+f.random.Int64N(int64(60*time.Millisecond))
	f.filter = func(p *packet) bool {
		p.deliverAt += time.Duration(f.random.Int64N(maxJitter))
		if f.random.Float64() < faultRate {
			duplicate := *p
			duplicate.deliverAt += time.Duration(f.random.Int64N(int64(3 * time.Second)))
			f.packets = append(f.packets, duplicate)
		}
		return f.random.Float64() >= faultRate
	}
}

// runRandomFaults returns the hash of the packets. testMachine checks safety throughout.
func runRandomFaults(t *testing.T, seed uint64) uint32 {
	nodeCount := []int{3, 3, 3, 3, 3, 3, 5, 5, 2, 1, 4}[seed%11]
	config := smallLimits
	config.RetainedBytes <<= seed % 3 * 4
	c := newCluster(t, seed, nodeCount, 2, config)
	c.proposalRate = []float64{0.01, 0.1, 0.1, 0.5}[seed%4]
	injector := &faultInjector{testCluster: c, backups: map[ident.NodeID][]*memdisk.Disk{}, maxDamagedCount: (nodeCount - 1) / 2, isRepaired: hasRecoveredAll}
	for c.now < 20*time.Second {
		c.runFor(time.Duration(c.random.Float64() * c.random.Float64() * float64(time.Second)))
		injector.injectFault()
	}

	injector.repairNodes()
	c.healLinks()
	c.filter = nil
	for index, groupHistory := range c.histories {
		expectedCount := len(groupHistory.proposals) + 5
		c.waitUntil("every replica applies new proposals under load", func() bool {
			return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.machines[index].appliedCount < expectedCount })
		})
	}
	c.proposalRate = 0
	c.waitUntilSettled()
	for _, node := range c.nodes {
		for _, machine := range node.machines {
			machine.verifyRecords()
		}
		c.crashNode(node.id)
	}
	return c.traceHash
}

// Replay one seed with: go test -run 'TestRandomFaults/seed=N$' -consensus.seeds N+1
func TestRandomFaults(t *testing.T) {
	for seed := range getSeedCount() {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			traceHash := runRandomFaults(t, seed)
			if seed%10 == 0 {
				requireEqual(t, "trace hash of the replay", runRandomFaults(t, seed), traceHash)
			}
		})
	}
}

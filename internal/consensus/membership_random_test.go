package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// membershipFuzzer makes the leaders of group 1 propose arbitrary changes, of which the Host accepts the permitted ones.
type membershipFuzzer struct {
	*testCluster
	// descriptors has each one that a node has adopted, by epoch.
	descriptors map[uint64]string
	newest      topology.Descriptor
}

func (f *membershipFuzzer) observeDescriptors() {
	for _, node := range f.nodes {
		if node.host == nil {
			continue
		}
		d := node.host.GetDescriptor(1)
		if known, exists := f.descriptors[d.Epoch]; exists {
			requireEqual(f.t, "descriptor", fmt.Sprint(*d), known)
		}
		f.descriptors[d.Epoch] = fmt.Sprint(*d)
		if d.Epoch >= f.newest.Epoch {
			f.newest = *d
		}
	}
}

func (f *membershipFuzzer) proposeChange() {
	for _, node := range f.nodes {
		if node.host != nil && node.machines[0].leaderTerm != 0 {
			id, state := ident.NodeID(1+f.random.IntN(len(f.nodes))), topology.MemberState(f.random.IntN(3))
			_ = node.host.ProposeDescriptor(1, node.host.GetDescriptor(1).WithMemberState(id, state))
		}
	}
}

// isRepaired reports that node has the newest descriptor on its disk, and has recovered if it is a member.
func (f *membershipFuzzer) isRepaired(node *testNode) bool {
	if node.host == nil || node.host.GetDescriptor(1).Epoch < f.newest.Epoch || node.disk.HasPendingStore() {
		return false
	}
	statuses := node.host.GetStatus()
	return !f.newest.HasMember(node.id) || len(statuses) > 0 && statuses[0].IsRecovered
}

func runRandomMembership(t *testing.T, seed uint64) {
	config := smallLimits
	config.RetainedBytes <<= seed % 3 * 4
	c := newCluster(t, seed, 3, 1, config)
	c.addSpares(1 + int(seed%2))
	c.proposalRate = []float64{0.01, 0.1, 0.5}[seed%7%3]
	changeRate := []float64{0.02, 0.1, 0.5}[seed%5%3]
	fuzzer := &membershipFuzzer{testCluster: c, descriptors: map[uint64]string{}}
	injector := &faultInjector{testCluster: c, backups: map[ident.NodeID][]*memdisk.Disk{}, maxDamagedCount: 1, isRepaired: fuzzer.isRepaired}
	for c.now < 30*time.Second {
		for range int(c.random.Float64() * c.random.Float64() * 300) {
			if c.random.Float64() < changeRate {
				fuzzer.proposeChange()
			}
			c.runStep()
			fuzzer.observeDescriptors()
		}
		injector.injectFault()
	}
	fuzzer.requireProgress(injector)
}

// requireProgress ends the faults, checks every member, and stops the nodes.
func (f *membershipFuzzer) requireProgress(injector *faultInjector) {
	c := f.testCluster
	injector.repairNodes()
	c.healLinks()
	c.filter = nil
	expectedCount := len(c.histories[0].proposals) + 5
	c.waitUntil("every member recovers and applies new proposals", func() bool {
		f.observeDescriptors()
		return !slices.ContainsFunc(f.newest.ListMembers(), func(id ident.NodeID) bool {
			return !f.isRepaired(c.getNode(id)) || c.getMachine(id).appliedCount < expectedCount
		})
	})
	for _, id := range f.newest.ListMembers() {
		c.getMachine(id).verifyRecords()
	}
	for _, node := range c.nodes {
		c.crashNode(node.id)
	}
}

func TestRandomMembershipChanges(t *testing.T) {
	for seed := range getSeedCount() {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomMembership(t, seed)
		})
	}
}

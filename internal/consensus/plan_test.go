package consensus

import (
	"maps"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// restartWithPlan continues group 1 on the running node source, and on second, which sets its replica aside.
func (c *testCluster) restartWithPlan(source, second ident.NodeID) {
	status, d := c.getStatus(source), *c.getNode(source).host.GetDescriptor(1)
	d.Epoch += 1 << 20
	d.Generation, d.MinTerm, d.Voters = d.Epoch, status.Term+1024, []ident.NodeID{source, second}
	for _, node := range c.nodes {
		if node.host != nil {
			c.crashNode(node.id)
		}
	}
	for _, id := range d.Voters {
		planned := PlannedGroup{Descriptor: d, StartTerm: d.MinTerm, KeepsReplica: id == source}
		if id == source && status.Damage != "" {
			planned.SalvagedLog = &topology.LogPosition{Term: status.LastTerm, Index: status.LastIndex}
		}
		c.getNode(id).plan = map[ident.GroupID]PlannedGroup{1: planned}
		c.startNode(id)
	}
}

// Node 3 has committed entries with node 1 that the source lacks.
func TestPlanKeepsOmittedReplica(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.isolateNode(2)
	c.commitProposals(1, 1)
	lastIndex := c.getStatus(3).LastIndex
	// The operator accepts their loss.
	c.histories[0].proposals = c.histories[0].proposals[:3]
	c.healLinks()
	c.restartWithPlan(2, 3)
	c.runFor(5 * time.Second)
	if copies := c.getNode(3).disk.ListSetAside(); len(copies) != 1 || copies[0].Index != lastIndex {
		t.Fatalf("node 3 has set aside %+v, expected one replica that ends at entry %d", copies, lastIndex)
	}
	c.commitProposals(c.waitForLeader(2), 1)
}

// A restart applies the plan again, and must not set aside the replica that the second voter has received since.
func TestPlanAppliesTwice(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.restartWithPlan(2, 3)
	c.commitProposals(c.waitForLeader(2), 1)
	c.restartNode(3, nil)
	c.runFor(5 * time.Second)
	requireEqual(t, "set-aside replicas of node 3", len(c.getNode(3).disk.ListSetAside()), 1)
}

// The second voter loses its stored descriptor. A plan of cluster version 8 has no StartTerm.
func TestLostDescriptorRepeatsPlan(t *testing.T) {
	for _, hasStartTerm := range []bool{true, false} {
		c := newSettledCluster(t, Config{})
		c.restartWithPlan(2, 3)
		c.commitProposals(c.waitForLeader(2), 1)
		c.runFor(time.Second)
		if planned := c.getNode(3).plan[1]; !hasStartTerm {
			planned.StartTerm = 0
			c.getNode(3).plan[1] = planned
		}
		c.crashNode(3)
		c.getNode(3).disk.DamageRange(storage.GetPointRange(directory.GetKey(1)))
		c.startNode(3)
		c.runFor(5 * time.Second)
		requireEqual(t, "set-aside replicas of node 3", len(c.getNode(3).disk.ListSetAside()), 1)
		c.commitProposals(c.waitForLeader(2), 1)
	}
}

func newSalvagingCluster(t *testing.T) *testCluster {
	c := newSettledCluster(t, rareCheckpoints)
	for _, node := range c.nodes {
		c.restartDamaged(node.id, damageCheckpoint)
	}
	c.runFor(time.Second)
	c.restartWithPlan(2, 3)
	return c
}

// The log of the source no longer ends where its report has said.
func TestPlanSalvagesOtherLog(t *testing.T) {
	c := newSalvagingCluster(t)
	c.getNode(2).plan[1].SalvagedLog.Index++
	c.crashNode(3)
	c.restartNode(2, c.getNode(2).disk.Clone())
	c.runFor(time.Second)
	requireEqual(t, "IsCheckpointDamaged", c.getStatus(2).IsCheckpointDamaged, true)
}

// A restart would find the damage again, and a log that the plan does not salvage.
func TestSalvagedReplicaAppendsEarly(t *testing.T) {
	c := newSalvagingCluster(t)
	source := c.getNode(2)
	c.waitUntil("the source has the planned descriptor", func() bool { return source.host.GetDescriptor(1).IsRecovered() })
	source.isStoreStalled = true
	c.requireNoLeaderFor(3 * time.Second)
	source.isStoreStalled = false
	c.waitForLeader(2)
}

// Node 1 stands for a former member that is added again, and knows later starts of node 2 than the planned voters.
func TestFormerMemberStopsRecoveredVoter(t *testing.T) {
	c := newSettledCluster(t, Config{})
	oldDisks := map[ident.NodeID]*memdisk.Disk{2: c.getNode(2).disk.Clone(), 3: c.getNode(3).disk.Clone()}
	for range 10 {
		c.restartNode(2, nil)
		c.runFor(time.Second)
	}
	formerVector := maps.Clone(c.getNode(1).host.groupsByID[1].admission.vector)
	c.crashNode(1)
	c.crashNode(3)
	c.restartNode(2, oldDisks[2])
	c.getNode(3).disk = oldDisks[3]
	c.startNode(3)
	c.isolateNode(1)
	c.startNode(1)
	c.restartWithPlan(2, 3)
	c.waitForLeader(2)
	c.runFor(time.Second)
	host := c.getNode(2).host
	if host.groupsByID[1].mergeVector(formerVector); host.err != nil {
		t.Fatalf("node 2 stopped: %v", host.err)
	}
}

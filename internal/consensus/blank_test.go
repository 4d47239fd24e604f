package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

func TestBlankVotersCopyUnprovenLog(t *testing.T) {
	for _, isLeaderRestarted := range []bool{false, true} {
		c := newSettledCluster(t, rareCheckpoints)
		if isLeaderRestarted {
			c.restartNode(1, nil)
		}
		c.restartNode(2, memdisk.New())
		c.restartNode(3, memdisk.New())
		c.runFor(5 * time.Second)
		for _, id := range []ident.NodeID{2, 3} {
			requireEqual(t, "last index", c.getStatus(id).LastIndex, 0)
			requireEqual(t, "the replica reports a blank quorum", c.getStatus(id).HasBlankQuorum, true)
		}
		requireEqual(t, "leader", c.getStatus(1).Leader, 0)
	}
}

func TestBlankAndDamagedVotersElect(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	c.restartNode(1, nil)
	c.restartNode(2, memdisk.New())
	c.crashNode(3)
	c.getNode(3).disk.DamageLog(1<<20, 0)
	c.startNode(3)
	c.runFor(5 * time.Second)
	requireEqual(t, "leader", c.getStatus(1).Leader, 0)
}

// newPartialCopyCluster returns a cluster whose node 2 has restarted with a part of the log, after it lost its disk.
func newPartialCopyCluster(t *testing.T) *testCluster {
	c := newSettledCluster(t, Config{CheckpointInterval: rareCheckpoints.CheckpointInterval, RetainedBytes: 1 << 30})
	c.proposalBytes = maxAppendBytes / 2
	c.commitProposals(1, 10)
	c.restartNode(2, memdisk.New())
	c.filter = func(p *packet) bool { return p.to != 2 || c.getStatus(2).LastIndex == 0 }
	c.runFor(3 * time.Second)
	c.restartNode(2, nil)
	requireEqual(t, "setup: node 2 has entries", c.getStatus(2).LastIndex > 0, true)
	return c
}

func TestPartialCopyCountsAsWholeLog(t *testing.T) {
	c := newPartialCopyCluster(t)
	requireEqual(t, "the replica may lack entries", c.getStatus(2).MayLackEntries, true)
}

func TestRecoveredReplicaStaysBlank(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	c.restartNode(2, memdisk.New())
	c.waitUntilSettled()
	c.restartNode(2, nil)
	requireEqual(t, "the replica may lack entries", c.getStatus(2).MayLackEntries, false)
}

// The log of node 2 stalls before its first record of the group, while the leader compacts its own.
func TestSnapshotPrecedesBlankRecord(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.restartNode(2, memdisk.New())
	node := c.getNode(2)
	for g := node.host.groupsByID[1]; g.lastPosition == 0; {
		c.runFor(stepDuration)
	}
	node.isLogStalled = true
	c.commitProposals(1, 500)
	c.runFor(3 * time.Second)
	requireEqual(t, "setup: the log has a durable record", node.host.groupsByID[1].blankPosition <= node.host.wal.durablePosition, false)
	requireEqual(t, "the checkpoint's index", c.getStatus(2).CheckpointIndex, 0)
}

func TestCreatorStartsLaterDescriptor(t *testing.T) {
	for name, test := range map[string]struct {
		epoch   uint64
		planned *PlannedGroup
		isBlank bool
	}{
		"bootstrap":               {0, nil, false},
		"move after a bootstrap":  {1, nil, true},
		"recovery":                {1, &PlannedGroup{IsCreator: true}, false},
		"second voter":            {1, &PlannedGroup{}, true},
		"move after the recovery": {2, &PlannedGroup{IsCreator: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3, 1, rareCheckpoints)
			c.isolateNode(3)
			node, d := c.getNode(3), topology.NewDescriptor(1, 2, 3)
			if test.planned != nil {
				test.planned.Descriptor = d
				test.planned.Descriptor.Epoch = 1
				node.plan = map[ident.GroupID]PlannedGroup{1: *test.planned}
			}
			c.restartNode(3, nil)
			c.restartWithoutGroups(3)
			d.Epoch = test.epoch
			node.host.SetDescriptor(1, d)
			c.runFor(time.Second)
			requireEqual(t, "the replica is blank", node.host.groupsByID[1].isBlank, test.isBlank)
		})
	}
}

// The report of a frozen node is that of a host which has loaded its replicas, and has had no tick.
func TestPlanHidesStoredBlankState(t *testing.T) {
	c := newPartialCopyCluster(t)
	node := c.getNode(2)
	node.plan = map[ident.GroupID]PlannedGroup{1: {Descriptor: *node.host.GetDescriptor(1), KeepsReplica: true, IsCreator: true}}
	c.isolateNode(2)
	c.restartNode(2, nil)
	requireEqual(t, "the loaded replica may lack entries", c.getStatus(2).MayLackEntries, true)
	c.runFor(time.Second)
	requireEqual(t, "the running replica may lack entries", c.getStatus(2).MayLackEntries, false)
}

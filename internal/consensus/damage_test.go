package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// rareCheckpoints keeps every entry of a test in the log.
var rareCheckpoints = Config{CheckpointInterval: 1000 * time.Hour}

func (c *testCluster) getGroup(id ident.NodeID) *group { return c.getNode(id).host.groupsByID[1] }

// damageRecords damages the records of group 1, and leaves its manifest and its state readable.
func (c *testCluster) damageRecords(id ident.NodeID) {
	c.getNode(id).disk.DamageRange(c.getGroup(id).newRecordReader().section)
}

// restartDamaged applies damage to the disk of a node while it is down.
func (c *testCluster) restartDamaged(id ident.NodeID, damage func(*memdisk.Disk)) {
	c.crashNode(id)
	damage(c.getNode(id).disk)
	c.startNode(id)
}

func damageCheckpoint(disk *memdisk.Disk) { disk.DamageRange(GetKeyRange(1)) }

func (c *testCluster) runLoad(duration time.Duration) {
	c.proposalRate = 0.3
	c.runFor(duration)
	c.proposalRate = 0
	c.waitUntilSettled()
}

func (c *testCluster) requireNoLeaderFor(duration time.Duration) {
	c.t.Helper()
	for range duration / stepDuration {
		c.runStep()
		for _, node := range c.nodes {
			if node.host != nil && node.machines[0].leaderTerm != 0 {
				c.t.Fatalf("node %d leads at %v, expected no leader", node.id, c.now)
			}
		}
	}
}

func TestDamagedLeaderIsRepairedWhileItsOtherGroupServes(t *testing.T) {
	c := newCluster(t, 1, 3, 4, smallLimits)
	c.runLoad(3 * time.Second)
	// Node 1 leads groups 1 and 4.
	otherTerm := c.getNode(1).machines[3].leaderTerm
	c.damageRecords(1)
	c.getNode(1).disk.Scrub()
	requireAtMost(t, "failover", c.waitUntil("another node leads", func() bool { return c.getMachine(2).leaderTerm != 0 }), 100*time.Millisecond)
	c.runLoad(2 * time.Second)
	requireEqual(t, "repairs", c.getStatus(1).RepairCount, 1)
	requireEqual(t, "damaged ranges", len(c.getNode(1).disk.GetStore().GetIntegrity().Damage), 0)
	requireEqual(t, "term of the other group", c.getNode(1).machines[3].leaderTerm, otherTerm)
	c.getMachine(1).verifyRecords()
}

func TestDamagedReplicaLeads(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.runLoad(2 * time.Second)
	c.damageRecords(1)
	c.getNode(1).disk.Scrub()
	c.filter = func(p *packet) bool { return p.getKind() != kindSnapshotChunk }
	c.crashNode(c.waitForLeader(2))
	c.runFor(3 * time.Second)
	// The damaged replica's vote and acknowledgements complete the quorum.
	requireEqual(t, "leader", c.getStatus(1).Leader, 3)
	c.commitProposals(3, 5)
}

func TestDamagedReplicaHasTheLongestLog(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.runLoad(2 * time.Second)
	c.isolateNode(1)
	c.proposeEntry(c.getNode(1), 0)
	c.runFor(50 * time.Millisecond)
	c.restartDamaged(1, damageCheckpoint)
	c.restartNode(2, nil)
	c.restartNode(3, nil)
	c.healLinks()
	c.waitUntilSettled()
	requireEqual(t, "repairs", c.getStatus(1).RepairCount, 1)
}

// Node 2 is the only voter that may lead, and only the learner can supply the start of the longest log.
func TestLaggingVoterIgnoresLearner(t *testing.T) {
	for name, isRestarted := range map[string]bool{"restarted": true, "recovered": false} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, smallLimits)
			c.isolateNode(2)
			c.commitProposals(1, 200)
			c.changeMember(1, 3, learner)
			c.isolateNode(3)
			c.proposeEntry(c.getNode(1), 0)
			c.runFor(2 * time.Second)
			c.restartDamaged(1, damageCheckpoint)
			if isRestarted {
				c.restartNode(2, nil)
			}
			c.healLinks()
			c.waitUntil("node 1 is repaired", func() bool { return c.getStatus(1).RepairCount > 0 })
			requireEqual(t, "proposals applied on node 2", c.getMachine(2).appliedCount, 204)
		})
	}
}

func TestRecoveredReplicaCopiesTheLogOfADamagedOne(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	c.crashNode(3)
	c.isolateNode(1)
	c.proposeEntry(c.getNode(1), 0)
	c.runFor(50 * time.Millisecond)
	c.damageRecords(1)
	c.getNode(1).disk.Scrub()
	c.runFor(50 * time.Millisecond)
	c.healLinks()
	c.waitUntil("node 1 is repaired", func() bool { return c.getStatus(1).RepairCount == 1 })
}

func TestRepairDiscardsAcknowledgedEntries(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	c.getGroup(1).isCheckpointRequested = true
	c.runFor(100 * time.Millisecond)
	// The follower's log in memory then starts after the leader's checkpoint.
	c.getNode(2).host.config.RetainedBytes = 1
	c.commitProposals(1, 5)
	c.runFor(200 * time.Millisecond)
	lastIndex := c.getStatus(2).LastIndex
	c.damageRecords(2)
	c.getNode(2).disk.Scrub()
	c.waitUntil("node 2 is repaired", func() bool { return c.getStatus(2).RepairCount == 1 })
	requireEqual(t, "last index", c.getStatus(2).LastIndex, lastIndex)
}

func TestRepairUnderLoadWithASlowStore(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.proposalRate = 1
	c.runFor(time.Second)
	c.damageRecords(2)
	c.getNode(2).disk.Scrub()
	// The leader's log in memory starts after each checkpoint by the time that is durable.
	c.waitUntil("node 2 is repaired", func() bool {
		c.getNode(1).isStoreStalled = c.now%(200*time.Millisecond) != 0
		return c.getStatus(2).RepairCount == 1
	})
}

func TestTwoDamagedCheckpointsAreRepairedFromALaggingThird(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	c.isolateNode(3)
	c.commitProposals(1, 5)
	c.restartDamaged(1, damageCheckpoint)
	c.restartDamaged(2, damageCheckpoint)
	c.healLinks()
	c.waitUntilSettled()
	requireEqual(t, "applied proposals", c.getMachine(3).appliedCount, 8)
}

// failingStore ends each iterator of a whole generation after one pair, until failureCount is 0.
type failingStore struct {
	storage.Store
	failureCount int
}

type failingIterator struct {
	storage.Iterator
	pairCount int
}

func (s *failingStore) NewIterator(keyRange storage.KeyRange) (storage.Iterator, error) {
	iterator, err := s.Store.NewIterator(keyRange)
	if s.failureCount == 0 || len(keyRange.Lower) != len(getGenerationPrefix(1, 0)) {
		return iterator, err
	}
	s.failureCount--
	return &failingIterator{Iterator: iterator}, err
}

func (i *failingIterator) Next() (key, value []byte, ok bool) {
	i.pairCount++
	if i.pairCount > 1 {
		return nil, nil, false
	}
	return i.Iterator.Next()
}

func (i *failingIterator) Close() error {
	_ = i.Iterator.Close()
	return storage.ErrDamaged
}

func TestSnapshotEndsAtDamage(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.runLoad(2 * time.Second)
	config := &c.getNode(1).host.config
	config.Store = &failingStore{Store: config.Store, failureCount: 1}
	c.restartNode(3, memdisk.New())
	c.waitUntilSettled()
	requireEqual(t, "repairs of the sender", c.getStatus(1).RepairCount, 1)
}

// newRolledBackCluster returns a stopped cluster, and for each node a disk whose store its log no longer reaches.
func newRolledBackCluster(t *testing.T) (*testCluster, []*memdisk.Disk) {
	c := newSettledCluster(t, smallLimits)
	c.runLoad(2 * time.Second)
	var earlier []*memdisk.Disk
	for _, node := range c.nodes {
		earlier = append(earlier, node.disk.Clone())
	}
	c.runLoad(5 * time.Second)
	c.commitProposals(1, 1)
	c.waitUntilSettled()
	for _, node := range c.nodes {
		c.crashNode(node.id)
	}
	return c, earlier
}

func TestStoreOlderThanLogServes(t *testing.T) {
	c, earlier := newRolledBackCluster(t)
	for index, node := range c.nodes {
		node.disk.RollBackStore(earlier[index])
		c.startNode(node.id)
	}
	lastIndex := c.getStatus(1).LastIndex
	for range 2 {
		c.requireNoLeaderFor(5 * time.Second)
		c.restartNode(1, nil)
		requireEqual(t, "last index", c.getStatus(1).LastIndex, lastIndex)
	}
}

func TestDamagedReplicasAwaitIntactMember(t *testing.T) {
	c, earlier := newRolledBackCluster(t)
	c.getNode(2).disk.RollBackStore(earlier[1])
	c.getNode(3).disk.DamageLog(2, 0)
	for range 2 {
		for _, id := range []ident.NodeID{2, 3} {
			c.restartNode(id, nil)
			requireEqual(t, "the replica is damaged", c.getStatus(id).Damage != "", true)
		}
		c.requireNoLeaderFor(3 * time.Second)
	}
	c.startNode(1)
	c.waitUntilSettled()
}

// loseCommittedEntries commits entries on nodes 1 and 2 alone, and removes them from both logs.
func loseCommittedEntries(t *testing.T) *testCluster {
	c := newSettledCluster(t, rareCheckpoints)
	c.commitAndLoseEntries()
	return c
}

func (c *testCluster) commitAndLoseEntries() {
	c.isolateNode(3)
	c.commitProposals(1, 5)
	for _, id := range []ident.NodeID{1, 2} {
		c.restartDamaged(id, func(disk *memdisk.Disk) { disk.DamageLog(1, 0) })
	}
	c.healLinks()
}

func TestQuorumOfDamagedLogsElects(t *testing.T) {
	c := loseCommittedEntries(t)
	for range 2 {
		c.requireNoLeaderFor(3 * time.Second)
		c.restartNode(1, nil)
		c.restartNode(2, nil)
	}
}

func TestRecordBeforeDamageIsSaved(t *testing.T) {
	// Beside an intact directory entry, a start ignores the damage byte of a record.
	for _, hasStoredEntry := range []bool{false, true} {
		c := newSettledCluster(t, rareCheckpoints)
		if host := c.getNode(1).host; hasStoredEntry {
			host.saveEntry(host.directory.FindEntry(1))
		}
		c.commitAndLoseEntries()
		requireEqual(t, "setup: wasStored", c.getNode(1).host.directory.FindEntry(1).WasStored, hasStoredEntry)
		c.getNode(1).isStoreStalled = true
		c.requireNoLeaderFor(time.Second)
		c.restartNode(1, c.getNode(1).disk.Clone())
		c.getNode(1).isStoreStalled = false
		c.requireNoLeaderFor(3 * time.Second)
	}
}

func TestLogsWithDifferentGapsRepairEachOther(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	for range 12 {
		c.commitProposals(1, 1)
	}
	c.waitUntilSettled()
	for index, node := range c.nodes {
		c.restartDamaged(node.id, func(disk *memdisk.Disk) { disk.DamageLog(1, 2+3*index) })
	}
	c.waitUntilSettled()
	requireEqual(t, "applied proposals", c.getMachine(1).appliedCount, 15)
}

func TestDetachedLogWithALostEnd(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	for range 6 {
		c.commitProposals(1, 1)
	}
	c.waitUntilSettled()
	c.isolateNode(3)
	c.commitProposals(1, 1)
	for _, id := range []ident.NodeID{1, 2} {
		c.restartDamaged(id, func(disk *memdisk.Disk) {
			disk.DamageLog(1, 0)
			disk.DamageLog(1, 4)
		})
	}
	c.restartNode(3, nil)
	c.healLinks()
	c.requireNoLeaderFor(3 * time.Second)
}

func TestForcedRecoverySalvagesADamagedReplica(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	for _, node := range c.nodes {
		c.restartDamaged(node.id, damageCheckpoint)
	}
	c.requireNoLeaderFor(2 * time.Second)
	c.restartWithPlan(2, 3)
	c.waitForLeader(2)
	requireEqual(t, "applied proposals", c.getMachine(2).appliedCount, 3)
	c.restartNode(2, nil)
	c.commitProposals(c.waitForLeader(2, 3), 1)
}

func TestDamagedDirectoryIsRewritten(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.restartDamaged(2, func(disk *memdisk.Disk) { disk.DamageRange(storage.GetPointRange(directory.GetKey(1))) })
	c.waitUntilSettled()
	requireEqual(t, "damaged ranges", len(c.getNode(2).disk.GetStore().GetIntegrity().Damage), 0)
	requireEqual(t, "repairs of the replica", c.getStatus(2).RepairCount, 0)
}

func TestDamagedDirectoryKeepsTheReplicaOfAForcedRecovery(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.runLoad(2 * time.Second)
	c.crashNode(1)
	c.crashNode(3)
	c.restartWithPlan(2, 3)
	c.commitProposals(c.waitForLeader(2), 1)
	forced := *c.getNode(2).host.GetDescriptor(1)
	c.restartDamaged(2, func(disk *memdisk.Disk) { disk.DamageRange(storage.GetPointRange(directory.GetKey(1))) })
	c.getNode(2).host.SetDescriptor(1, forced)
	c.waitForLeader(2)
	requireEqual(t, "applied proposals", c.getMachine(2).appliedCount, len(c.histories[0].proposals))
}

func TestDivergedReplicaStays(t *testing.T) {
	config := smallLimits
	config.DigestInterval = time.Second
	for _, diverged := range [][]ident.NodeID{{1}, {3}, {1, 3}} {
		t.Run(fmt.Sprint(diverged), func(t *testing.T) {
			c := newSettledCluster(t, config)
			c.runLoad(3 * time.Second)
			c.waitUntil("the last entry has a verified digest", func() bool {
				return c.getStatus(3).VerifiedIndex == c.getStatus(1).LastIndex
			})
			for _, id := range diverged {
				// The machine would notice the record before the replicas do.
				c.getMachine(id).skipsVerification = true
				c.getNode(id).disk.AlterValue(slices.Concat(c.getGroup(id).newRecordReader().section.Lower, []byte("z")), []byte{byte(id)})
			}
			c.runFor(4500 * time.Millisecond)
			for _, node := range c.nodes {
				status := c.getStatus(node.id)
				requireEqual(t, "the replica is repaired", status.RepairCount == 1, slices.Equal(diverged, []ident.NodeID{node.id}))
				requireEqual(t, "the digest is disputed", status.IsDigestDisputed, len(diverged) == 2)
			}
		})
	}
}

func TestRepairHidesDamageFromTheMachine(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.runLoad(2 * time.Second)
	node := c.getNode(3)
	c.damageRecords(3)
	node.disk.Scrub()
	node.isStoreStalled = true
	c.waitUntil("the final chunk", c.getGroup(3).isInstallingSnapshot)
	node.disk.CompleteStore()
	_, getErr := c.getMachine(3).records.Get([]byte("a"))
	_, iteratorErr := c.getMachine(3).records.NewIterator(storage.KeyRange{})
	requireEqual(t, "the error of Get", getErr, storage.ErrDamaged)
	requireEqual(t, "the error of NewIterator", iteratorErr, storage.ErrDamaged)
}

func TestRandomDamage(t *testing.T) {
	for seed := range getSeedCount() {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			config := smallLimits
			config.DigestInterval = 2 * time.Second
			c := newCluster(t, seed, 3, 2, config)
			c.proposalRate = []float64{0.01, 0.1, 0.5}[seed%3]
			f := &faultInjector{testCluster: c, backups: map[ident.NodeID][]*memdisk.Disk{}, maxDamagedCount: 1, isRepaired: hasRepairedAll}
			for c.now < 20*time.Second {
				c.runFor(time.Duration(c.random.Float64() * c.random.Float64() * float64(time.Second)))
				f.injectFault()
				if c.random.IntN(3) == 0 {
					f.injectDamage(c.nodes[c.random.IntN(3)])
				}
			}
			f.repairNodes()
			c.healLinks()
			c.filter = nil
			for _, node := range c.nodes {
				node.disk.Scrub()
			}
			c.runLoad(time.Second)
			for _, node := range c.nodes {
				requireEqual(t, "the node is repaired", hasRepairedAll(node), true)
				node.machines[0].verifyRecords()
				c.crashNode(node.id)
			}
		})
	}
}

func hasRepairedAll(node *testNode) bool {
	return hasRecoveredAll(node) && !node.disk.HasDamagedStore()
}

func (f *faultInjector) injectDamage(node *testNode) {
	if !f.admitDamage(node) {
		return
	}
	switch backups := f.backups[node.id]; f.random.IntN(4) {
	case 0:
		f.restartDamaged(node.id, func(disk *memdisk.Disk) { disk.DamageLog(1+f.random.IntN(5), f.random.IntN(2)*f.random.IntN(30)) })
	case 1:
		if len(backups) > 0 {
			f.restartDamaged(node.id, func(disk *memdisk.Disk) { disk.RollBackStore(backups[len(backups)-1]) })
		}
	case 2:
		node.disk.Scrub()
		fallthrough
	default:
		node.disk.DamageRandomRange(f.random, 60)
	}
}

func TestRepairIsReportedOnceItIsDurable(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	for range 12 {
		c.commitProposals(1, 1)
	}
	c.waitUntilSettled()
	c.isolateNode(2)
	c.restartDamaged(2, func(disk *memdisk.Disk) { disk.DamageLog(2, 5) })
	c.runFor(time.Second)
	c.getNode(2).isStoreStalled = true
	c.healLinks()
	c.waitUntil("the repair", func() bool { return c.getStatus(2).RepairCount == 1 })
	if c.getStatus(2).Damage == "" {
		t.Error("node 2 reports no damage, although a restart would find it")
	}
	c.getNode(2).isStoreStalled = false
	c.waitUntil("the end of the damage", func() bool { return c.getStatus(2).Damage == "" })
	c.isolateNode(2)
	c.restartNode(2, nil)
	requireEqual(t, "damage after a restart", c.getStatus(2).Damage, "")
}

package consensus

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// In these tests the group is on nodes 1, 2 and 3, and the nodes from 4 on are its witnesses.

// waitingDuration outlasts every timer of a restart.
const waitingDuration = 5 * time.Second

func newSuspendingCluster(t *testing.T, seed uint64, witnessCount int, config Config) *testCluster {
	var witnesses []ident.NodeID
	for index := range witnessCount {
		witnesses = append(witnesses, ident.NodeID(topology.ReplicaCount+1+index))
	}
	config.SelectWitnesses = func(ident.GroupID, ident.NodeID) ([]ident.NodeID, bool) { return witnesses, true }
	c := newCluster(t, seed, topology.ReplicaCount, 1, config)
	c.addSpares(witnessCount)
	c.waitForLeader(1)
	c.commitProposals(1, 3)
	c.waitUntilRecovered(1, 2, 3)
	return c
}

// newClusterWithSuspension returns a cluster in which node 3 is isolated and suspended.
func newClusterWithSuspension(t *testing.T) *testCluster {
	c := newSuspendingCluster(t, 1, 3, Config{})
	c.isolateNode(3)
	c.waitUntilSuspended(1, 2)
	return c
}

func (c *testCluster) waitUntilRecovered(nodes ...ident.NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("nodes ", nodes, " have recovered"), func() bool {
		return !slices.ContainsFunc(nodes, func(id ident.NodeID) bool { return !hasRecoveredAll(c.getNode(id)) })
	})
}

func (c *testCluster) waitUntilSuspended(voters ...ident.NodeID) {
	c.t.Helper()
	c.waitUntil("the suspension is effective and durable", func() bool {
		return !slices.ContainsFunc(voters, func(id ident.NodeID) bool {
			open := c.getGroup(id).getSuspensionState().GetOpen()
			return open == nil || !open.IsEffective || !c.getGroup(id).isVectorDurable()
		})
	})
}

func (c *testCluster) requireNotJoined(id ident.NodeID) {
	c.t.Helper()
	c.runFor(waitingDuration)
	requireEqual(c.t, fmt.Sprint("hasJoined of node ", id), c.getGroup(id).recovery.HasJoined(), false)
}

// commitWithoutNode1 lets nodes 2 and 3 commit while node 1 is isolated, and then isolates node 3 instead.
func (c *testCluster) commitWithoutNode1() {
	c.t.Helper()
	c.healLinks()
	c.isolateNode(1)
	c.commitProposals(c.waitForLeader(2, 3), 3)
	c.healLinks()
	c.isolateNode(3)
}

func TestRestartBesideSuspendedVoter(t *testing.T) {
	for _, witnessCount := range []int{0, 3} {
		t.Run(fmt.Sprint("witnesses=", witnessCount), func(t *testing.T) {
			c := newSuspendingCluster(t, 1, witnessCount, Config{})
			oldDisk := c.getNode(1).disk.Clone()
			c.crashNode(3)
			c.waitUntilSuspended(1, 2)
			for _, restart := range []struct {
				node ident.NodeID
				disk *memdisk.Disk
			}{{2, nil}, {1, nil}, {2, memdisk.New()}, {1, oldDisk}, {2, nil}} {
				c.restartNode(restart.node, restart.disk)
				c.waitUntilRecovered(1, 2)
				c.runFor(time.Second)
				c.commitProposals(c.waitForLeader(1, 2), 3)
			}
			c.startNode(3)
			c.waitUntilRecovered(3)
			c.crashNode(2)
			c.commitProposals(c.waitForLeader(1, 3), 3)
		})
	}
}

// The witnesses release node 2, and so show its restart on an earlier disk that node 3 may have later commits.
func TestRestartIgnoresSuspensionEnd(t *testing.T) {
	c := newClusterWithSuspension(t)
	oldDisk := c.getNode(2).disk.Clone()
	c.commitWithoutNode1()
	c.restartNode(2, oldDisk)
	c.requireNotJoined(2)
}

// Only witness 4 lacks the end, and only it answers the restarted node.
func TestWitnessMinorityPermitsRestart(t *testing.T) {
	c := newClusterWithSuspension(t)
	oldDisk := c.getNode(2).disk.Clone()
	c.crashNode(4)
	c.commitWithoutNode1()
	c.crashNode(5)
	c.crashNode(6)
	c.startNode(4)
	c.restartNode(2, oldDisk)
	c.requireNotJoined(2)
}

// Node 1 has missed the end. The disks of the witnesses are replaced one at a time, and then that of node 2.
func TestReplacedWitnessesForgetEnd(t *testing.T) {
	c := newClusterWithSuspension(t)
	c.healLinks()
	c.isolateNode(1)
	c.commitProposals(c.waitForLeader(2, 3), 3)
	for _, witness := range []ident.NodeID{4, 5, 6} {
		c.restartNode(witness, memdisk.New())
		c.runFor(waitingDuration)
	}
	c.healLinks()
	c.isolateNode(3)
	c.restartNode(2, memdisk.New())
	c.requireNotJoined(2)
}

// isolatePair lets nodes 2 and 3 reach only each other.
func (c *testCluster) isolatePair() {
	c.healLinks()
	c.isolateNode(2)
	c.isolateNode(3)
	delete(c.blockedLinks, [2]ident.NodeID{2, 3})
	delete(c.blockedLinks, [2]ident.NodeID{3, 2})
}

func TestBoundVoterFormsUnknownQuorum(t *testing.T) {
	c := newClusterWithSuspension(t)
	c.isolatePair()
	c.requireNoLeader(waitingDuration, 2, 3)
}

func TestRestartForgetsSuspension(t *testing.T) {
	c := newClusterWithSuspension(t)
	c.restartNode(2, memdisk.New())
	// Node 3 reports, and node 1 does not hear of it.
	c.healLinks()
	c.blockLink(1, 3)
	c.filter = func(p *packet) bool {
		return p.from != 2 || p.getKind() != kindEndQuery && p.getKind() != kindSuspension && p.getKind() != kindPositionReport
	}
	c.waitUntilRecovered(2)
	c.isolatePair()
	c.requireNoLeader(waitingDuration, 2, 3)
}

// Node 3 has acknowledged entries that node 2 lacks. Only the leader, which then loses its disk, knows of them.
func TestSuspensionPrecedesLeaderLog(t *testing.T) {
	c := newSuspendingCluster(t, 1, 3, Config{})
	c.filter = func(p *packet) bool { return p.to != 2 || p.decodeRaft() == nil || len(p.decodeRaft().Entries) == 0 }
	c.commitProposals(1, 3)
	c.isolateNode(3)
	c.runFor(waitingDuration)
	c.restartNode(1, memdisk.New())
	c.requireNotJoined(1)
}

// A clone of node 2 starts without node 3. The original then reaches node 3 and the witnesses.
func TestCloneEndsSuspension(t *testing.T) {
	c := newClusterWithSuspension(t)
	original := *c.getNode(2)
	c.getNode(2).host, c.getNode(2).disk = nil, original.disk.Clone()
	c.startNode(2)
	c.waitUntilRecovered(2)
	c.crashNode(2)
	original.expectedErr = ErrReplaced
	*c.getNode(2) = original
	c.healLinks()
	c.isolateNode(1)
	c.runFor(waitingDuration)
	requireEqual(t, "whether the original has stopped", c.getNode(2).host == nil, true)
}

// A voter restarts at each step of the replacement of node 3 by node 4.
func TestRestartDuringReplacementOfSuspendedVoter(t *testing.T) {
	c := newClusterWithSuspension(t)
	steps := []struct {
		node  ident.NodeID
		state topology.MemberState
	}{{4, topology.MemberLearner}, {4, topology.MemberVoter}, {3, topology.MemberLearner}, {3, topology.MemberAbsent}}
	for _, step := range steps {
		host := c.getNode(c.waitForLeader(1, 2, 4)).host
		next := host.GetDescriptor(1).WithMemberState(step.node, step.state)
		c.waitUntil("the descriptor is proposed", func() bool { return host.ProposeDescriptor(1, next) == nil })
		c.runFor(time.Second)
		c.restartNode(2, memdisk.New())
		c.runFor(time.Second)
		c.waitUntilRecovered(1, 2, 4)
	}
	for _, id := range []ident.NodeID{1, 2} {
		requireEqual(t, fmt.Sprint("blockedNode of node ", id), c.getGroup(id).suspension.blockedNode, 0)
	}
}

// runRandomSuspensions is runRandomFaults with witnesses, and with faults that often outlast the silence before a suspension.
func runRandomSuspensions(t *testing.T, seed uint64) (omissionCount int) {
	c := newSuspendingCluster(t, seed, []int{0, 1, 3, 3}[seed%4], smallLimits)
	c.proposalRate = []float64{0.01, 0.1, 0.5}[seed%3]
	fuzzer := &membershipFuzzer{testCluster: c, descriptors: map[uint64]string{}}
	// A witness has no recovery, so its old disk counts for the rest of the run.
	isRepaired := func(node *testNode) bool { return fuzzer.newest.HasMember(node.id) && fuzzer.isRepaired(node) }
	injector := &faultInjector{testCluster: c, backups: map[ident.NodeID][]*memdisk.Disk{}, maxDamagedCount: 1, isRepaired: isRepaired}
	for c.now < time.Minute {
		for range c.random.IntN(500) {
			if seed%5 == 0 && c.random.IntN(200) == 0 {
				fuzzer.proposeChange()
			}
			c.runStep()
			fuzzer.observeDescriptors()
		}
		omissionCount += c.countOmissions()
		switch voter := c.getNode(fuzzer.newest.Voters[c.random.IntN(len(fuzzer.newest.Voters))]); c.random.IntN(6) {
		case 0, 1:
			injector.repairNodes()
			c.healLinks()
			c.isolateNode(voter.id)
		case 2:
			injector.damagedNodes = slices.DeleteFunc(injector.damagedNodes, func(id ident.NodeID) bool { return isRepaired(c.getNode(id)) })
			injector.replaceDisk(voter)
		case 3:
			injector.backups[voter.id] = append(injector.backups[voter.id], voter.disk.Clone())
		default:
			injector.injectFault()
		}
	}
	fuzzer.requireProgress(injector)
	return omissionCount
}

// countOmissions counts the replicas that have joined without the report of a member.
func (c *testCluster) countOmissions() (count int) {
	for _, node := range c.nodes {
		if node.host == nil || len(node.host.groups) == 0 {
			continue
		}
		if g := node.host.groups[0]; g.recovery.HasJoined() && g.suspension.blockedNode != 0 && !g.admission.isUnanimous {
			count++
		}
	}
	return count
}

// Each seed takes as long as five of the other random tests.
func TestRandomSuspensions(t *testing.T) {
	var omissionCount atomic.Int64
	t.Run("all", func(t *testing.T) {
		for seed := range (getSeedCount() + 4) / 5 {
			t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
				t.Parallel()
				omissionCount.Add(int64(runRandomSuspensions(t, seed)))
			})
		}
	})
	if t.Log("omissions:", omissionCount.Load()); omissionCount.Load() == 0 {
		t.Error("no replica has restarted without the report of a suspended voter")
	}
}

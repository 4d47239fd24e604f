package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// waitForDescriptors waits until every descriptor that node 1 knows is as expected.
func (s *scenario) waitForDescriptors(description string, isExpected func(*topology.Descriptor) bool) {
	s.t.Helper()
	s.waitUntil(description, func() bool {
		groups := s.GetNode(1).GetEngine().GetTopology().Groups
		return !slices.ContainsFunc(groups, func(group topology.Group) bool { return !isExpected(&group.Descriptor) })
	})
}

// moveShardHome moves the first replica of the shard of site to target, and returns the shard.
func (s *scenario) moveShardHome(site int, target ident.NodeID) ident.GroupID {
	s.t.Helper()
	group := s.topology.GetGroup(s.getShard(site))
	next := append([]ident.NodeID{target}, group.Replicas[1:]...)
	s.GetNode(1).GetEngine().RequestPlacement(consensus.PlacementRequest{Group: group.ID, Previous: group.Replicas, Next: next})
	s.RunFor(time.Second)
	s.waitForDescriptors("the move", (*topology.Descriptor).IsPlaced)
	return group.ID
}

func (s *scenario) requireCounter(node ident.NodeID, site int, name string, expected int64) {
	s.t.Helper()
	var value int64
	s.commitTransaction(node, func(root *activity.Activity) (err error) {
		value, err = s.readCounter(root, site, name)
		return err
	})
	if value != expected {
		s.t.Errorf("%s = %d at node %d, expected %d", name, value, node, expected)
	}
}

func TestDeadNodeIsReplacedAfterTheDefaultDelayAndReturns(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.commitTransaction(1, func(root *activity.Activity) error { return s.writeCounter(root, 3, "x", 1) })
	s.GetNode(3).Crash(true)
	s.RunFor(59 * time.Second)
	s.waitForDescriptors("no change before the delay", func(d *topology.Descriptor) bool { return d.Epoch == 0 })
	s.RunFor(3 * time.Second)
	if groups := s.GetNode(1).GetEngine().GetTopology().ListHostedGroups(3); len(groups) > 0 {
		t.Fatalf("after 62 s, node 3 is a member of %+v", groups[0])
	}
	s.GetNode(2).Crash(true)
	s.GetNode(2).Start()
	s.waitUntil("the neighbour's recovery", func() bool { return s.GetNode(2).GetEngine().GetStatus().IsReady })
	s.waitForDescriptors("three voters", (*topology.Descriptor).IsStable)
	s.RunFor(3 * time.Second)
	s.requireCounter(1, 3, "x", 1)

	s.GetNode(3).Start()
	s.waitForDescriptors("the return of node 3", (*topology.Descriptor).IsPlaced)
}

func TestOldDisksOfAllFormerMembers(t *testing.T) {
	t.Parallel()
	testDisksOfAllFormerMembers(t, (*harness.Node).CloneDisk, 1)
}

func TestEmptyDisksOfAllFormerMembers(t *testing.T) {
	t.Parallel()
	testDisksOfAllFormerMembers(t, func(*harness.Node) *memdisk.Disk { return memdisk.New() }, 0)
}

// Nodes 3, 4 and 5 get disks with storedTerm, and take themselves for the voters. Only node 5 hears another node.
func testDisksOfAllFormerMembers(t *testing.T, newDisk func(*harness.Node) *memdisk.Disk, storedTerm uint64) {
	s := startScenario(t, protocol.NewSettings())
	added := s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "added"})
	s.commitTransaction(1, func(root *activity.Activity) error { return s.writeCounter(root, 4, "x", 1) })
	group := s.topology.FindGroup("site-4/shard-1")
	backups := map[ident.NodeID]*memdisk.Disk{}
	for _, id := range group.Replicas {
		backups[id] = newDisk(s.GetNode(id))
	}
	s.GetNode(1).GetEngine().RequestPlacement(consensus.PlacementRequest{Group: group.ID, Previous: group.Replicas, Next: []ident.NodeID{added.GetID(), 1, 2}})
	s.RunFor(time.Second)
	s.waitForDescriptors("the move of all replicas", (*topology.Descriptor).IsPlaced)
	var cutLinks []*harness.Link
	for _, id := range group.Replicas {
		s.GetNode(id).Crash(true)
		s.GetNode(id).ReplaceDisk(backups[id])
		for _, other := range s.topology.Nodes {
			if !slices.Contains(group.Replicas, other.ID) && (id != 5 || other.ID != siteCount) {
				s.GetLink(other.ID, id).Cut()
				cutLinks = append(cutLinks, s.GetLink(other.ID, id))
			}
		}
	}
	for _, id := range group.Replicas {
		s.GetNode(id).Start()
	}
	getRole := func() consensus.Role {
		groups := s.GetNode(4).GetEngine().GetStatus().Groups
		index := slices.IndexFunc(groups, func(status consensus.GroupStatus) bool { return status.Group == group.ID })
		if index < 0 {
			return ""
		}
		if groups[index].Term > storedTerm {
			t.Fatalf("the former members have held an election: %+v", groups[index])
		}
		return groups[index].Role
	}
	// A replica with data stays until its node hears a leader.
	s.waitUntil("the removal of the old replica", func() bool { return getRole() == "" || storedTerm > 0 && getRole() == consensus.RoleRemoved })
	s.RunFor(3 * time.Second)
	for _, link := range cutLinks {
		link.Restore()
	}
	s.waitUntil("the deletion of the old replica", func() bool { return getRole() == "" })
}

func TestReadyBeforeReplicasAreKnown(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	added := s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "added"})
	s.moveShardHome(4, added.GetID())
	added.Crash(true)
	added.ReplaceDisk(memdisk.New())
	added.Start()
	s.waitUntil("readiness", func() bool { return added.GetEngine().GetStatus().IsReady })
	if groups := added.GetEngine().GetStatus().Groups; len(groups) != 1 || !groups[0].IsRecovered {
		t.Errorf("the ready node has the replicas %+v, expected one that has recovered", groups)
	}
}

func TestLeaderCopiesTwoGroupsAtATime(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	leader := s.addNode(topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "added", ShardCount: 6, CoordinatorCount: 1,
		ReplicaSites: [...]string{"site-1", "site-2"}})
	for _, group := range s.topology.ListHostedGroups(leader.GetID()) {
		next := []ident.NodeID{leader.GetID(), 1, 3}
		leader.GetEngine().RequestPlacement(consensus.PlacementRequest{Group: group.ID, Previous: group.Replicas, Next: next})
	}
	maxCopyCount := 0
	s.waitUntil("the end of all moves", func() bool {
		counts := map[topology.MemberState]int{}
		for _, group := range leader.GetEngine().GetTopology().ListHostedGroups(leader.GetID()) {
			counts[group.Descriptor.GetMemberState(3)]++
		}
		maxCopyCount = max(maxCopyCount, counts[topology.MemberLearner])
		return counts[topology.MemberVoter] == 7
	})
	if maxCopyCount != 2 {
		t.Errorf("node 3 was a learner of up to %d groups, expected 2", maxCopyCount)
	}
}

// The added node is down, and has the only data that remains.
func TestInstanceCreatedWithoutAddedNode(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	added := s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "added"})
	s.moveShardHome(4, added.GetID())
	expected := added.GetEngine().GetStatus().Instance
	for _, node := range s.GetNodes() {
		node.Crash(true)
	}
	for _, node := range s.GetNodes()[:siteCount] {
		node.ReplaceDisk(memdisk.New())
		node.SetClusterFile(s.topology)
		node.Start()
	}
	s.StartBootstrap(s.topology)
	s.RunFor(3 * time.Second)
	if created := s.GetNode(1).GetEngine().GetStatus().Instance; created.IsValid() {
		t.Fatalf("node 1 has created instance %s, expected it to wait for the added node", created)
	}
	added.Start()
	s.waitUntil("the previous instance", func() bool { return s.GetNode(1).GetEngine().GetStatus().Instance == expected })
}

// The new machines have the same files as at the cluster's first start, and hear the same nodes.
func TestNewMachinesWithTheFirstClusterFile(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.moveShardHome(4, s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "added"}).GetID())
	for _, node := range s.GetNodes() {
		node.Crash(true)
	}
	for _, node := range s.GetNodes()[:siteCount] {
		node.ReplaceDisk(memdisk.New())
		node.Start()
	}
	s.RunFor(3 * time.Second)
	if created := s.GetNode(1).GetEngine().GetStatus().Instance; created.IsValid() {
		t.Errorf("node 1 has created instance %s while the added node, which has data, is down", created)
	}
}

func TestAddedSiteServesWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.commitChange(topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "added", ShardCount: 1, CoordinatorCount: 1,
		ReplicaSites: [...]string{"site-1", "site-2"}})
	s.GetNode(5).Crash(true)
	s.AddNode(s.topology).Start()
	s.RunFor(3 * time.Second)
	s.commitTransaction(1, func(root *activity.Activity) error { return s.writeCounter(root, siteCount+1, "x", 1) })
	s.requireCounter(1, siteCount+1, "x", 1)
}

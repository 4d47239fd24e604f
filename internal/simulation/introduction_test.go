package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

var nodeAddition = topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "added"}

// rollbackScenario has an added node, and copies of the other nodes' disks from before its addition.
type rollbackScenario struct {
	*scenario
	added    *harness.Node
	oldDisks []*memdisk.Disk
}

// startRollbackScenario sets the counter x of site 4 to 1 after the addition.
func startRollbackScenario(t *testing.T) *rollbackScenario {
	t.Helper()
	s := &rollbackScenario{scenario: startScenario(t, protocol.NewSettings())}
	for _, node := range s.GetNodes() {
		s.oldDisks = append(s.oldDisks, node.CloneDisk())
	}
	s.added = s.addNode(nodeAddition)
	s.commitTransaction(s.added.GetID(), func(root *activity.Activity) error { return s.writeCounter(root, 4, "x", 1) })
	s.RunFor(2 * time.Second)
	return s
}

// restartInitialNodes restarts every node of topology version 0 on the result of getDisk, or with nil on its own disk.
func (s *scenario) restartInitialNodes(getDisk func(index int) *memdisk.Disk) {
	for _, node := range s.GetNodes()[:siteCount] {
		node.Crash(true)
	}
	for index, node := range s.GetNodes()[:siteCount] {
		if getDisk != nil {
			node.ReplaceDisk(getDisk(index))
		}
		node.Start()
	}
}

func (s *rollbackScenario) restoreOldDisks() {
	s.restartInitialNodes(func(index int) *memdisk.Disk { return s.oldDisks[index] })
	s.topology = s.topology.GetInitial()
}

// bootstrapFromFirstFile replaces the cluster with an empty one that lacks the added node, which is stopped.
func (s *rollbackScenario) bootstrapFromFirstFile() {
	s.t.Helper()
	s.added.Crash(true)
	s.restartInitialNodes(func(int) *memdisk.Disk { return memdisk.New() })
	s.topology = s.topology.GetInitial()
	s.StartBootstrap(s.topology)
	s.requireCounter(1, 4, "x", 0)
}

// isServing reads the counter x of site in one attempt.
func (s *scenario) isServing(site int) bool {
	s.t.Helper()
	return s.waitForResponse(s.submitTransaction(1, func(root *activity.Activity) error {
		_, err := s.readCounter(root, site, "x")
		return err
	})).Err == nil
}

// requireUninterruptedService fails if any of the transactions of the next three seconds does.
func (s *scenario) requireUninterruptedService() {
	s.t.Helper()
	for index := range 60 {
		if site := 1 + index%siteCount; !s.isServing(site) {
			s.t.Fatalf("read %d failed at site %d, expected service", index, site)
		}
		s.RunFor(50 * time.Millisecond)
	}
}

// requireLoss requires that the shard of site 4 refuses service, also after the added node has stopped.
func (s *rollbackScenario) requireLoss() {
	s.t.Helper()
	s.RunFor(2 * time.Second)
	s.added.Crash(false)
	s.RunFor(10 * time.Second)
	if loss := s.GetNode(4).GetEngine().GetStatus().Progress[s.getShard(4)].Loss; loss.Witness == 0 || s.isServing(4) {
		s.t.Errorf("the shard serves or has the loss %+v, expected a refusal and a witness", loss)
	}
}

func TestOldDisksServeBesideAddedNode(t *testing.T) {
	t.Parallel()
	s := startRollbackScenario(t)
	s.added.Crash(true)
	s.restoreOldDisks()
	s.requireCounter(1, 4, "x", 0)
	s.added.Start()
	s.requireLoss()
	s.requireChanges([]topology.Change{nodeAddition}, 1, 2, 3, 4, 5, 6, 7)
}

func TestOldDisksServeBeforeIntroduction(t *testing.T) {
	t.Parallel()
	s := startRollbackScenario(t)
	for _, node := range s.GetNodes()[:siteCount] {
		s.GetLink(s.added.GetID(), node.GetID()).Fault.ExtraDelay = 2 * time.Second
	}
	s.restoreOldDisks()
	for deadline := s.GetTime() + 3*time.Second; s.GetTime() < deadline; s.RunFor(10 * time.Millisecond) {
		if s.isServing(4) {
			t.Fatal("the shard serves on old disks, expected a refusal")
		}
	}
	s.requireLoss()
}

// The old disks commit another change under the version of the addition.
func TestOtherChangeHidesEvidence(t *testing.T) {
	t.Parallel()
	s := startRollbackScenario(t)
	s.added.Crash(true)
	s.restoreOldDisks()
	s.requireCounter(1, 4, "x", 0)
	if err := s.proposeChange(s.topology, s.newSplitChange(5)); err != nil {
		t.Fatal(err)
	}
	s.RunFor(3 * time.Second)
	s.added.Start()
	s.requireLoss()
}

// The old disks are from before a forced recovery too.
func TestOldGenerationServesBesideAddedNode(t *testing.T) {
	t.Parallel()
	s := startRollbackScenario(t)
	s.GetNode(7).Crash(true)
	s.GetNode(6).Crash(true)
	s.recoverWithoutNodes(1, 6, 7)
	s.added.Crash(true)
	s.restoreOldDisks()
	s.requireCounter(1, 4, "x", 0)
	s.added.Start()
	s.RunFor(time.Second)
	for _, node := range s.GetNodes()[:siteCount] {
		if phase := node.GetPhase(); phase != generation.PhaseStopped {
			t.Errorf("node %d has the phase %q, expected %q", node.GetID(), phase, generation.PhaseStopped)
		}
	}
}

// The added node reaches only node 7, which has no replica of the first shards.
func TestNewInstanceServesBesideAddedNode(t *testing.T) {
	t.Parallel()
	s := startRollbackScenario(t)
	s.bootstrapFromFirstFile()
	s.cutLinks(s.added.GetID(), 1, 2, 3, 4, 5, 6)
	s.added.Start()
	s.RunFor(time.Second)
	for site := 1; site <= siteCount; site++ {
		if status := s.GetNode(1).GetEngine().GetStatus(); s.isServing(site) || status.IsReady || status.ForeignNode != s.added.GetID() {
			t.Fatalf("site %d serves, or node 1 has IsReady %t and ForeignNode %d", site, status.IsReady, status.ForeignNode)
		}
		s.RunFor(2 * time.Second)
	}
	if s.added.IsStopped() {
		t.Fatal("the added node has stopped, expected it to keep the cluster from serving")
	}
	s.added.Crash(false)
	s.requireCounter(1, 4, "x", 0)
}

func TestRemovedNodeStopsNewInstance(t *testing.T) {
	t.Parallel()
	s := startRollbackScenario(t)
	s.commitChange(topology.Change{Kind: topology.ChangeRemoveNode, Node: nodeAddition.Node})
	s.RunFor(2 * time.Second)
	s.bootstrapFromFirstFile()
	s.RunFor(3 * time.Second)
	s.added.Start()
	s.requireUninterruptedService()
}

func TestEmptyUnknownNodeStopsCluster(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	uncommitted, err := s.topology.ApplyChanges(nodeAddition)
	if err != nil {
		t.Fatal(err)
	}
	s.AddNode(uncommitted).Start()
	s.requireUninterruptedService()
	s.restartInitialNodes(nil)
	s.requireCounter(1, 4, "x", 0)
	s.requireChanges(nil, 1, 2, 3, 4, 5, 6, 7)
}

// The addition is lost with nodes 1 and 2, and the added node has joined their generation.
func TestUnknownNodeOfEarlierGenerationStopsCluster(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.commitInPartition(nodeAddition, 1, 2)
	added := s.AddNode(s.GetNode(1).GetEngine().GetTopology())
	s.cutLinks(added.GetID(), 3, 4, 5, 6, 7)
	added.Start()
	s.waitUntil("the join", func() bool { return added.GetEngine().GetStatus().Instance.IsValid() })
	s.GetNode(1).Crash(true)
	s.GetNode(2).Crash(true)
	s.recoverWithoutNodes(4, 1, 2)
	s.requireCounter(4, 4, "x", 0)
	s.restoreLinks(added.GetID(), 3, 4, 5, 6, 7)
	for range 60 {
		if err := s.waitForResponse(s.submitTransaction(4, func(root *activity.Activity) error { return s.writeCounter(root, 4, "x", 1) })).Err; err != nil {
			t.Fatalf("a write failed beside the node of the earlier generation: %v", err)
		}
		s.RunFor(50 * time.Millisecond)
	}
	s.requireChanges(nil, 3, 4, 5, 6, 7)
	if phase := added.GetPhase(); phase != generation.PhaseStopped {
		t.Errorf("the added node has the phase %q, expected %q", phase, generation.PhaseStopped)
	}
}

// A node without replicas hears of the addition first from the added node.
func TestIntroductionInterruptsOrdinaryAddition(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	spareAddition := topology.Change{Kind: topology.ChangeAddNode, Site: "site-5", Node: "spare"}
	spare := s.addNode(spareAddition).GetID()
	s.cutLinks(spare, 1, 2, 3, 4, 5, 6, 7)
	if err := s.proposeChange(s.topology, nodeAddition); err != nil {
		t.Fatal(err)
	}
	s.RunFor(time.Second)
	s.AddNode(s.GetNode(1).GetEngine().GetTopology()).Start()
	s.requireUninterruptedService()
	s.requireChanges([]topology.Change{spareAddition, nodeAddition}, spare)
}

func TestRestartWaitsForUnstartedNode(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.RunFor(2 * time.Second)
	s.commitChange(nodeAddition)
	s.RunFor(time.Second)
	s.restartInitialNodes(nil)
	isUnready := func(node *harness.Node) bool { return !node.GetEngine().GetStatus().IsReady }
	if !s.RunUntil(waitTimeout, func() bool { return !slices.ContainsFunc(s.GetNodes(), isUnready) }) {
		t.Fatal("a node is not ready, expected no wait for the node that has never run")
	}
	s.requireCounter(1, 4, "x", 0)
}

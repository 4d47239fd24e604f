package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// requireBlankQuorum fails unless each of nodes stops its replica of group, and is not ready.
func (s *scenario) requireBlankQuorum(group ident.GroupID, nodes ...ident.NodeID) {
	s.t.Helper()
	isStopped := func(replica consensus.GroupStatus) bool {
		return replica.Group == group && replica.HasBlankQuorum && replica.Leader == 0
	}
	s.runFor(progressTimeout)
	for _, node := range nodes {
		if status := s.getStatus(node); status.IsReady || !slices.ContainsFunc(status.Groups, isStopped) {
			s.t.Fatalf("node %d is ready, or has not stopped group %d: %+v", node, group, status.Groups)
		}
	}
}

// rollBackToBootstrap restarts nodes on copies of their directories from just after the bootstrap.
func (s *scenario) rollBackToBootstrap(nodes ...ident.NodeID) {
	for _, node := range nodes {
		disk := memdisk.New()
		s.requireSetup(disk.SaveState(s.cluster.GetNode(node).GetDisk().GetState()) == nil, "the copy of the identity failed")
		s.restartOnDisk(node, disk)
	}
}

// Z has every commit, but nothing proves that.
func TestEmptyDisksReplaceData(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.wipeDisks(nodeX, nodeY)
	s.requireBlankQuorum(shardX, nodeX, nodeY)
	s.recoverAt(nodeZ)
	s.waitUntilSettled()
	s.requireCommittedValue(1, x)
}

// Y and Z join the new cluster before the bootstrap reaches them.
func TestLatePlanLeavesReplicaBlank(t *testing.T) {
	s := newLossScenario(t)
	s.wipeDisks(slices.Concat(lossMembers, lossWitnesses)...)
	nodes := harness.BootstrapNodes{Cluster: s.cluster, LostPlans: []ident.NodeID{nodeY, nodeZ}}
	layout := s.cluster.GetNode(nodeA).GetEngine().GetTopology()
	s.runFor(time.Second)
	progress := bootstrap.Advance(layout, nodes, instance.NewID(1, 1))
	s.requireSetup(progress.HasAppliedPlan && progress.WaitReason != "", "the bootstrap was not interrupted")
	s.requireBlankQuorum(shardX, nodeY, nodeZ)
	s.startBootstrap()
	if !s.runUntil(progressTimeout, func() bool { return s.getStatus(nodeY).IsReady }) {
		t.Fatal("Y is not ready after the repeated bootstrap")
	}
	s.commitWriter(x)
}

package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// newEmptyScenario has running nodes with empty directories.
func newEmptyScenario(t *testing.T) *scenario {
	s := newLossScenario(t)
	s.wipeDisks(slices.Concat(lossMembers, lossWitnesses)...)
	s.runFor(time.Second)
	return s
}

// advanceBootstrap takes one step of a bootstrap whose plans for omitted are lost.
func (s *scenario) advanceBootstrap(omitted ...ident.NodeID) {
	nodes, layout := harness.BootstrapNodes{Cluster: s.cluster, LostPlans: omitted}, s.cluster.GetNode(nodeA).GetEngine().GetTopology()
	progress := bootstrap.Advance(layout, nodes, instance.NewID(1, 1))
	s.requireSetup(progress.HasAppliedPlan, "the bootstrap has applied no plan: %s", progress.WaitReason)
}

func TestNewGroupAwaitsAllNodes(t *testing.T) {
	for name, runBootstrap := range map[string]func(*scenario){
		"one step":        func(s *scenario) { s.advanceBootstrap() },
		"late plans":      func(s *scenario) { s.advanceBootstrap(lossMembers...); s.advanceBootstrap() },
		"restarted voter": func(s *scenario) { s.advanceBootstrap(); s.restartNode(nodeX) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newEmptyScenario(t)
			runBootstrap(s)
			s.cluster.GetNode(nodeQ).Pause()
			if !s.runUntil(stepTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
				t.Error("the new shard does not serve while a node without its replicas is paused")
			}
		})
	}
}

// The bootstrap stays incomplete, so its repeat gives plans to the copies.
func TestCopyOfEmptyDirectoryIsFounder(t *testing.T) {
	s := newEmptyScenario(t)
	rollBack := s.cloneDisks(lossMembers...)
	s.advanceBootstrap(nodeQ)
	s.waitUntilSettled()
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.isolateLossMembers()
	rollBack()
	s.advanceBootstrap(nodeQ)
	if s.runUntil(2*stepTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
		t.Fatal("the shard serves from empty disks while the nodes with evidence are silent")
	}
	s.restoreLinks()
	s.requireLossReported(shardX)
}

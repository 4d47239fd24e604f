package hazards

import (
	"context"
	"encoding/binary"
	"math"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

func (s *scenario) getGeneration(node ident.NodeID) generation.ID {
	return s.cluster.GetNode(node).GetDisk().GetState().Generation
}

func (s *scenario) requirePhase(expected generation.Phase, nodes ...ident.NodeID) {
	s.t.Helper()
	for _, node := range nodes {
		if phase := s.cluster.GetNode(node).GetPhase(); phase != expected {
			s.t.Fatalf("node %d has phase %q, expected %q", node, phase, expected)
		}
	}
}

// filterLinks makes the links between node and peers lose the frames that dropsFrame selects.
func (s *scenario) filterLinks(dropsFrame func([]byte) bool, node ident.NodeID, peers ...ident.NodeID) {
	for _, peer := range peers {
		s.cluster.GetLink(node, peer).DropsFrame, s.cluster.GetLink(peer, node).DropsFrame = dropsFrame, dropsFrame
	}
}

// isDirectFrame reports that frame does not end with the marker of a relay's bundle.
func isDirectFrame(frame []byte) bool {
	return binary.LittleEndian.Uint32(frame[len(frame)-4:]) < math.MaxUint32-3
}

// Q and the other side exchange only bundles. The relays are the spare node and a node that is added to site Z.
func TestRelayedFrameHidesGeneration(t *testing.T) {
	const nodeRelay = nodeSpare + 1
	s := newScenario(t, withSpareNode(t), withReplicas(shardX, lossMembers...), func(config *harness.Config) {
		layout, err := config.Topology.ApplyChanges(topology.Change{Kind: topology.ChangeAddNode, Node: "relay", Site: "Z"})
		if err != nil {
			t.Fatal(err)
		}
		config.Topology, config.Settings.MaxDirectMachines = layout, 0
	})
	s.partitionNode(nodeRelay, majorityNodes...)
	s.recoverMinority()
	s.restoreLinks()
	s.partitionMinority(nodeA, nodeB, nodeX, nodeY, nodeP)
	s.partitionNode(nodeZ, nodeQ)
	s.partitionNode(nodeRelay, majorityNodes...)
	s.filterLinks(isDirectFrame, nodeSpare, nodeQ)
	s.runFor(progressTimeout)
	s.requirePhase(generation.PhaseStopped, nodeQ)
	s.requirePhase(generation.PhaseActive, nodeZ, nodeSpare)
}

// recoverBothSides starts two generations with the same counter.
func (s *scenario) recoverBothSides() {
	s.t.Helper()
	s.recoverMinority()
	s.recoverAt(nodeX)
	s.commitWriter(x)
	first, second := s.getGeneration(nodeX), s.getGeneration(nodeZ)
	s.requireSetup(first != second && first.Counter == second.Counter, "the generations are %s and %s", first, second)
}

// Neither side may be discarded until an operator has chosen the other.
func TestEqualCountersBothServe(t *testing.T) {
	s := newMeetingScenario(t)
	s.recoverBothSides()
	s.requireStopped(nodeA, nodeX, nodeZ, nodeSpare)
	for _, node := range []ident.NodeID{nodeX, nodeZ} {
		if s.cluster.GetNode(node).GetDisk().GetState().CheckDiscard() == nil || s.cluster.GetNode(node).Discard() == nil {
			t.Fatalf("node %d permits the discard of its data, although no side continues", node)
		}
	}
	s.recoverAt(nodeX)
	s.requireCommittedValue(1, x)
	s.runFor(stepTimeout)
	if err := s.cluster.GetNode(nodeZ).Discard(); err != nil {
		t.Fatalf("Z cannot discard its data after the recovery of the other side: %v", err)
	}
}

// The majority hears Z and stops, before Z hears any of it.
func TestStoppedNodeHidesGeneration(t *testing.T) {
	s := newMeetingScenario(t)
	s.recoverBothSides()
	s.restoreLinks()
	s.partitionNode(nodeSpare, majorityNodes...)
	for _, node := range majorityNodes {
		s.cutLink(node, nodeZ)
	}
	s.runFor(progressTimeout)
	s.requirePhase(generation.PhaseStopped, majorityNodes...)
	s.requirePhase(generation.PhaseActive, nodeZ)
	s.requireStopped(nodeZ)
}

// The majority has stopped, and restarts while it no longer reaches the other side.
func TestRestartEndsStop(t *testing.T) {
	s := newMeetingScenario(t)
	s.recoverMinority()
	s.requireStopped(majorityNodes...)
	s.partitionMinority(majorityNodes...)
	s.restartNodes(majorityNodes...)
	s.runFor(progressTimeout)
	if !s.cluster.GetNode(nodeX).GetEngine().IsStandby() {
		t.Fatal("X runs its replicas again after the restart")
	}
	response := s.waitForResponse(s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
		return putRecords(a, false, 1, []record{x})
	}))
	if response.Err == nil || response.Err.Code != txerror.Unavailable {
		t.Fatalf("a stopped node answers a write with the error %v, expected unavailable", response.Err)
	}
}

// Two nodes without replicas are recovered as a cluster of their own, while the others remove them.
func TestRemovedNodeStopsCluster(t *testing.T) {
	s := newScenario(t, withFixedPlacement, func(config *harness.Config) { config.Topology = buildTopology(t, "first", "second") })
	members, removed := append([]ident.NodeID{nodeZ}, majorityNodes...), []ident.NodeID{nodeSpare, nodeSpare + 1}
	for _, node := range removed {
		s.partitionNode(node, members...)
	}
	s.recoverAt(nodeSpare)
	layout, err := s.getStatus(nodeZ).Topology.GetInitial().ApplyChanges(
		topology.Change{Kind: topology.ChangeRemoveNode, Node: "first"}, topology.Change{Kind: topology.ChangeRemoveNode, Node: "second"})
	s.requireSetup(err == nil, "the removal is invalid: %v", err)
	s.cluster.GetNode(nodeZ).SetClusterFile(layout)
	s.restartNode(nodeZ)
	s.runFor(progressTimeout)
	s.restoreLinks()
	s.restartNodes(removed...)
	s.runFor(progressTimeout)
	s.requirePhase(generation.PhaseActive, members...)
	s.commitWriter(x)
	if version := s.getStatus(nodeSpare).Topology.GetVersion(); version != 0 {
		t.Fatalf("the recovered side has topology version %d of the other generation, expected 0", version)
	}
}

// P is emptied, and then hears five nodes of the earlier generation before those of the later one.
func TestEmptyNodeJoinsSupersededGeneration(t *testing.T) {
	s := newMeetingScenario(t)
	s.recoverMinority()
	s.restoreLinks()
	s.partitionMinority(nodeA, nodeB, nodeX, nodeY, nodeQ)
	releaseLinks := s.holdLinks(nodeP, nodeA, nodeB, nodeX, nodeY, nodeQ, nodeZ, nodeSpare)
	s.wipeDisks(nodeP)
	s.runFor(stepTimeout)
	releaseLinks()
	s.runFor(stepTimeout)
	if actual, expected := s.getGeneration(nodeP), s.getGeneration(nodeZ); actual != expected {
		t.Fatalf("P has generation %q, expected %q", actual, expected)
	}
	s.requirePhase(generation.PhaseActive, nodeP)
}

// X keeps a commit of the stopped side until its discard, and then serves the state of the other side.
func TestDiscardedNodeRejoinsWithData(t *testing.T) {
	s := newMeetingScenario(t)
	s.recoverMinority()
	s.commitWriter(x)
	s.requireStopped(majorityNodes...)
	s.runFor(progressTimeout)
	if replica := s.readStoredReplica(nodeX); replica == nil || !replica.HasData {
		t.Fatalf("X has the replica %+v before its discard, expected one with data", replica)
	}
	for _, node := range majorityNodes {
		s.requireSetup(s.cluster.GetNode(node).Discard() == nil, "node %d refuses the discard", node)
	}
	if replica := s.readStoredReplica(nodeX); replica != nil && replica.HasData {
		t.Fatalf("X has the replica %+v after its discard, expected none with data", replica)
	}
	s.waitUntilServing(nodeX)
	s.requireCommittedValue(0, x)
}

// A pauses between the inspection and the freeze of its command, and a recovery at Z gives it up meanwhile.
func TestResumedCommandFreezesLaterGeneration(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.loseXAndY()
	gateway, hasPaused := s.cluster.GetNode(nodeA), false
	request := gateway.NewAcceptingRequest(gateway.ListSilentNodes())
	_, err := recovery.Run(gateway.GetEngine().GetTopology(), request, func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
		if step.Freezes && !hasPaused {
			hasPaused = true
			s.partitionNode(nodeA, nodeB, nodeZ, nodeP, nodeQ)
			s.recoverAt(nodeZ)
			s.restoreLinks()
		}
		return gateway.BroadcastRecoveryStep(nodes, step)
	})
	s.requireSetup(hasPaused && err != nil, "the resumed command has not failed")
	s.runFor(stepTimeout)
	s.requirePhase(generation.PhaseActive, nodeB, nodeZ, nodeP, nodeQ)
}

// The command ends when only A has applied the plan. Z has the only copy of x, and hears the generation of A.
func TestDiscardEmptiesPlannedNode(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.loseXAndY()
	gateway, frozen := s.cluster.GetNode(nodeA), s.cluster.GetNode(nodeZ)
	request := gateway.NewAcceptingRequest(gateway.ListSilentNodes())
	_, err := recovery.Run(gateway.GetEngine().GetTopology(), request, func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
		if step.Plan == nil {
			return gateway.BroadcastRecoveryStep(nodes, step)
		}
		gateway.BroadcastRecoveryStep([]ident.NodeID{nodeA}, step)
		return []recovery.Answer{{Err: context.Canceled}}
	})
	s.runFor(stepTimeout)
	s.requireSetup(err != nil && frozen.GetDisk().GetState().Highest.IsValid(), "Z has not heard of an interrupted recovery")
	if frozen.Discard() == nil {
		t.Fatal("Z has discarded the data that the plan of A names")
	}
	s.crashNode(nodeA)
	if frozen.Discard() == nil {
		t.Fatal("Z has discarded its data while no node with the plan answers")
	}
	s.restartNode(nodeA)
	// Q, which is frozen too, is lost before the repeated command.
	s.crashNode(nodeQ)
	result, err := gateway.Recover(gateway.NewAcceptingRequest(gateway.ListSilentNodes()))
	s.requireSetup(result.IsApplied, "the repeated command has applied no plan: %v", err)
	s.requireCommittedValue(1, x)
	s.restartNode(nodeQ)
	s.runFor(stepTimeout)
	s.requirePhase(generation.PhaseFrozen, nodeQ)
	if err := s.cluster.GetNode(nodeQ).Discard(); err != nil {
		t.Fatalf("Q cannot discard its data, which the last plan omits: %v", err)
	}
}

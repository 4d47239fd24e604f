package hazards

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/network/peers"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// In these tests a further fault strikes during or after a recovery without X and Y, whose source is Z.

func newSourceScenario(t *testing.T) *scenario {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.loseXAndY()
	return s
}

// recoverOnZ returns the second voter of shard X.
func (s *scenario) recoverOnZ() ident.NodeID {
	s.t.Helper()
	return s.recoverAt(nodeZ).GetNodeGroups(nodeZ)[shardX].Descriptor.Voters[1]
}

// Y has missed the commit of X and Z. X is lost, and Z restarts.
func TestLosslessRecoveryLosesCommit(t *testing.T) {
	s := newLossScenario(t)
	s.partitionNode(nodeY, nodeX, nodeZ)
	s.commitWriter(x)
	s.crashNode(nodeX)
	s.restartNode(nodeZ)
	s.restoreLinks()
	s.runFor(stepTimeout)
	result, err := s.cluster.GetNode(nodeY).Recover(recovery.Request{Lost: []ident.NodeID{nodeX}, AllowsApply: true})
	if !result.IsApplied {
		t.Fatalf("the plan %+v is not applied, with the error %v", result.Plan, err)
	}
	s.requireCommittedValue(1, x)
}

// The command ends before Z has applied its plan, or Z restarts before the group has logged the acceptance.
func TestInterruptedRecoveryServes(t *testing.T) {
	for name, recoverCluster := range map[string]func(*scenario){
		"restart": func(s *scenario) {
			s.partitionNode(nodeZ, s.recoverOnZ())
			s.runFor(time.Second)
			s.restartNode(nodeZ)
			s.restoreLinks()
		},
		"lost plan": func(s *scenario) {
			gateway := s.cluster.GetNode(nodeA)
			request := gateway.NewAcceptingRequest(gateway.ListSilentNodes())
			_, err := recovery.Run(gateway.GetEngine().GetTopology(), request, func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
				if step.Plan != nil && slices.Contains(nodes, nodeZ) {
					gateway.BroadcastRecoveryStep([]ident.NodeID{nodeB, nodeP, nodeQ}, step)
					return []recovery.Answer{{Err: context.Canceled}}
				}
				return gateway.BroadcastRecoveryStep(nodes, step)
			})
			s.requireSetup(err != nil, "the command was not interrupted")
			s.requireNoStaleRead(stepTimeout)
			s.restartNode(nodeZ)
			result, err := gateway.Recover(request)
			s.requireSetup(result.IsApplied, "the repeated command has applied no plan: %v", err)
		},
		"second recovery": func(s *scenario) {
			s.cluster.GetNode(nodeZ).StallStore(stepTimeout)
			s.recoverAt(nodeZ)
			s.requireSetup(s.cluster.GetNode(nodeZ).GetLifecycle().Freeze() == nil, "Z is not frozen")
			s.cloneDisks(nodeZ)()
			s.recoverAt(nodeA)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSourceScenario(t)
			recoverCluster(s)
			s.requireCommittedValue(1, x)
			s.waitUntilServing(nodeZ)
			if term := s.getReplica(nodeZ).Term; term < lossdetection.TermMargin {
				t.Fatalf("the shard serves in term %d, which the lost nodes may have used", term)
			}
		})
	}
}

// Z loses x after its report, before the second voter has a copy. The evidence of x precedes the plan.
func TestSourceLosesReportedLog(t *testing.T) {
	for name, isEmpty := range map[string]bool{"old log": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			s.runFor(time.Second)
			disk := s.cluster.GetNode(nodeZ).CloneDisk()
			s.commitWriter(x)
			s.loseXAndY()
			s.recoverAt(nodeZ)
			s.requireSetup(disk.SaveState(s.cluster.GetNode(nodeZ).GetDisk().GetState()) == nil, "the plan is not saved")
			if isEmpty {
				disk = memdisk.New()
			}
			s.restartOnDisk(nodeZ, disk)
			s.requireNoStaleRead(progressTimeout)
			if plan := s.planRecovery(nodeZ); !plan.MayLoseCommits {
				t.Fatalf("the next plan is %+v, expected one that reports a loss", plan)
			}
			s.recoverAt(nodeZ)
			s.commitWriter(x2)
		})
	}
}

// Z returns to its disk from before the recovery, which is the last copy.
func TestLaterGenerationDeletesLastCopy(t *testing.T) {
	s := newSourceScenario(t)
	lastIndex, rollBack := s.getReplica(nodeZ).CommitIndex, s.cloneDisks(nodeZ)
	s.recoverAt(nodeZ)
	rollBack()
	s.requireNoStaleRead(progressTimeout)
	s.requireRetained(nodeZ, lastIndex)
}

// Z returns to a disk that is frozen for the plan, or that has its two voters, after the group has moved on.
func TestOldSourceLeads(t *testing.T) {
	for name, test := range map[string]struct {
		isFrozen bool
		request  recovery.Request
	}{
		"frozen with accepted loss":    {true, recovery.Request{AcceptsLoss: true}},
		"recovered with accepted loss": {false, recovery.Request{AcceptsLoss: true}},
		"frozen with apply":            {true, recovery.Request{AllowsApply: true}},
		"recovered with apply":         {false, recovery.Request{AllowsApply: true}},
	} {
		t.Run(name, func(t *testing.T) {
			s, isFrozen := newSourceScenario(t), test.isFrozen
			source := s.cluster.GetNode(nodeZ)
			s.requireSetup(source.Freeze() == nil, "Z is not frozen")
			rollBack := s.cloneDisks(nodeZ)
			s.recoverAt(nodeZ)
			s.waitUntilServing(nodeZ)
			if !isFrozen {
				rollBack = s.cloneDisks(nodeZ)
			}
			s.wipeDisks(nodeX, nodeY)
			s.runFor(progressTimeout)
			s.commitWriter(x2)
			rollBack()
			result, err := s.cluster.GetNode(nodeA).Recover(test.request)
			s.requireSetup(err == nil && result.IsApplied == (isFrozen && test.request.AcceptsLoss), "the command has the result %+v: %v", result, err)
			s.partitionNode(nodeZ, nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ)
			if s.runUntil(2*progressTimeout, func() bool { return s.getReplica(nodeZ).Leader == nodeZ }) {
				t.Fatal("Z leads with its old disk")
			}
			s.restoreLinks()
			if isFrozen && !result.IsApplied {
				// --apply has refused the plan, which may lose commits, so Z is still frozen.
				s.runFor(stepTimeout)
				result, err = s.cluster.GetNode(nodeA).Recover(recovery.Request{AcceptsLoss: true})
				s.requireSetup(err == nil && result.IsApplied, "the second command has the result %+v: %v", result, err)
			}
			s.waitUntilSettled()
			s.requireCommittedValue(1, x, x2)
		})
	}
}

// Both voters of a group that has started again without data return to the disks on which they applied the plan.
func TestEmptiedGroupStartsTwice(t *testing.T) {
	s := newLossScenario(t)
	crashNodes(lossMembers...)(s)
	voters := s.recoverAt(nodeP).GetNodeGroups(nodeP)[shardX].Descriptor.Voters
	rollBack := s.cloneDisks(voters...)
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	rollBack()
	s.requireNoStaleRead(progressTimeout)
	if plan := s.planRecovery(nodeP); plan.Loss.Witness == 0 {
		t.Fatalf("the next plan is %+v, expected one with evidence of the loss", plan)
	}
}

// Q has joined the new generation, and may have its only evidence. All nodes restart without it, the voters of the shard
// on disks from before that return.
func TestReturnedNodeIsNotAwaited(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeQ)
	s.recoverAt(nodeA)
	s.waitUntilServing(nodeX)
	s.runFor(evidenceDelay)
	for _, member := range lossMembers {
		s.partitionNode(member, nodeA, nodeB, nodeP)
	}
	s.runFor(evidenceDelay)
	rollBack := s.cloneDisks(lossMembers...)
	s.wipeDisks(nodeQ)
	s.runFor(progressTimeout)
	crashNodes(nodeQ, nodeX, nodeY, nodeZ)(s)
	s.restoreLinks()
	s.restartNodes(nodeA, nodeB, nodeP)
	rollBack()
	if s.runUntil(progressTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
		t.Fatal("the shard serves from old disks without the evidence of Q")
	}
	s.restartNode(nodeQ)
	s.requireLossReported(shardX)
}

// recoverAndReplaceMembers gives up Q, and then gives each voter of the shard an empty disk, which lacks the plan.
func (s *scenario) recoverAndReplaceMembers() {
	s.t.Helper()
	s.crashNode(nodeQ)
	s.recoverAt(nodeA)
	s.commitWriter(x)
	for _, member := range lossMembers {
		s.wipeDisks(member)
		s.runFor(progressTimeout)
	}
}

func TestLaterNodeAwaitsLostNode(t *testing.T) {
	s := newLossScenario(t)
	s.recoverAndReplaceMembers()
	s.restartNodes(lossMembers...)
	if !s.runUntil(progressTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
		t.Fatal("the shard waits for Q, which the recovery has given up")
	}
}

// In a large cluster, a leader asks most nodes through forwarders. Here only such nodes have the plan.
func TestLargeClusterAwaitsLostNode(t *testing.T) {
	const nodeCount, fixedWitnessCount, forwarderCount = peers.MaxFullMeshNodes + 1, 5, 8
	var spareNodes []string
	for index := range nodeCount - int(nodeQ) {
		spareNodes = append(spareNodes, fmt.Sprint("spare-", index))
	}
	layout := buildTopology(t, spareNodes...)
	s := newScenario(t, func(config *harness.Config) { config.Topology = layout }, withFixedPlacement, withReplicas(shardX, lossMembers...))
	s.crashNode(nodeQ)
	s.recoverAt(nodeA)
	s.commitWriter(x)
	voters, linkedNodes := []ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeZ, nodeP}, []ident.NodeID{}
	for index := range ident.NodeID(forwarderCount) {
		linkedNodes = append(linkedNodes, nodeQ+1+index)
	}
	for _, voter := range voters {
		linkedNodes = append(linkedNodes, layout.ListOverlayPeers(voter)...)
		for index := range fixedWitnessCount {
			linkedNodes = append(linkedNodes, voter+ident.NodeID((index+1)*nodeCount/(fixedWitnessCount+1)))
		}
	}
	linkedNodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(linkedNodes))), func(node ident.NodeID) bool { return node <= nodeQ })
	s.wipeDisks(linkedNodes...)
	for _, member := range lossMembers {
		s.wipeDisks(member)
		s.runFor(stepTimeout)
	}
	s.wipeDisks(nodeA, nodeB, nodeP)
	s.runFor(stepTimeout)
	s.restartNodes(append(voters, linkedNodes...)...)
	if !s.runUntil(progressTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
		t.Fatal("the shard waits for Q, which the recovery has given up")
	}
}

// As in TestReturnedNodeIsNotAwaited, but the voters learn from the witnesses that Q was lost.
func TestLaterNodeOmitsReturnedNode(t *testing.T) {
	s := newLossScenario(t)
	s.recoverAndReplaceMembers()
	s.wipeDisks(nodeQ)
	s.runFor(progressTimeout)
	s.crashNode(nodeQ)
	s.restartNodes(lossMembers...)
	if s.runUntil(progressTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
		t.Fatal("the shard serves without the evidence of Q, which has joined the generation")
	}
}

// X and Y commit without Z. X is lost, and Y may return to an old disk, which no report can show.
func TestPlanTrustsRestartedVoter(t *testing.T) {
	for name, expected := range map[string][]ident.NodeID{"restart": {nodeY}, "no restart": nil} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			s.commitWithoutZ()
			s.crashNode(nodeX)
			s.restartNodes(expected...)
			s.restoreLinks()
			s.runFor(stepTimeout)
			if plan := s.planRecovery(nodeZ); plan.MayLoseCommits || !slices.Equal(plan.Assumed, expected) {
				t.Fatalf("the preview is %+v, expected one that assumes the disks of the nodes %v", plan, expected)
			}
			if plan := s.recoverAt(nodeZ); plan.MayLoseCommits() != (expected != nil) {
				t.Fatalf("the accepted plan is %+v, expected a possible loss only after a restart", plan)
			}
			s.requireCommittedValue(1, x)
		})
	}
}

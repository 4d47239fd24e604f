package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// newRecoverRequest declares each node lost that does not answer gateway, or that has another generation.
func (s *scenario) newRecoverRequest(gateway ident.NodeID) recovery.Request {
	request := recovery.Request{Lost: s.cluster.GetNode(gateway).ListSilentNodes()}
	own := s.cluster.GetNode(gateway).GetDisk().GetState().Generation
	for _, node := range s.cluster.GetNodes() {
		if state := node.GetDisk().GetState(); !state.IsEmpty() && state.Generation != own {
			request.Lost = append(request.Lost, node.GetID())
		}
	}
	return request
}

// recoverAt runs recover --accept-loss at gateway.
func (s *scenario) recoverAt(gateway ident.NodeID) *recovery.Plan {
	s.t.Helper()
	node := s.cluster.GetNode(gateway)
	result, err := node.Recover(node.NewAcceptingRequest(s.newRecoverRequest(gateway).Lost))
	if !result.IsApplied {
		s.t.Fatalf("the recovery at node %d has applied no plan: %v", gateway, err)
	}
	return result.Plan
}

// planRecovery requires that shard X needs a recovery.
func (s *scenario) planRecovery(gateway ident.NodeID) recovery.GroupPlan {
	s.t.Helper()
	result, err := s.cluster.GetNode(gateway).Recover(s.newRecoverRequest(gateway))
	if result.Plan == nil {
		s.t.Fatalf("node %d has no plan: %v", gateway, err)
	}
	index := slices.IndexFunc(result.Plan.Groups, func(group recovery.GroupPlan) bool { return group.ID == shardX })
	if index < 0 {
		s.t.Fatalf("the plan %+v omits shard X", result.Plan)
	}
	return result.Plan.Groups[index]
}

// readStoredReplica returns the replica of shard X on node, whose engine need not run, or nil.
func (s *scenario) readStoredReplica(node ident.NodeID) *recovery.Replica {
	s.t.Helper()
	answer := s.cluster.GetNode(node).BroadcastRecoveryStep([]ident.NodeID{node}, recovery.Step{})[0]
	s.requireSetup(answer.Err == nil, "node %d has no report: %v", node, answer.Err)
	return answer.Report.Groups[shardX-1].Replica
}

func (s *scenario) waitUntilServing(nodes ...ident.NodeID) {
	s.t.Helper()
	if !s.runUntil(progressTimeout, func() bool { return slices.ContainsFunc(nodes, s.isServing) }) {
		s.t.Fatalf("shard X serves on none of the nodes %v", nodes)
	}
}

// loseXAndY stops two members of shard X once Z and the witnesses are current.
func (s *scenario) loseXAndY() {
	s.runFor(evidenceDelay)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.runFor(time.Second)
}

// getReplica returns the zero value if node has no replica of shard X.
func (s *scenario) getReplica(node ident.NodeID) consensus.GroupStatus {
	for _, replica := range s.getStatus(node).Groups {
		if replica.Group == shardX {
			return replica
		}
	}
	return consensus.GroupStatus{}
}

// X has the longer log, of a term in which it had no quorum.
func TestRecoveryPrefersLongerLog(t *testing.T) {
	s := newLossScenario(t)
	s.partitionNode(nodeX, nodeY, nodeZ)
	for index := range 25 {
		s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
			return putRecords(a, false, 1, []record{{shard: shardX, name: fmt.Sprint("filler-", index)}})
		})
		s.runFor(12 * time.Millisecond)
	}
	s.crashNode(nodeA)
	s.crashNode(nodeX)
	s.runFor(time.Second)
	s.crashNode(nodeY)
	s.restoreLinks()
	s.restartNode(nodeX)
	s.runFor(stepTimeout)
	deposed, current := s.getReplica(nodeX), s.getReplica(nodeZ)
	s.requireSetup(deposed.LastIndex > current.LastIndex && deposed.LastTerm < current.LastTerm, "X has %+v, and Z %+v", deposed, current)
	if plan := s.planRecovery(nodeZ); plan.Descriptor.Voters[0] != nodeZ {
		t.Fatalf("the plan is {%v}, expected the later term of Z", plan)
	}
}

// Y and Z have entries of a later term than X, all from a leader that has refused service.
func TestRecoveryPrefersRefusingLeader(t *testing.T) {
	s := newLossScenario(t)
	s.returnAfterOldDisks()
	if plan := s.planRecovery(nodeZ); plan.Descriptor.Voters[0] != nodeX {
		t.Fatalf("the plan is {%v}, expected X, which has every commit", plan)
	}
}

func TestElectedEmptyReplicaCountsAsData(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.rollBackToBootstrap(lossMembers...)
	s.requireLossReported(shardX)
	if plan := s.planRecovery(nodeZ); len(plan.Kept) > 0 {
		t.Fatalf("the plan is {%v}, expected an empty group", plan)
	}
}

// X and Y have lost their stores, and Z one table.
func TestRecoveryPrefersEmptiedStore(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, lossMembers...), func(config *harness.Config) { config.Settings.CheckpointInterval = time.Second })
	s.commitWriter(x)
	s.runFor(progressTimeout)
	s.crashNode(nodeZ)
	s.commitWriter(x2)
	for _, node := range lossMembers {
		s.crashNode(node)
	}
	for _, node := range lossMembers {
		damaged := storage.KeyRange{Upper: []byte{0xff}}
		if node == nodeZ {
			damaged = storage.GetPointRange(consensus.GetKeyRange(shardX).Lower)
		}
		s.cluster.GetNode(node).GetDisk().DamageRange(damaged)
		s.restartNode(node)
	}
	s.runFor(stepTimeout)
	if plan := s.planRecovery(nodeZ); plan.Descriptor.Voters[0] != nodeZ {
		t.Fatalf("the plan is {%v}, expected Z, which has readable records", plan)
	}
}

func (s *scenario) isServing(node ident.NodeID) bool {
	replica, history := s.getReplica(node), s.getStatus(node).Progress[shardX]
	return replica.Leader == node && !history.IsRefusing && history.LastServedTerm == replica.Term
}

// A topology command repeats its request throughout the recovery.
func TestPlacementPrecedesAcceptance(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.runFor(time.Second)
	earlierTerm := s.getReplica(nodeZ).Term
	s.recoverAt(nodeZ)
	for range progressTimeout / deliveryDelay {
		s.cluster.GetNode(nodeZ).GetEngine().RequestPlacement(
			consensus.PlacementRequest{Group: shardX, Previous: lossMembers, Next: []ident.NodeID{nodeZ, nodeP, nodeY}})
		s.runFor(deliveryDelay)
	}
	if term := s.getStatus(nodeZ).Progress[shardX].LastServedTerm; term < earlierTerm+1024 {
		t.Fatalf("the group serves in term %d after a recovery in term %d", term, earlierTerm)
	}
}

// Z loses its disk directly after the first commit of the recovered group. The other nodes' disks are slow.
func TestRecoveredGroupCommitsOneCopy(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.runFor(time.Second)
	for _, witness := range lossWitnesses {
		s.cluster.GetNode(witness).StallStore(progressTimeout)
	}
	s.recoverAt(nodeZ)
	s.requireSetup(s.runUntil(3*progressTimeout, func() bool { return s.isServing(nodeZ) }), "Z does not serve")
	s.commitWriter(x)
	s.runFor(time.Second)
	s.wipeDisks(lossMembers...)
	s.runFor(progressTimeout)
	s.waitUntilServing(slices.Concat(lossMembers, lossWitnesses)...)
	s.requireCommittedValue(1, x)
}

// The source Y has a damaged log, so it adopts the plan's descriptor only after a salvage. Z adopts it at once.
func TestSalvageCountsAsDispute(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		t.Run(fmt.Sprint("frozen=", isFrozen), func(t *testing.T) {
			s := newLossScenario(t)
			s.crashNode(nodeZ)
			s.commitWriter(x)
			s.loseXAndY()
			source := s.cluster.GetNode(nodeY)
			source.GetDisk().DamageLog(1, 0)
			s.restartNode(nodeY)
			s.restartNode(nodeZ)
			s.runFor(time.Second)
			plan := s.planRecovery(nodeY)
			s.requireSetup(plan.SalvagedLog != nil && slices.Equal(plan.Kept, []ident.NodeID{nodeY, nodeZ}), "the plan is %+v", plan)
			s.recoverAt(nodeY)
			if isFrozen {
				s.requireSetup(source.Freeze() == nil, "Y is not frozen")
			}
			if _, err := source.Recover(s.newRecoverRequest(nodeY)); err != nil {
				t.Fatalf("a repeat of the command fails: %v", err)
			}
			if isFrozen {
				s.recoverAt(nodeY)
			}
			s.waitUntilServing(nodeY, nodeZ)
			s.requireCommittedValue(1, x)
		})
	}
}

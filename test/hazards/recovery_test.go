package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage"
)

func (s *scenario) newOperator() harness.Operator {
	return harness.NewOperator(s.cluster.GetNodes()...)
}

// planRecovery requires that shard X needs a recovery.
func (s *scenario) planRecovery(sourceNode string) *adminv1.GroupRecovery {
	s.t.Helper()
	plan := s.newOperator().PlanRecovery("X", sourceNode)
	s.requireSetup(plan != nil, "shard X needs no recovery")
	return plan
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
	if plan := s.planRecovery(""); plan.Node != "Z" {
		t.Fatalf("the plan is {%v}, expected the later term of Z", plan)
	}
}

// Y and Z have entries of a later term than X, all from a leader that has refused service.
func TestRecoveryPrefersRefusingLeader(t *testing.T) {
	s := newLossScenario(t)
	s.returnAfterFalseDeclaration()
	if plan := s.planRecovery(""); plan.Node != "X" || len(plan.ConflictingNodes) > 0 {
		t.Fatalf("the plan is {%v}, expected X, which has every commit", plan)
	}
}

func TestElectedEmptyReplicaCountsAsData(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.wipeDisks(lossMembers...)
	s.requireLossReported(shardX)
	if plan := s.planRecovery(""); !plan.IsEmpty {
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
	if plan := s.planRecovery(""); plan.Node != "Z" {
		t.Fatalf("the plan is {%v}, expected Z, which has readable records", plan)
	}
}

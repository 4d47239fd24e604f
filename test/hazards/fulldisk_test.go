package hazards

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// newFullDiskScenario returns a scenario with the record x, and a function that selects the nodes whose disks are full.
func newFullDiskScenario(t *testing.T) (_ *scenario, fillDisks func(...ident.NodeID)) {
	var fullNodes []ident.NodeID
	s := newScenario(t, func(config *harness.Config) {
		config.IsDiskFull = func(node ident.NodeID) bool { return slices.Contains(fullNodes, node) }
	})
	s.commitWriter(x)
	return s, func(nodes ...ident.NodeID) {
		fullNodes = nodes
		s.runFor(3 * time.Second)
	}
}

// tryOperations runs operations at the shard of x in one transaction.
func (s *scenario) tryOperations(operations ...protocol.Operation) *txerror.Error {
	s.t.Helper()
	return s.retryTransaction(0, func(a *activity.Activity) error {
		for _, operation := range operations {
			if _, err := a.Access(a.GetContext(), shardX, operation); err != nil {
				return err
			}
		}
		return nil
	}).Err
}

func (s *scenario) requireNoNewData(operations ...protocol.Operation) {
	s.t.Helper()
	if err := s.tryOperations(operations...); err == nil || err.Code != txerror.Overloaded {
		s.t.Fatalf("the transaction %+v ended with %v, expected overloaded", operations, err)
	}
}

func TestFullShardTakesNewData(t *testing.T) {
	s, fillDisks := newFullDiskScenario(t)
	fillDisks(nodeP, nodeQ)
	insertion, addition, growth := x2.newPut(1), x2.newOperation(protocol.OperationAdd), x.newPut(0)
	insertion.Kind, addition.Delta, addition.Ceiling = protocol.OperationInsert, 1, 1
	growth.Value = protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, 100)}
	for _, operation := range []protocol.Operation{x2.newPut(1), insertion, addition, growth} {
		s.requireNoNewData(operation)
	}
	// A required operation could have a slot.
	required := insertion
	required.IsRequired = true
	s.requireNoNewData(required)
	s.requireCommittedValue(0, x2)
	fillDisks()
	s.commitWriter(x2)
}

func TestFullShardFreesNothing(t *testing.T) {
	s, fillDisks := newFullDiskScenario(t)
	fillDisks(nodeX, nodeP, nodeQ)
	freeing := protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: protocol.FreedBytesKey}
	for _, operations := range [][]protocol.Operation{{x.newPut(2)}, {x.newOperation(protocol.OperationPut)}, {freeing, x2.newPut(3)}} {
		if err := s.tryOperations(operations...); err != nil {
			t.Fatalf("the transaction %+v failed: %v", operations, err)
		}
	}
	s.requireCommittedValue(3, x2)
}

func TestOneFullNodeStopsItsShard(t *testing.T) {
	s, fillDisks := newFullDiskScenario(t)
	fillDisks(nodeX)
	s.runFor(10 * time.Second)
	if slices.ContainsFunc(s.getStatus(nodeX).Groups, func(group consensus.GroupStatus) bool { return group.Role == consensus.RoleLeader }) {
		t.Fatal("the full node still leads its shard")
	}
	if err := s.tryOperations(x2.newPut(1)); err != nil {
		t.Fatalf("a new record was refused beside one full node: %v", err)
	}
	// The quorum now needs the full node.
	s.crashNode(nodeQ)
	s.runFor(5 * time.Second)
	s.requireNoNewData(record{shardX, "x3"}.newPut(1))
}

func TestRestartWaitsForStalledMember(t *testing.T) {
	s, fillDisks := newFullDiskScenario(t)
	s.cluster.GetNode(nodeQ).StallDisk(time.Hour)
	fillDisks(nodeQ)
	s.restartNode(nodeX)
	hasRecovered := func() bool {
		return slices.ContainsFunc(s.getStatus(nodeX).Groups, func(group consensus.GroupStatus) bool {
			return group.Group == shardX && group.IsRecovered
		})
	}
	var violation error
	if !s.runUntil(15*time.Second, hasRecovered) {
		violation = errors.New("the restarted replica has not recovered within 15 s, although two replicas have space")
	}
	knownbug.ExpectFailure(t, "restart-waits-for-stalled-member", violation)
	s.cluster.GetNode(nodeQ).StallDisk(0)
	fillDisks()
	if !s.runUntil(15*time.Second, hasRecovered) {
		t.Fatal("the restarted replica has not recovered within 15 s after the end of the stall")
	}
	s.commitWriter(x2)
}

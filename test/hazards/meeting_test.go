package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// newRecoveredCoordinatorScenario recovers coordinator A on the partitioned node Z, while A and B go on serving it.
// Shard X has no replica on Z. The log of Z lacks the acknowledgement of a commit, which Z therefore sends to X unasked.
func newRecoveredCoordinatorScenario(t *testing.T) *scenario {
	s := newScenario(t, withFixedPlacement, withReplicas(coordinatorA, nodeA, nodeB, nodeZ))
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x2)
	release := s.holdLinks(nodeA, nodeX)
	writer.commitTransaction()
	s.partitionNode(nodeZ, nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ)
	release()
	s.runFor(stepTimeout)
	s.forceRecoveryWith(nodeZ, coordinatorA, withSingleCopy)
	s.runFor(progressTimeout)
	return s
}

// findTornCommit commits x=1 and y=1 on the side of A. The partition ends for meetingNodes before shard X has the
// outcome, and for all nodes after delay. It keeps the side of A, and returns an error unless both writes exist.
func (s *scenario) findTornCommit(delay time.Duration, meetingNodes ...ident.NodeID) error {
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	release := s.holdLinks(nodeX, nodeA, nodeB)
	writer.commitTransaction()
	s.restoreLinks()
	for node := nodeA; node <= nodeQ; node++ {
		if node != nodeZ && !slices.Contains(meetingNodes, node) {
			s.partitionNode(nodeZ, node)
		}
	}
	s.runFor(delay)
	s.restoreLinks()
	s.runFor(stepTimeout)
	release()
	s.runFor(progressTimeout)
	operator := s.newOperator()
	err := operator.RecoverGroup(operator.PlanRecovery("A", "A"), true)
	s.requireSetup(err == nil, "the recovery from A failed: %v", err)
	s.runFor(progressTimeout)
	reader := s.beginRoot(nodeB)
	if valueX, valueY := reader.readRecord(x).value, reader.readRecord(y).value; valueX != 1 || valueY != 1 {
		return fmt.Errorf("x=%d and y=%d after the commit of 1 to both", valueX, valueY)
	}
	return nil
}

// Shard X reaches Z long before the conflicting replicas do.
func TestPartialMeetingTearsCommit(t *testing.T) {
	knownbug.ExpectFailure(t, "meeting-sides-tear-commits", newRecoveredCoordinatorScenario(t).findTornCommit(progressTimeout, nodeX))
}

func TestRecoveredCoordinatorAbortsCommittedIntent(t *testing.T) {
	if err := newRecoveredCoordinatorScenario(t).findTornCommit(time.Second, nodeX); err != nil {
		t.Fatal(err)
	}
}

// B reaches Z a second before the conflicting replicas do. It has had no traffic with shard X, whose home is Z.
func TestRecoveredShardServesOtherSide(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(shardX, nodeZ, nodeX, nodeY))
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.restoreLinks()
	s.partitionNode(nodeZ, nodeA, nodeX, nodeY, nodeP, nodeQ)
	s.requireNoStaleRead(time.Second)
	s.requireChoice(nodeX, nodeY, nodeZ)
	s.requireCommittedValue(1, x)
}

// Z receives the frames of all nodes for longer than the quarantine, before any of its own arrives.
func TestOneWayContactEndsQuarantine(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(shardX, nodeZ, nodeX, nodeY))
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.restoreLinks()
	for _, node := range []ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ} {
		s.cutLink(nodeZ, node)
	}
	s.runFor(progressTimeout)
	s.restoreLinks()
	s.partitionNode(nodeZ, nodeA, nodeX, nodeY, nodeP, nodeQ)
	s.requireNoStaleRead(time.Second)
	s.requireChoice(nodeX, nodeY, nodeZ)
	s.requireCommittedValue(1, x)
}

// The other replicas have stopped before the recovery, so Z serves the nodes that return.
func TestQuarantineEndsWithoutConflict(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.recoverAlone(nodeZ)
	s.restoreLinks()
	s.runFor(2 * stepTimeout)
	response := s.retryTransaction(progressTimeout, func(a *activity.Activity) error {
		_, err := a.Access(a.GetContext(), x.shard, x.newGet())
		return err
	})
	if response.Err != nil {
		t.Fatalf("the recovered shard does not serve a node that has returned: %v", response.Err)
	}
	s.requireCommittedValue(1, x)
}

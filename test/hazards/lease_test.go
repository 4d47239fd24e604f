package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Rule F4: leases and replicated locks.

// deposeShardX commits the writer through a successor of which X does not learn.
func (s *scenario) deposeShardX() {
	s.t.Helper()
	// A slow clock keeps X from resigning for lack of a quorum.
	s.setClockRate(nodeX, 0.25)
	s.partitionNode(nodeX, nodeB, nodeP, nodeQ)
	// A node that hears X would answer with the successor's progress, which also stops X.
	for _, receiver := range []ident.NodeID{nodeA, nodeY, nodeZ} {
		s.holdLinks(receiver, nodeX)
	}
	// The root aborts when it learns of the failover, and that must not reach the reader.
	s.holdLinks(nodeX, nodeA)
	s.commitWriter(x, y)
}

// readAtDeposedLeader commits the writer through X's successor, and lets an activity at the old
// leader read y and then x.
func (s *scenario) readAtDeposedLeader() {
	s.t.Helper()
	reader := s.beginRoot(nodeA).callShard(shardX)
	child := reader.callShard(shardY)
	s.deposeShardX()
	first := child.readRecord(y)
	child.returnFromBody(nil)
	first.err = child.receiveReply()
	s.requireConsistentView(first, reader.tryRead(x))
}

func TestNoLease(t *testing.T) { newScenario(t).readAtDeposedLeader() }

// The lease outlasts the election.
func TestSuccessorSkipsLeaseWait(t *testing.T) {
	newScenario(t, withLease(1500*time.Millisecond)).readAtDeposedLeader()
}

// The lease ends before the election, and X proposes many renewals.
func TestUncommittedLease(t *testing.T) {
	newScenario(t, withLease(200*time.Millisecond)).readAtDeposedLeader()
}

func TestActivitySurvivesReelection(t *testing.T) {
	s := newScenario(t)
	reader := s.beginRoot(nodeA).callShard(shardX)
	first := reader.readRecord(x)
	s.partitionNode(nodeX, nodeB, nodeP, nodeQ)
	// The root aborts when it learns of the failover, and that must not reach the reader.
	s.holdLinks(nodeX, nodeA)
	s.commitWriter(x, x2)
	s.restoreLinks()
	s.waitUntilSettled()
	s.requireConsistentView(first, reader.tryRead(x2))
}

func TestSameNodeReplyBeforeReplication(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeA, nodeX, nodeZ))
	root := s.beginRoot(nodeA)
	s.partitionNode(nodeA, nodeB, nodeX, nodeZ)
	first := root.tryRead(x)
	s.commitWriter(x, y)
	s.requireConsistentView(first, root.tryRead(y))
}

// readWithUncommittedLock cuts X off from its followers, and then lets reader, an activity at X, read x.
func (s *scenario) readWithUncommittedLock(reader *actor) result {
	s.t.Helper()
	s.setClockRate(nodeX, 0.25)
	s.partitionNode(nodeX, nodeP, nodeQ)
	return reader.readRecord(x)
}

func TestOperationWaitsForCallersLocks(t *testing.T) {
	s := newScenario(t)
	reader := s.beginRoot(nodeA).callShard(shardX)
	s.readWithUncommittedLock(reader)
	if err := reader.tryRead(y).err; err != nil {
		t.Fatalf("the read of y failed while the lock on x was uncommitted: %v", err)
	}
}

func TestProcedurePrecedesCallersLocks(t *testing.T) {
	s := newScenario(t)
	reader := s.beginRoot(nodeA).callShard(shardX)
	first := s.readWithUncommittedLock(reader)
	child := reader.startCall(activity.Call{Shard: shardY})
	s.runFor(deliveryDelay)
	s.deposeShardX()
	s.requireConsistentView(first, child.tryRead(y))
}

func TestFactsPrecedeCallersLocks(t *testing.T) {
	s := newScenario(t)
	reader := s.beginRoot(nodeA).callShard(shardX)
	child := reader.callShard(shardY)
	reader.writeRecords(s.readWithUncommittedLock(reader).value, z)
	reader.startAccess(z, z.newGet())
	s.runFor(deliveryDelay)
	copyOfX := child.startAccess(z, z.newGet())
	s.runFor(deliveryDelay)
	s.deposeShardX()
	s.requireConsistentView(*copyOfX, child.tryRead(y))
}

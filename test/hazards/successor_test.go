package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// X's lease outlasts the writer's release time at X, and Z follows the writer's coordinator.
func TestSuccessorExtendsWithinInheritedLease(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withLease(2*deadline), withReplicas(coordinatorA, nodeA, nodeZ, nodeY), withReplicas(shardZ, nodeZ, nodeA, nodeY),
		func(config *harness.Config) { config.Settings.ElectionTimeout = 600 * time.Millisecond })
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	id := writer.activity.GetTransactionID()
	// A slow clock keeps X from resigning for lack of a quorum, and a node that hears both leaders would stop X.
	s.setClockRate(nodeX, 0.02)
	s.partitionNode(nodeX, nodeA, nodeB, nodeY, nodeP, nodeQ)
	s.partitionNode(nodeZ, nodeP, nodeQ)
	s.runFor(deadline)
	// Another decision closes the release time at Z.
	other := s.beginRoot(nodeA)
	other.writeRecords(1, z)
	other.commitTransaction()
	s.setClockRate(nodeX, 1)
	isReleased := func() bool { return len(s.cluster.GetNode(nodeX).GetEngine().DescribeTransaction(id, 1).Locks) == 0 }
	s.requireSetup(s.runUntil(stepTimeout, isReleased), "X has not taken the writer for aborted")
	s.setClockRate(nodeX, 0.02)

	response := writer.tryCommit()
	committed := result{record: y}
	if response.Err == nil {
		committed.value = 1
	}
	request := protocol.Request{Kind: protocol.RequestRunSnapshot, MinTimestamp: response.Timestamp, MaxStaleness: time.Millisecond}
	read := s.startRoot(nodeX, request).waitUntilStarted().tryRead(x)
	s.requireConsistentView(committed, read)
}

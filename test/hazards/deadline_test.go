package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Rules F1 to F3: the fence clock, deadlines and the fence check.

func TestNoClockMerge(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first, reader := root.readRecord(x), root.callShard(shardY)
	s.setClockRate(nodeY, 0.75)
	s.partitionNode(nodeA, nodeX, nodeY)
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestRestartResumesAboveDeadlines(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.readRecord(x)
	s.restartNode(nodeX)
	s.requireClocksFollowRealTime(deadline)
	root.commitTransaction()
}

func TestClockDoubtStopsClock(t *testing.T) {
	s := newScenario(t)
	s.setClockRate(nodeZ, 2)
	s.requireSetup(s.runUntil(progressTimeout, func() bool { return s.getStatus(nodeZ).ClockRate > 1.5 }), "node Z has not detected its clock rate")
	orphan := s.beginSnapshot(nodeZ)
	s.partitionNode(nodeZ, nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ)
	if s.runFor(deadline + time.Second); orphan.activity.GetContext().Err() == nil {
		t.Fatalf("an activity on a node in clock doubt runs 1s past the deadline %s", deadline)
	}
}

func TestClientTimestampAdvancesClock(t *testing.T) {
	s := newScenario(t)
	child := s.beginRoot(nodeA).callShard(shardX)
	for range 5 {
		// The lead is small enough that no peer would refuse the node's frames.
		s.startRoot(nodeZ, protocol.Request{Kind: protocol.RequestRunSnapshot, MinTimestamp: s.getNow(nodeZ).Add(800 * time.Millisecond)})
		s.requireClocksFollowRealTime(100 * time.Millisecond)
	}
	child.readRecord(x)
}

func TestReleaseTimeUnbounded(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	s.beginRoot(nodeA).readRecord(x)
	s.runFor(3 * cohortPeriod)
	s.partitionNode(nodeA, nodeX)
	s.requireReleasedWithin(deadline+2*deliveryDelay, x)
}

func TestCheckBeforeLockWait(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	root := s.beginRoot(nodeA)
	first := root.readRecord(x)
	s.partitionNode(nodeA, nodeX)
	// A late call has a late release time, so Y keeps A's state after x has expired.
	s.runFor(deadline - 500*time.Millisecond)
	reader := root.callShard(shardY)
	s.partitionNode(nodeA, nodeY)
	writer := s.beginRoot(nodeB)
	writer.writeRecords(1, y)
	second := reader.startAccess(y, y.newGet())
	// Y must not preempt the writer.
	releaseLinks := s.holdLinks(nodeB, nodeY)
	s.runFor(600 * time.Millisecond)
	writer.writeRecords(1, x)
	writer.commitTransaction()
	releaseLinks()
	s.requireConsistentView(first, s.waitForResult(second))
}

func TestCommitAckFenced(t *testing.T) {
	s := newScenario(t)
	root := s.beginTimedRoot(nodeA, 400*time.Millisecond)
	root.writeRecords(1, x)
	s.runFor(300 * time.Millisecond)
	releaseLinks := s.holdLinks(nodeA, nodeP, nodeQ)
	root.returnFromBody(nil)
	s.runFor(150 * time.Millisecond)
	releaseLinks()
	response := s.waitForResponse(root.request)
	s.requireCommittedValue(1, x)
	if response.Err != nil {
		t.Fatalf("the client of a committed transaction received the error: %v", response.Err)
	}
}

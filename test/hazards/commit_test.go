package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Rule F9: commit timestamps, votes and the delivery of outcomes.

// T0 reads x before the writer replaces it, so T0 precedes the writer in every serial order.
func TestCommitTimestampNotBelowQuiesce(t *testing.T) {
	runAtTimerOffsets(t, checkCommitTimestampNotBelowQuiesce)
}

func checkCommitTimestampNotBelowQuiesce(s *scenario) {
	root := s.beginRoot(nodeA)
	root.readRecord(x)
	root.writeRecords(1, y)
	lastChild := root.callShard(shardZ)
	s.partitionNode(nodeA, nodeX)
	root.returnFromBody(nil)
	s.runFor(deadline - 250*time.Millisecond)
	// Node A's clock passes the quiesce time by a merge just before the last reply, so no timer runs first.
	s.setClockRate(nodeA, 0.25)
	releaseLinks := s.holdLinks(nodeA, nodeP, nodeQ, nodeY, nodeZ)
	lastChild.returnFromBody(nil)
	writer := s.commitWriter(x)
	s.runFor(2 * deliveryDelay)
	releaseLinks()
	s.requireTimestampOrder(s.waitForResponse(root.request), writer)
}

func TestCommitTimestampBelowRead(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, y)
	writer := s.commitWriter(x)
	root.readRecord(x)
	s.requireTimestampOrder(writer, root.commitTransaction())
}

func TestCommitTimestampAheadOfClock(t *testing.T) {
	s := newScenario(t)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x)
	earlier := writer.commitTransaction()
	reader := s.beginTimedRoot(nodeB, time.Second)
	reader.readRecord(x)
	reader.writeRecords(1, y)
	s.requireTimestampOrder(earlier, reader.commitTransaction())
}

func TestFollowerPresumesAbort(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x, y)
	// X can ask only Q, which lacks the decision.
	s.partitionNode(nodeX, nodeA, nodeP)
	s.partitionNode(nodeA, nodeQ)
	root.commitTransaction()
	s.runFor(deadline + time.Second)
	s.restoreLinks()
	s.requireCommittedValue(1, x, y)
}

func TestAbortAnswerBeforeQuiesce(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x2)
	first, reader := root.readRecord(x), root.callShard(shardY)
	s.partitionNode(nodeA, nodeY)
	root.abortTransaction()
	s.commitWaitingWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestDecisionForgottenEarly(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x, y)
	s.partitionNode(nodeX, nodeP, nodeQ)
	root.commitTransaction()
	s.runFor(3 * deliveryDelay)
	s.crashNode(nodeX)
	s.requireCommittedValue(1, x, y)
}

// A vote covers the whole transaction at a shard, so it must also cover the writes that follow it.
func TestUnpreparedLaterWrite(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x)
	// After one period, calls no longer ask for a vote.
	s.runFor(cohortPeriod + deliveryDelay)
	root.writeRecords(1, x2, y)
	s.partitionNode(nodeA, nodeX)
	root.commitTransaction()
	s.runFor(deadline + time.Second)
	s.restoreLinks()
	s.requireCommittedValue(1, x, x2, y)
}

func TestLateCommitOverwrites(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeY, nodeZ))
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x)
	s.partitionNode(nodeX, nodeA, nodeP, nodeQ)
	root.commitTransaction()
	expected := int64(1)
	if s.tryWriter(deadline+time.Second, 2, x).Err == nil {
		expected = 2
	}
	s.restoreLinks()
	s.requireCommittedValue(expected, x)
}

// The followers have the decision, and A does not hear them.
func TestReleaseSentAtStepDown(t *testing.T) {
	s := newScenario(t)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x)
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin})
	s.cutLink(nodeP, nodeA)
	s.cutLink(nodeQ, nodeA)
	s.requireSetup(writer.tryCommit().Err != nil, "the deposed leader acknowledged the commit")
	s.restoreLinks()
	s.requireCommittedValue(1, x)
}

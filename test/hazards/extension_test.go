package hazards

import (
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/txerror"
)

// Rule F8: extension. A test that uses readRecord for its last read also requires the extension to succeed.

func TestQuiesceRaisedBeforeReleaseAck(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	root := s.beginRoot(nodeA)
	first := root.readRecord(x)
	s.partitionNode(nodeA, nodeX)
	s.commitWriter(x, y)
	s.requireConsistentView(first, root.tryRead(y))
}

func TestExtensionResumesQuiesced(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	root := s.beginRoot(nodeA)
	first := root.readRecord(x)
	releaseLinks := s.holdLinks(nodeX, nodeA)
	s.commitWriter(x, y)
	releaseLinks()
	s.runFor(2 * cohortPeriod)
	s.requireConsistentView(first, root.tryRead(y))
}

func TestExtensionSkipsNestedShards(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callShard(shardZ)
	child.readRecord(z)
	first := child.readRecord(x)
	child.returnFromBody(nil)
	s.tryWriter(2*deadline, 1, x, y)
	s.requireConsistentView(first, root.readRecord(y))
}

// A reply to the root shares a link with the acknowledgement, which cannot overtake it. The reply in
// flight is therefore one to an activity at Y.
func TestExtensionNamesRunningOnly(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	parent := s.beginRoot(nodeA).callLongRunning(shardY)
	child := parent.callLongRunning(shardZ)
	first := child.readRecord(x)
	releaseLinks := s.holdLinks(nodeY, nodeZ)
	child.returnFromBody(nil)
	s.tryWriter(2*deadline, 1, x, y)
	releaseLinks()
	s.requireSetup(child.receiveReply() == nil, "the parent has not accepted the reply")
	s.requireConsistentView(first, parent.readRecord(y))
}

func TestExtensionCalleesLostInFailover(t *testing.T) {
	s := newScenario(t)
	parent := s.beginRoot(nodeA).callLongRunning(shardY)
	child := parent.callShard(shardZ)
	first := child.readRecord(x)
	child.returnFromBody(nil)
	s.crashNode(nodeZ)
	s.tryWriter(2*deadline, 1, x, y)
	s.requireConsistentView(first, parent.readRecord(y))
}

func TestExtensionOvertakesCall(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	parent := s.beginRoot(nodeA).callLongRunning(shardY)
	releaseLinks := s.holdLinks(nodeX, nodeY)
	child := parent.startCall(activity.Call{Shard: shardX, IsLongRunning: true})
	s.runFor(deadline - time.Second)
	releaseLinks()
	first := child.waitUntilStarted().readRecord(x)
	child.returnFromBody(nil)
	s.tryWriter(deadline, 1, x, y)
	s.requireConsistentView(first, parent.readRecord(y))
}

func TestExtensionRaisesCallTimeout(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	// A long-running sibling keeps the transaction's locks at X extended.
	root.callLongRunning(shardX)
	reader := root.callWithTimeout(shardX, 3*cohortPeriod)
	first := reader.readRecord(x)
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestCohortDeltaLost(t *testing.T) {
	s := newScenario(t)
	// Another member keeps the rounds going.
	s.beginRoot(nodeA).readRecord(x2)
	root := s.beginRoot(nodeA)
	root.readRecord(x)
	s.runFor(3 * cohortPeriod)
	s.cutLink(nodeA, nodeX)
	root.abortTransaction()
	s.runFor(cohortPeriod + deliveryDelay)
	s.restoreLinks()
	s.requireReleasedWithin(deadline+2*cohortPeriod, x)
}

func TestCohortNewMemberGetsQuiesce(t *testing.T) {
	s := newScenario(t)
	// An earlier member of Y's cohort earns a new quiesce time in every round.
	s.beginRoot(nodeA).callLongRunning(shardY)
	s.runFor(2 * cohortPeriod)
	root := s.beginRoot(nodeA)
	first, reader := root.readRecord(x), root.callLongRunning(shardY)
	s.partitionNode(nodeA, nodeX)
	s.runFor(deadline - cohortPeriod)
	s.partitionNode(nodeA, nodeY)
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

// A caller may treat its call as aborted only from the highest quiesce time that it has granted.
func TestCallerForgetsRaisedQuiesce(t *testing.T) {
	t.Run("running parent", func(t *testing.T) {
		s := newScenario(t)
		child := s.beginRoot(nodeA).callLongRunning(shardX)
		first := child.readRecord(x)
		s.tryWriter(2*deadline, 1, x, x2)
		s.requireConsistentView(first, child.tryRead(x2))
	})
	t.Run("expired parent", testExpiredParentOfLongCall)
	t.Run("failed parent", testFailedParentOfLongCall)
}

// The parent expires while it is cut off. The read of x by the child between them is in the view at Y.
func testExpiredParentOfLongCall(t *testing.T) {
	s := newScenario(t)
	middle := s.beginRoot(nodeA).callLongRunning(shardX).callLongRunning(shardX)
	first := middle.readRecord(x)
	child := middle.callLongRunning(shardY)
	s.runFor(4 * cohortPeriod)
	s.cutLink(nodeA, nodeX)
	s.cutLink(nodeX, nodeA)
	s.cutLink(nodeX, nodeY)
	s.commitWriter(x, y)
	s.requireConsistentView(first, child.tryRead(y))
}

// The parent has returned an error, and gives up its unreachable call just before its own timer would fence it.
// Its write of x is prior work of that call, and must stay.
func testFailedParentOfLongCall(t *testing.T) {
	s := newScenario(t)
	parent := s.beginRoot(nodeA).callLongRunning(shardX)
	parent.writeRecords(1, x)
	child := parent.callLongRunning(shardY).callLongRunning(shardZ)
	first := child.readRecord(x)
	s.runFor(4 * cohortPeriod)
	s.partitionNode(nodeX, nodeA)
	s.cutLink(nodeX, nodeY)
	host := s.cluster.GetNode(nodeX)
	remaining := host.GetEngine().DescribeTransaction(parent.activity.GetTransactionID(), 1).Activities[0].QuiesceIn
	s.runFor(remaining - 290*time.Millisecond)
	parent.returnFromBody(errApplication)
	// The pause covers the call's timer, 250 ms after the error, and then the parent's.
	s.runFor(180 * time.Millisecond)
	host.Pause()
	s.runFor(90 * time.Millisecond)
	host.Resume()
	s.runFor(3 * deliveryDelay)
	s.requireConsistentView(first, child.tryRead(x))
}

// An ordinary call has used almost the whole deadline, so the root gives up the next call before any round can cover it.
func TestLateCallBlamesShard(t *testing.T) {
	// With default placement, a detour would carry the rounds around the held link to Z, and the call would not be late.
	s := newScenario(t, withFixedPlacement)
	quiesceAt := s.cluster.GetTime() + deadline
	root := s.beginRoot(nodeA)
	slow := root.callShard(shardX)
	slow.readRecord(x)
	// X acknowledges the rounds of the slow call, so only Z keeps the quiesce time from rising.
	s.holdLinks(nodeA, nodeZ)
	slow.readRecord(z)
	s.runFor(deadline - 300*time.Millisecond)
	slow.returnFromBody(nil)
	late := root.startCall(activity.Call{Shard: shardY, IsLongRunning: true, Timeout: deadline})
	releaseLinks := s.holdLinks(nodeA, nodeY)
	s.runFor(quiesceAt - 20*time.Millisecond - s.cluster.GetTime())
	releaseLinks()
	if err := txerror.Convert(late.receiveReply()); err == nil || err.Code != txerror.Expired || !strings.Contains(err.Message, "to be extended") {
		t.Errorf("error = %v, expected the expiry of the call", err)
	}
}

package hazards

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Rule F5: the two phases of an abort, at-most-once calls and the shortcut.

func TestOnePhaseRevoke(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callShard(shardX)
	first, reader := child.readRecord(x), child.callShard(shardY)
	s.cutLink(nodeX, nodeY)
	root.abortTransaction()
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestQuiesceSkipsNestedCalls(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first, reader := root.readRecord(x), root.callShard(shardZ).callShard(shardY)
	s.partitionNode(nodeY, nodeA, nodeZ)
	root.abortTransaction()
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

// interceptCall starts a call from a root on node A to shard Y, and takes it out of the network.
func (s *scenario) interceptCall(root *actor) (callee *actor, deliverCall func()) {
	s.t.Helper()
	deliverFrames := s.interceptFrames(nodeA, nodeY, func() { callee = root.startCall(activity.Call{Shard: shardY}) })
	return callee, func() {
		deliverFrames()
		s.runFor(deliveryDelay)
	}
}

func TestLateCallNotRefused(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first := root.readRecord(x)
	reader, deliverCall := s.interceptCall(root)
	root.abortTransaction()
	s.commitWriter(x, y)
	deliverCall()
	s.requireConsistentView(first, reader.tryRead(y))
}

// A call is bound to a process, so the successor that must not acknowledge is the restarted node.
func TestSuccessorAcknowledgesQuiesce(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first, reader := root.readRecord(x), root.callShard(shardZ).callShard(shardY)
	s.restartNode(nodeZ)
	root.abortTransaction()
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestOtherExecutorAcknowledgesQuiesce(t *testing.T) {
	s := newScenario(t, func(config *harness.Config) {
		config.DrawExecutorCount = func(*rand.Rand) int { return ident.MaxExecutorCount }
	})
	root := s.beginRoot(nodeA)
	first, reader := root.readRecord(x), root.callShard(shardZ).callShard(shardY)
	root.abortTransaction()
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestDuplicateCallAfterRelease(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first := root.readRecord(x)
	reader, deliverCall := s.interceptCall(root)
	deliverCall()
	reader.waitUntilStarted().returnFromBody(nil)
	root.commitTransaction()
	s.commitWriter(x, y)
	deliverCall()
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestCallRetriedAfterFailover(t *testing.T) {
	s := newScenario(t)
	s.commitWriter(x)
	root := s.beginRoot(nodeA)
	s.holdLinks(nodeA, nodeX)
	increment := root.startAccess(x, x.newIncrement())
	s.runFor(deliveryDelay)
	s.crashNode(nodeX)
	expected := int64(1)
	if s.waitForResult(increment).err == nil && root.tryCommit().Err == nil {
		expected++
	}
	s.requireCommittedValue(expected, x)
}

func TestShortcutIgnoresViews(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first, reader := root.readRecord(x), root.callShard(shardY)
	s.partitionNode(nodeA, nodeY)
	root.abortTransaction()
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestShortcutPerLock(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	writer := root.callShard(shardX)
	writer.writeRecords(1, x, y)
	writer.returnFromBody(nil)
	sibling := root.callShard(shardX)
	first := sibling.readRecord(x)
	s.partitionNode(nodeA, nodeX)
	root.abortTransaction()
	s.runFor(deadline / 2)
	s.requireConsistentView(first, sibling.tryRead(y))
}

func TestClientBypassesCoordinator(t *testing.T) {
	s := newScenario(t)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	first := s.submitRead(nodeA, handle, x)()
	releaseToA, releaseToY := s.holdLinks(nodeA, nodeZ), s.holdLinks(nodeY, nodeZ)
	waitForRead := s.submitRead(nodeZ, handle, y)
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	s.commitWriter(x, y)
	releaseToA()
	releaseToY()
	s.requireConsistentView(first, waitForRead())
}

func TestWoundReleasesLocally(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first, reader := root.readRecord(x), root.callShard(shardY)
	s.partitionNode(nodeA, nodeY)
	s.commitWaitingWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestLostOperationDelaysRelease(t *testing.T) {
	s := newScenario(t)
	root, revocationCount := s.beginRoot(nodeA), s.getStatus(nodeA).Revocations
	s.holdLinks(nodeA, nodeX)
	root.startAccess(x, x.newPut(1))
	s.runFor(2 * deliveryDelay)
	s.crashNode(nodeX)
	s.requireSetup(s.waitForResponse(root.request).Err != nil, "the transaction has survived the loss of its call")
	s.requireReleasedWithin(deadline/2, x)
	if count := s.getStatus(nodeA).Revocations - revocationCount; count != 0 {
		t.Fatalf("the release took %d of the limited revocations, expected 0", count)
	}
}

func TestLostFallbackIsNotAwaited(t *testing.T) {
	s := newScenario(t)
	root, fallback, put, get := s.beginRoot(nodeA), s.newActor(), z.newPut(0), z.newGet()
	// The fallback runs because the last operation finds other bytes.
	put.Value = protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte("taken")}
	first := root.readRecord(x)
	var arguments wire.Writer
	protocol.PutOperation(&arguments, &put)
	protocol.PutOperation(&arguments, &get)
	arguments.PutByte(protocol.FallbackMarker)
	root.activity.StartCall(activity.Call{Shard: shardZ, IsSequence: true, Procedure: scriptProcedure,
		Arguments: append(arguments.Data, s.registerBody(fallback.runBody)...)})
	reader := fallback.waitUntilStarted().callShard(shardY)
	s.restartNode(nodeZ)
	root.abortTransaction()
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestRetryNeverAsksAboutItsAttempt(t *testing.T) {
	// That is shorter than the delay after which any waiter asks about a holder.
	const attemptTimeout = 100 * time.Millisecond
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardX)
	callee.writeRecords(1, x)
	// The nested call takes the lock into the log.
	callee.callShard(shardY)
	s.crashNode(nodeX)
	retry := protocol.Request{Kind: protocol.RequestRun, Timeout: attemptTimeout, Age: s.waitForResponse(root.request).Age}
	writeX := func(a *activity.Activity) error { return putRecords(a, false, 1, []record{x}) }
	for end := s.cluster.GetTime() + deadline/2; s.waitForResponse(s.submitBody(nodeA, retry, writeX)).Err != nil; {
		if s.cluster.GetTime() > end {
			t.Fatalf("the aborted attempt still blocks its retries after %s", deadline/2)
		}
	}
}

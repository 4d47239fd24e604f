package hazards

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Rule N2: a skip needs the confirmation of the holder's coordinator.

// The holder has only read x for update, so X does not vote, and the release is lost.
func TestSkipOfEndedHolder(t *testing.T) {
	s := newScenario(t)
	for _, kind := range []protocol.RequestKind{protocol.RequestCommit, protocol.RequestAbort} {
		handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard,
			Operation: x.newOperation(protocol.OperationGetForUpdate)})
		s.beginRoot(nodeB).requireSkip()
		s.interceptFrames(nodeA, nodeX, func() { s.executeRequest(nodeA, protocol.Request{Kind: kind, Handle: handle}) })
		reader := s.beginRoot(nodeB)
		reader.requireNoSkip()
		reader.abortTransaction()
		s.runFor(deadline)
	}
}

// The abort waits for a call at Y, so the root still exists and has released nothing.
func TestSkipOfAbortingHolder(t *testing.T) {
	s := newScenario(t)
	handle := s.openHold()
	s.startRequestCall(handle, shardY)
	s.holdLinks(nodeY, nodeA)
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	s.beginRoot(nodeB).requireNoSkip()
}

// startRequestCall calls a procedure at shard, or in place for 0, on behalf of the client of handle.
func (s *scenario) startRequestCall(handle protocol.Handle, shard ident.GroupID) (*actor, *harness.Call) {
	callee := s.newActor()
	call := s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shard}, callee.runBody)
	return callee.waitUntilStarted(), call
}

func checkSkipFollowsResponse(t *testing.T, shard ident.GroupID) {
	s := newScenario(t)
	callee, call := s.startRequestCall(s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle, shard)
	callee.writeRecords(1, x)
	s.beginRoot(nodeB).requireNoSkip()

	// An interactive transaction waits for the response, and skips after it.
	operation := x.newGet()
	operation.SkipsLocked = true
	waiter := s.executeRequest(nodeB, protocol.Request{Kind: protocol.RequestBegin}).Handle
	read := s.submitRequest(nodeB, protocol.Request{Kind: protocol.RequestAccess, Handle: waiter, Shard: x.shard, Operation: operation})
	if s.runUntil(deliveryDelay, read.IsDone) {
		t.Fatalf("the read has ended with %v while the holder's request runs, expected a wait", read.WaitForResponse().Err)
	}
	callee.returnFromBody(nil)
	s.waitForResponse(call)
	if err := s.waitForResponse(read).Err; err == nil || !isSkipped(err) {
		t.Fatalf("the read has the error %v after the holder's response, expected a skip", err)
	}
}

func TestSkipOfRunningRequest(t *testing.T) { checkSkipFollowsResponse(t, shardX) }

func TestSkipOfRunningProcedure(t *testing.T) { checkSkipFollowsResponse(t, 0) }

func TestSkipOfAbortedChild(t *testing.T) {
	s := newScenario(t)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	child := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: handle}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: child, Shard: x.shard, Operation: x.newPut(1)})
	s.beginRoot(nodeB).requireSkip()
	s.interceptFrames(nodeA, nodeX, func() { s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: child}) })
	s.beginRoot(nodeB).requireNoSkip()
}

func TestSkipOfHolderThatCannotCommit(t *testing.T) {
	s := newScenario(t)
	s.createCounters(0, y)
	handle := s.openHold()
	s.beginRoot(nodeB).requireSkip()
	decrement := protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: y.shard, Operation: y.newRequiredDecrement()}
	s.requireSetup(s.waitForResponse(s.submitRequest(nodeA, decrement)).Err != nil, "the required decrement has succeeded")
	s.beginRoot(nodeB).requireNoSkip()
}

// A's clock is slow, so it has not noticed its successor, which reports the hold as aborted.
func TestSkipConfirmedByDeposedCoordinator(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeY, nodeZ), withReplicas(coordinatorB, nodeB, nodeY, nodeZ))
	handle, reader := s.openHold(), s.beginRoot(nodeB)
	isolated := []ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeZ}
	for _, node := range isolated {
		s.setClockRate(node, 0.01)
		s.partitionNode(node, nodeP, nodeQ)
	}
	s.runFor(deadline / 2)
	s.executeRequest(nodeP, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	for _, node := range isolated {
		s.setClockRate(node, 1)
	}
	reader.requireNoSkip()
}

// openDeletingHold returns an interactive transaction at A that has written x and then deleted it.
func (s *scenario) openDeletingHold() protocol.Handle {
	handle := s.openHold()
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard, Operation: x.newOperation(protocol.OperationPut)})
	return handle
}

func (s *scenario) checkInsertSkip(expectsSkip bool) {
	s.t.Helper()
	insert := x.newOperation(protocol.OperationInsert)
	insert.SkipsLocked, insert.Value = true, protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte("ID")}
	if err := s.waitForResult(s.beginRoot(nodeB).startAccess(x, insert)).err; err == nil || isSkipped(err) != expectsSkip {
		s.t.Fatalf("the insert of x has the error %v, expected a conflict with isSkipped=%t", err, expectsSkip)
	}
}

func TestSkipOfDeletedRecord(t *testing.T) {
	s := newScenario(t)
	s.openDeletingHold()
	s.checkInsertSkip(false)
	s.beginRoot(nodeB).requireSkip()
}

// The request that took the lock has succeeded, but the one that created x again may still fail.
func TestSkipOfRunningRewrite(t *testing.T) {
	s := newScenario(t)
	callee, call := s.startRequestCall(s.openDeletingHold(), shardX)
	callee.writeRecords(2, x)
	s.checkInsertSkip(false)
	callee.returnFromBody(nil)
	s.waitForResponse(call)
	s.checkInsertSkip(true)
}

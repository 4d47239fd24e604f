package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// Rule N2: an operation skips a record only for a holder that is still open.

// openHold returns an interactive transaction at A that has written x.
func (s *scenario) openHold() protocol.Handle {
	s.t.Helper()
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard, Operation: x.newPut(1)})
	return handle
}

// abortHold aborts the transaction of handle through node, and returns the wait for its release.
func (s *scenario) abortHold(node ident.NodeID, handle protocol.Handle) *harness.Call {
	s.t.Helper()
	s.executeRequest(node, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	return s.submitRequest(node, protocol.Request{Kind: protocol.RequestAwaitRelease, Handle: handle})
}

// startSkippingRead starts a read of x with SkipsLocked.
func (a *actor) startSkippingRead() *result {
	operation := x.newGet()
	operation.SkipsLocked = true
	return a.startAccess(x, operation)
}

func isSkipped(err error) bool {
	return err != nil && txerror.Convert(err).Reason == protocol.ReasonSkipped
}

// requireNoSkip fails if a skips x, which no open transaction is known to hold.
func (a *actor) requireNoSkip() {
	a.s.t.Helper()
	if err := a.s.waitForResult(a.startSkippingRead()).err; isSkipped(err) {
		a.s.t.Fatalf("x is skipped, although no open transaction is known to hold it: %v", err)
	}
}

func (a *actor) requireSkip() {
	a.s.t.Helper()
	if err := a.s.waitForResult(a.startSkippingRead()).err; !isSkipped(err) {
		a.s.t.Fatalf("the read of x has the error %v, expected a skip", err)
	}
}

// requireRelease fails if a meets the lock on x of a transaction whose release has been acknowledged.
func (a *actor) requireRelease() {
	a.s.t.Helper()
	if err := a.tryRead(x).err; err != nil && txerror.Convert(err).Code == txerror.Conflict {
		a.s.t.Fatalf("x is locked after its release was acknowledged: %v", err)
	}
}

func TestSkipOfPreparedHolder(t *testing.T) {
	s := newScenario(t)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x)
	s.partitionNode(nodeA, nodeX)
	writer.commitTransaction()
	s.beginRoot(nodeB).requireNoSkip()
}

func TestSkipOfEarlierAttempt(t *testing.T) {
	s := newScenario(t)
	insert := x.newGet()
	insert.Kind, insert.SkipsLocked = protocol.OperationInsert, true
	insert.Value = protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte("same ID")}
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	put := protocol.Operation{Kind: protocol.OperationPut, Key: insert.Key, Value: insert.Value}
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard, Operation: put})
	for _, id := range []string{"other ID", "same ID"} {
		insert.Value.Bytes = []byte(id)
		err := txerror.Convert(s.waitForResult(s.beginRoot(nodeB).startAccess(x, insert)).err)
		if err == nil || (err.Reason == protocol.ReasonSkipped) != (id == "other ID") {
			t.Fatalf("the insert of %q failed with %v, expected a skip only for another value", id, err)
		}
	}
}

func TestSkipOfInDoubtIntent(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeY, nodeZ))
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x)
	s.partitionNode(nodeX, nodeA, nodeP, nodeQ)
	writer.commitTransaction()
	s.runFor(deadline + time.Second)
	s.beginRoot(nodeB).requireNoSkip()
}

// X and B have slow clocks and hear only each other, so X's lease outlasts its leadership.
func TestSkipByDeposedLeader(t *testing.T) {
	s := newScenario(t, withReplicas(coordinatorB, nodeB, nodeX, nodeZ))
	handle, reader := s.openHold(), s.beginRoot(nodeB)
	for _, node := range []ident.NodeID{nodeB, nodeX, nodeZ} {
		s.setClockRate(node, 0.01)
		s.partitionNode(node, nodeA, nodeY, nodeP, nodeQ)
	}
	s.waitForResponse(s.abortHold(nodeA, handle))
	for _, node := range []ident.NodeID{nodeB, nodeX, nodeZ} {
		s.setClockRate(node, 1)
	}
	reader.requireNoSkip()
}

func TestAbortAcknowledgedBeforeRelease(t *testing.T) {
	s := newScenario(t)
	handle := s.openHold()
	s.partitionNode(nodeA, nodeX)
	s.waitForResponse(s.abortHold(nodeA, handle))
	s.beginRoot(nodeB).requireRelease()
}

func TestReleaseAcknowledgedBeforeLogged(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeY, nodeZ), func(config *harness.Config) {
		config.Settings.Deadline = 2 * progressTimeout
	})
	wait := s.abortHold(nodeA, s.openHold())
	if !s.runUntil(deliveryDelay, wait.IsDone) {
		t.Fatalf("a healthy shard has not acknowledged the release after %s", deliveryDelay)
	}
	handle := s.openHold()
	s.partitionNode(nodeX, nodeY, nodeZ)
	wait = s.abortHold(nodeA, handle)
	if s.runUntil(deliveryDelay, wait.IsDone) {
		// The successor restores the lock, and must not learn of the abort from A.
		s.crashNode(nodeX)
		s.partitionNode(nodeA, nodeY, nodeZ)
		s.runFor(deadline)
		s.beginRoot(nodeB).requireRelease()
	}
}

func TestNewCoordinatorAcknowledgesRelease(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeY, nodeZ), withReplicas(coordinatorB, nodeB, nodeY, nodeZ))
	handle := s.openHold()
	s.crashNode(nodeA)
	for _, node := range []ident.NodeID{nodeP, nodeQ} {
		s.partitionNode(node, nodeB, nodeX, nodeY, nodeZ)
	}
	s.runFor(deadline / 2)
	s.waitForResponse(s.abortHold(nodeP, handle))
	s.beginRoot(nodeB).requireRelease()
}

func withLazyElimination(config *harness.Config) {
	config.Settings.Elimination = protocol.EliminationLazy
}

func TestLazyReleaseAcknowledgedByTime(t *testing.T) {
	s := newScenario(t, withLazyElimination)
	handle := s.openHold()
	s.partitionNode(nodeA, nodeX)
	wait := s.abortHold(nodeA, handle)
	if !s.runUntil(3*deadline, wait.IsDone) {
		s.restoreLinks()
		s.waitForResponse(wait)
	}
	s.beginRoot(nodeB).requireRelease()
}

// The wait starts after the coordinator has discarded the list of participants.
func TestLazyReleaseOfForgottenTransaction(t *testing.T) {
	s := newScenario(t, withLazyElimination)
	handle := s.openHold()
	s.partitionNode(nodeA, nodeX)
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	s.runFor(3 * deadline)
	wait := s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestAwaitRelease, Handle: handle})
	if !s.runUntil(deadline, wait.IsDone) {
		s.restoreLinks()
		s.waitForResponse(wait)
	}
	s.beginRoot(nodeB).requireRelease()
}

// Only the lost reply of the call at Y names X, so the root does not know that participant.
func TestLazyReleaseOmitsUnknownShard(t *testing.T) {
	s := newScenario(t, withLazyElimination)
	handle, caller := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle, s.newActor()
	s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardY}, caller.runBody)
	nested := caller.waitUntilStarted().callShard(shardX)
	nested.writeRecords(1, x)
	nested.returnFromBody(nil)
	s.runFor(deliveryDelay)
	s.crashNode(nodeY)
	s.partitionNode(nodeA, nodeX)
	wait := s.abortHold(nodeA, handle)
	if !s.runUntil(3*deadline, wait.IsDone) {
		s.restoreLinks()
		s.waitForResponse(wait)
	}
	if locks := s.cluster.GetNode(nodeX).GetEngine().DescribeTransaction(handle.Transaction, 1).Locks; len(locks) > 0 {
		t.Fatalf("X has %d locks of a transaction whose release was acknowledged, expected 0", len(locks))
	}
}

func TestLazyReleaseAwaitedAtDeposedLeader(t *testing.T) {
	s := newScenario(t, withLazyElimination)
	handle := s.openHold()
	s.partitionNode(nodeA, nodeB, nodeX, nodeY, nodeZ, nodeP, nodeQ)
	wait := s.abortHold(nodeA, handle)
	if !s.runUntil(deadline, wait.IsDone) || wait.WaitForResponse().Err == nil {
		t.Fatalf("the wait at the isolated leader has not failed after %s", deadline)
	}
	s.executeRequest(nodeP, protocol.Request{Kind: protocol.RequestAwaitRelease, Handle: handle})
	s.beginRoot(nodeB).requireRelease()
}

package hazards

import (
	"context"
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// The failure of a required operation is part of its transaction's view, and prevents its commit.

func (r record) newRequiredDecrement() protocol.Operation {
	operation := r.newIncrement()
	operation.Delta, operation.IsRequired = -1, true
	return operation
}

func (s *scenario) createCounters(value int64, records ...record) {
	s.t.Helper()
	writer := s.beginRoot(nodeA)
	writer.writeRecords(value, records...)
	writer.commitTransaction()
}

func (a *actor) executeAccess(r record, operation protocol.Operation) {
	a.s.t.Helper()
	err := a.s.waitForResult(a.startAccess(r, operation)).err
	a.s.requireSetup(err == nil, "the operation on %s failed: %v", r.name, err)
}

func (a *actor) isOutOfBounds(r record) bool {
	a.s.t.Helper()
	err := txerror.Convert(a.s.waitForResult(a.startAccess(r, r.newRequiredDecrement())).err)
	return err != nil && err.Code == txerror.OutOfBounds
}

// x + y is 1 in every committed state. The call for y of a batch arrives after the transfer has had time to commit.
func TestRequiredFailureLeavesView(t *testing.T) {
	for name, isBatch := range map[string]bool{"sequential": false, "batch": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.createCounters(0, x)
			s.createCounters(1, y)
			buyer := s.beginRoot(nodeA)
			releaseLinks := s.holdLinks(nodeY, nodeA)
			var second *result
			if isBatch {
				second = buyer.startDecrements(y, x)
			} else {
				s.requireSetup(buyer.isOutOfBounds(x), "the decrement of x is not out of bounds")
			}
			transfer := s.submitBody(nodeB, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
				if _, err := a.Access(a.GetContext(), x.shard, x.newIncrement()); err != nil {
					return err
				}
				return putRecords(a, false, 0, []record{y})
			})
			s.runFor(deliveryDelay)
			releaseLinks()
			if !isBatch {
				second = buyer.startDecrements(y)
			}
			if err := s.waitForResult(second).err; err != nil {
				t.Fatalf("the decrement of y failed with %v after that of x, expected a success", err)
			}
			buyer.abortTransaction()
			if err := s.waitForResponse(transfer).Err; err != nil {
				t.Fatalf("the transfer failed after the buyer's abort: %v", err)
			}
		})
	}
}

// X and B have slow clocks and hear only each other, so X's lease outlasts its leadership.
func TestRequiredFailureByDeposedLeader(t *testing.T) {
	s := newScenario(t, withReplicas(coordinatorB, nodeB, nodeX, nodeZ))
	s.createCounters(0, x)
	buyer, isolated := s.beginRoot(nodeB), []ident.NodeID{nodeB, nodeX, nodeZ}
	for _, node := range isolated {
		s.setClockRate(node, 0.01)
		s.partitionNode(node, nodeA, nodeY, nodeP, nodeQ)
	}
	s.runFor(deadline)
	// The loss of this call makes A find the new leader.
	prober := s.beginRoot(nodeA)
	prober.tryRead(x)
	prober.abortTransaction()
	s.createCounters(1, x)
	for _, node := range isolated {
		s.setClockRate(node, 1)
	}
	if buyer.isOutOfBounds(x) {
		t.Fatal("the decrement of x is out of bounds after the value 1 was acknowledged")
	}
}

func TestRequiredFailureIgnoresRefund(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeY, nodeZ))
	s.createCounters(0, x)
	refund := s.beginRoot(nodeA)
	refund.executeAccess(x, x.newIncrement())
	s.partitionNode(nodeX, nodeA, nodeP, nodeQ)
	refund.commitTransaction()
	if s.beginRoot(nodeB).isOutOfBounds(x) {
		t.Fatal("the decrement of x is out of bounds after an increment was acknowledged")
	}
}

func TestRequiredFailureCountsHolder(t *testing.T) {
	s := newScenario(t)
	s.createCounters(1, x)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard, Operation: x.newRequiredDecrement()})
	if s.beginRoot(nodeB).isOutOfBounds(x) {
		t.Fatal("the decrement of x is out of bounds because of an uncommitted hold")
	}
}

// The failure is in a nested call, and every activity ignores it.
func TestCommitAfterRequiredFailure(t *testing.T) {
	s := newScenario(t)
	s.createCounters(0, x)
	root := s.beginRoot(nodeA)
	child := root.callShard(shardY)
	s.requireSetup(child.isOutOfBounds(x), "the decrement of x is not out of bounds")
	child.writeRecords(1, y)
	child.returnFromBody(nil)
	s.requireSetup(child.receiveReply() == nil, "the child failed")
	if response := root.tryCommit(); response.Err == nil || response.Err.Code != txerror.InvalidArgument {
		t.Fatalf("the commit after a required failure gave %v, expected an invalid argument", response.Err)
	}
}

// The wait for x is in a nested call, and an existing record is the failure.
func TestRequiredFailureLeavesWaits(t *testing.T) {
	s := newScenario(t)
	s.createCounters(1, x, z)
	s.beginRoot(nodeB).executeAccess(x, x.newRequiredDecrement())
	root := s.beginRoot(nodeA)
	earlier := root.callShard(shardY).startAccess(x, x.newRequiredDecrement())
	s.runFor(deliveryDelay)
	s.requireSetup(!earlier.isDone(), "the decrement of x ended with %v, expected a wait", earlier.err)
	insert := z.newPut(2)
	insert.Kind, insert.IsRequired = protocol.OperationInsert, true
	root.executeAccess(z, insert)
	later := root.startAccess(x, x.newRequiredDecrement())
	s.runFor(deliveryDelay)
	for _, decrement := range []*result{earlier, later} {
		if err := txerror.Convert(decrement.err); err == nil || err.Reason != protocol.ReasonWithdrawn {
			t.Fatalf("a decrement of x has the result %v, expected a withdrawal", err)
		}
	}
}

// startDecrements starts one batch with a required decrement of each record. Its result is that of the first.
func (a *actor) startDecrements(records ...record) *result {
	return a.startBatch(record.newRequiredDecrement, records...)
}

func (a *actor) startBatch(newOperation func(record) protocol.Operation, records ...record) *result {
	var calls []activity.Call
	for _, r := range records {
		var arguments wire.Writer
		protocol.PutOperation(&arguments, new(newOperation(r)))
		calls = append(calls, activity.Call{Shard: r.shard, IsOperation: true, Arguments: arguments.Data})
	}
	pending := a.s.startTask(records[0], func() (protocol.Value, error) {
		results := make([]activity.Result, len(calls))
		a.activity.RunCalls(context.Background(), calls, results)
		return protocol.Value{}, results[0].Err
	})
	a.s.runFor(deliveryDelay)
	return pending
}

func TestScarceCounterIgnoresRank(t *testing.T) {
	s := newScenario(t)
	s.createCounters(1, x, y)
	s.beginRoot(nodeB).executeAccess(y, y.newRequiredDecrement())
	holder, rush := s.beginRoot(nodeB), s.beginRoot(nodeA)
	holder.executeAccess(x, x.newRequiredDecrement())
	for range 20 {
		rush.startAccess(x, x.newRequiredDecrement())
		rush.startAccess(y, y.newRequiredDecrement())
	}
	s.runFor(deliveryDelay)
	rush.abortTransaction()
	s.runUntilPhase(epochs.GetIntake())
	older, younger := s.beginRoot(nodeA).startDecrements(x, y), s.beginRoot(nodeA).startDecrements(x)
	holder.abortTransaction()
	if older.isDone() || younger.err != nil {
		t.Fatalf("the batch for x and y has the result %v, and the later one for x has %v, expected a wait and a success", older.err, younger.err)
	}
}

// A client repeats a refused request in the same transaction, and takes the repeat's success for that of the request.
func TestRefusalHidesRequiredFailure(t *testing.T) {
	s := newScenario(t)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	callRefusedProcedure := func(isRequired bool) protocol.Response {
		request := protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardX}
		return s.waitForResponse(s.submitBody(nodeA, request, func(a *activity.Activity) error {
			if isRequired {
				a.FailRequirement()
			}
			return txerror.New(txerror.Overloaded, "an operation was refused")
		}))
	}
	if response := callRefusedProcedure(false); response.Err.Code != txerror.Overloaded || response.Outcome == protocol.OutcomeAborted {
		t.Fatalf("an ordinary refusal gave %v and outcome %d, expected an overload of an open transaction", response.Err, response.Outcome)
	}
	if response := callRefusedProcedure(true); response.Err.GetRetryClass() != txerror.RetryTransaction || response.Outcome != protocol.OutcomeAborted {
		t.Fatalf("the refusal of a required operation gave %v and outcome %d, expected a retryable abort", response.Err, response.Outcome)
	}
}

// The root revokes the call, and so never gets the reply that has the failure.
func TestCommitAfterRequiredFailureInCanceledCall(t *testing.T) {
	if err := newScenario(t).checkFailureInCanceledCall(); err != nil {
		t.Fatal(err)
	}
}

// checkFailureInCanceledCall returns an error if a root commits after it has cancelled a call with a required failure.
func (s *scenario) checkFailureInCanceledCall() error {
	s.createCounters(0, y)
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardY)
	s.requireSetup(callee.isOutOfBounds(y), "the decrement of y is not out of bounds")
	root.writeRecords(1, x)
	s.holdLinks(nodeA, nodeY)
	callee.child.Cancel()
	if root.tryCommit().Err == nil {
		return errors.New("the write of x committed after a required operation had failed")
	}
	return nil
}

// The root could cancel the outer call and commit, so the outer call must not acknowledge the failure by itself.
func TestRequiredErrorPrecedesAcknowledgement(t *testing.T) {
	s := newScenario(t)
	s.createCounters(0, y)
	inner := s.beginRoot(nodeA).callShard(shardX).callShard(shardY)
	releaseLinks := s.holdLinks(nodeA, nodeX)
	decrement := inner.startAccess(y, y.newRequiredDecrement())
	if s.runUntil(2*deliveryDelay, decrement.isDone) {
		t.Fatalf("the nested call got the result %v before the root knew of the failure", decrement.err)
	}
	releaseLinks()
	if err := txerror.Convert(s.waitForResult(decrement).err); err == nil || err.Code != txerror.OutOfBounds {
		t.Fatalf("the decrement has the result %v, expected out of bounds", err)
	}
}

// The child's body never waits for its required operation, so RunChild is the first to report the failure.
func TestRunChildErrorPrecedesAcknowledgement(t *testing.T) {
	s := newScenario(t)
	s.createCounters(0, y)
	callee := s.beginRoot(nodeA).callShard(shardX)
	releaseLinks := s.holdLinks(nodeA, nodeX)
	pending := s.startTask(y, func() (protocol.Value, error) {
		_, err := callee.activity.RunChild(func(child *activity.Activity) ([]byte, error) {
			child.StartCall(y.newCall(y.newRequiredDecrement()))
			return nil, nil
		})
		return protocol.Value{}, err
	})
	if s.runUntil(2*deliveryDelay, pending.isDone) {
		t.Fatalf("RunChild returned %v before the root knew of the failure", pending.err)
	}
	releaseLinks()
	if result := s.waitForResult(pending); !result.isDone() || result.err == nil {
		t.Fatalf("RunChild has the result %v, expected the failure of the decrement", result.err)
	}
}

// The call's only report is that of the operation's start. Its node then fails, and the root outlives the call.
func TestLostCallHidesRequiredOperation(t *testing.T) {
	for name, loseCall := range map[string]func(*scenario){
		"partition": func(s *scenario) { s.partitionNode(nodeY, nodeA) },
		"restart":   func(s *scenario) { s.restartNode(nodeY) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.createCounters(1, y)
			root := s.beginRoot(nodeA)
			callee := root.callWithTimeout(shardY, deadline/2)
			callee.executeAccess(y, y.newRequiredDecrement())
			s.runFor(deliveryDelay)
			loseCall(s)
			s.requireSetup(callee.receiveReply() != nil, "the call succeeded")
			root.writeRecords(1, x)
			root.requireRequiredFailure()
		})
	}
}

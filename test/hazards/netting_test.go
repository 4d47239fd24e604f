package hazards

import (
	"math"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func (r record) newAdd(delta, floor int64) protocol.Operation {
	operation := r.newOperation(protocol.OperationAdd)
	operation.Delta, operation.Floor, operation.Ceiling = delta, floor, math.MaxInt64
	return operation
}

func newAccess(handle protocol.Handle, r record, operation protocol.Operation) protocol.Request {
	return protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: r.shard, Operation: operation}
}

// openOffsettingHold returns a transaction that has taken the only unit of x without a floor, and has returned it.
func (s *scenario) openOffsettingHold() protocol.Handle {
	s.t.Helper()
	s.commitWriter(x)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	for _, delta := range []int64{-1, 1} {
		s.executeRequest(nodeA, newAccess(handle, x, x.newAdd(delta, math.MinInt64)))
	}
	return handle
}

// No later call of the holder tells X that its second Add has settled.
func TestWaiterMissesSettlement(t *testing.T) {
	s := newScenario(t)
	s.executeRequest(nodeA, newAccess(s.openOffsettingHold(), y, y.newGet()))
	waiter := s.executeRequest(nodeB, protocol.Request{Kind: protocol.RequestBegin}).Handle
	if err := s.waitForResponse(s.submitRequest(nodeB, newAccess(waiter, x, x.newAdd(-1, 0)))).Err; err != nil {
		t.Errorf("the Add has failed: %v", err)
	}
}

// One-shot work waits for no hold, so only its retry gains.
func TestRetryMissesSettlement(t *testing.T) {
	s := newScenario(t)
	s.executeRequest(nodeA, newAccess(s.openOffsettingHold(), y, y.newGet()))
	s.requireSetup(s.waitForResult(s.beginRoot(nodeB).startAccess(x, x.newAdd(-1, 0))).err != nil, "X knew the settlement")
	s.runFor(3 * deliveryDelay)
	if err := s.waitForResult(s.beginRoot(nodeB).startAccess(x, x.newAdd(-1, 0))).err; err != nil {
		t.Errorf("the retry has failed: %v", err)
	}
}

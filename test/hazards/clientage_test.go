package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// The engine does not refuse a Begin for its memory, so each of these is like one at a node with free memory.
func TestClientAgeEvadesMemoryPressure(t *testing.T) {
	pressure := protocol.MemoryNormal
	s := newScenario(t, func(config *harness.Config) {
		config.GetMemoryPressure = func() protocol.MemoryPressure { return pressure }
	})
	earlier := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin})
	pressure = protocol.MemoryHigh
	s.runFor(2 * time.Second)
	later := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin, Age: earlier.Age})
	readRecord := func(handle protocol.Handle) *txerror.Error {
		return s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardX, Operation: x.newGet()})).Err
	}
	s.requireSetup(readRecord(earlier.Handle) == nil, "the shard has refused a transaction from before the pressure")
	if err := readRecord(later.Handle); err == nil || err.Code != txerror.Overloaded {
		t.Errorf("a transaction that began under MemoryHigh with an earlier age has the result %v, expected overloaded", err)
	}
}

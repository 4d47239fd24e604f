package hazards

import (
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// A transaction retains about 550 bytes for each finished subtransaction.
func TestCriticalMemoryPressureRefusesSubtransactions(t *testing.T) {
	const childCount = 2000
	pressure := protocol.MemoryNormal
	s := newScenario(t, func(config *harness.Config) {
		config.GetMemoryPressure = func() protocol.MemoryPressure { return pressure }
	})
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	pressure = protocol.MemoryCritical
	violation := fmt.Errorf("a transaction began %d subtransactions under MemoryCritical, expected a refusal", childCount)
	for range childCount {
		child := s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: handle}))
		if child.Err != nil {
			s.requireSetup(child.Err.Code == txerror.Overloaded, "BeginChild failed: %v", child.Err)
			violation = nil
			break
		}
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: child.Handle})
	}
	knownbug.ExpectFailure(t, "subtransactions-exceed-memory-limit", violation)
}

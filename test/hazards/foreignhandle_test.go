package hazards

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// Release 9e281f6 sets no checksum, so such a handle is foreign if this release has led its term.
func TestForeignHandleBeforeFinalizedUpgrade(t *testing.T) {
	s := newScenario(t, func(config *harness.Config) {
		config.GetClusterVersion = func() version.Number { return version.V4 }
	})
	handle := protocol.Handle{Transaction: s.beginSession("").Transaction, Token: [16]byte{1}}
	s.crashNode(nodeA)
	s.runFor(deadline)
	response := s.waitForResponse(s.submitRequest(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle}))
	s.requireSetup(response.Err == nil || response.Err.Code != txerror.Unavailable, "no leader has answered: %v", response.Err)
	if response.Outcome != protocol.OutcomeUnknown {
		t.Errorf("a foreign handle has the outcome %d, expected unknown", response.Outcome)
	}
}

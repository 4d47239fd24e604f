package hazards

import (
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// Release 9e281f6 sets no checksum, so its handles from another cluster look like those of a node that is not upgraded yet.
func TestForeignHandleBeforeFinalizedUpgrade(t *testing.T) {
	s := newScenario(t, func(config *harness.Config) {
		config.GetClusterVersion = func() version.Number { return version.V4 }
	})
	handle := protocol.Handle{Transaction: s.beginSession("").Transaction, Token: [16]byte{1}}
	s.crashNode(nodeA)
	s.runFor(deadline)
	response := s.waitForResponse(s.submitRequest(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle}))
	s.requireSetup(response.Err == nil || response.Err.Code != txerror.Unavailable, "no leader has answered: %v", response.Err)
	var violation error
	if response.Outcome != protocol.OutcomeUnknown {
		violation = fmt.Errorf("a foreign handle has the outcome %d, expected unknown", response.Outcome)
	}
	knownbug.ExpectFailure(t, "foreign-handle-counts-as-own", violation)
}

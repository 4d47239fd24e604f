package format

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The fixture's handles have no checksum of their transaction ID.
func TestForgedHandleOfEarlierRelease(t *testing.T) {
	t.Parallel()
	directory := extractFixture(t, readFile(t, "testdata/cluster-version-6.zip"))
	var expected expectation
	requireNoError(t, json.Unmarshal(readFile(t, filepath.Join(directory, expectedFileName)), &expected))
	forged, err := protocol.ParseHandle(string(expected.Commits[0].Handle))
	requireNoError(t, err)
	forged.Transaction.Sequence += 1 << 20
	c := startCluster(t, directory, 0)
	_, _, err = c.client.GetOutcome(c.ctx, expected.Commits[0].Handle)
	requireNoError(t, err)
	var violation error
	if outcome, _, err := c.client.GetOutcome(c.ctx, fencetx.Handle(protocol.EncodeHandle(forged))); err == nil && outcome == fencetx.OutcomeAborted {
		violation = fmt.Errorf("a forged handle has learned that transaction %s has not committed", forged.Transaction)
	}
	knownbug.ExpectFailure(t, "forged-handle-of-earlier-release", violation)
}

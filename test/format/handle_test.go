package format

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// The fixture's handles have no checksum of their transaction ID.
func TestForgedHandleOfEarlierRelease(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		requireNoError(t, checkUnissuedHandle(t, "testdata/cluster-version-6.zip", 0))
	})
}

// The fixture's handles have no checksum at all, so another cluster's look the same.
func TestForeignHandleOfEarlierRelease(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		requireNoError(t, checkUnissuedHandle(t, "testdata/version-2.zip", 0))
	})
}

// The fixture's handles have only the 24-bit checksum of their instance. An unissued one that passes it stands for
// another cluster's handle whose checksum collides.
func TestCollidingHandleOfEarlierRelease(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		requireNoError(t, checkUnissuedHandle(t, "testdata/cluster-version-5.zip", 0))
	})
}

// Only the checksum of the principal protects the fixture's handles from another token.
func TestOtherPrincipalOfEarlierRelease(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		requireNoError(t, checkUnissuedHandle(t, "testdata/cluster-version-6.zip", 1))
	})
}

// checkUnissuedHandle inverts the bits of principalMask in the handle's checksum of its principal.
func checkUnissuedHandle(t *testing.T, fixturePath string, principalMask byte) error {
	directory := extractFixture(t, readFile(t, fixturePath))
	var expected expectation
	requireNoError(t, json.Unmarshal(readFile(t, filepath.Join(directory, expectedFileName)), &expected))
	forged, err := protocol.ParseHandle(string(expected.Commits[0].Handle))
	requireNoError(t, err)
	forged.Transaction.Sequence += 1 << 20
	forged.Token[8] ^= principalMask
	c := startCluster(t, directory, 0)
	_, _, err = c.client.GetOutcome(c.ctx, expected.Commits[0].Handle)
	requireNoError(t, err)
	outcome, _, err := c.client.GetOutcome(c.ctx, fencetx.Handle(protocol.EncodeHandle(forged)))
	if err != nil || outcome != fencetx.OutcomeUnknown {
		return fmt.Errorf("the unissued handle of transaction %s has the outcome %v and the error %v; expected an unknown outcome", forged.Transaction, outcome, err)
	}
	return nil
}

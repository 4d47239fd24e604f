//go:build invariants

package simulation

import (
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
)

// No script reaches this state yet. A change of the engine's schedule can make the seed pass without a fix.
func TestEmptiedNodeStaysRecovering(t *testing.T) {
	t.Parallel()
	err := Run(444823473554000, nil).Err
	if err != nil && !strings.Contains(err.Error(), "node 2 is not settled") {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "node-stays-recovering", err)
}

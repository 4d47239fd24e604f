package activity

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// One secret in 16 million has the same checksum in two instances. The source uses one of the target instead.
func TestForeignChecksumCollides(t *testing.T) {
	source, target := &Runtime{env: &environmenttest.NewNode(t, 1, 1).Environment}, &Runtime{env: &environmenttest.NewNode(t, 1, 1).Environment}
	source.env.Instance, target.env.Instance = 1, 2
	s := &session{secret: target.newSecret()}
	for issuer, expected := range map[*Runtime]bool{source: false, target: true} {
		var handle protocol.Handle
		handle.Token = issuer.newToken(handle.Transaction, s, 0)
		if actual := target.hasAllChecksums(handle, ""); actual != expected {
			t.Errorf("hasAllChecksums of a handle of instance %d = %t, expected %t", issuer.env.Instance, actual, expected)
		}
	}
}

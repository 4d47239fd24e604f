package activity

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The stored outcome of an earlier release is bound to a principal without a fingerprint.
func TestHandleKeepsItsPrincipalAcrossTheUpgrade(t *testing.T) {
	r := &Runtime{env: &environmenttest.NewNode(t, 1, 1).Environment}
	const name = "billing"
	withFingerprint := protocol.NewPrincipal(name, "01")
	for _, testCase := range []struct{ atBegin, atRequest, expected string }{
		{name, name, name}, {name, withFingerprint, name}, {withFingerprint, withFingerprint, withFingerprint},
	} {
		for range 32 {
			token := r.newToken(ident.TransactionID{}, &session{principal: testCase.atBegin, secret: r.newSecret()}, 0)
			actual := r.adaptPrincipal(token, testCase.atRequest)
			if actual != testCase.expected {
				t.Fatalf("%+v: the principal is %q", testCase, actual)
			}
		}
	}
}

package instance

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
)

func TestNonceGivesInitialVersion(t *testing.T) {
	expectedVersions := map[ID]version.Number{{}: version.V4, Legacy: version.V4}
	for random := range uint64(16) {
		expectedVersions[ID{Nonce: random | 1}] = version.V4
		expectedVersions[ID{Nonce: random&^1 | 2}] = version.V5
		expectedVersions[ID{Nonce: random&^3 | 4}] = version.V6
		expectedVersions[NewID(1, random)] = version.V7
		for _, maxVersion := range []version.Number{version.V4, version.V5, version.V6, version.V7} {
			expectedVersions[NewID(int64(maxVersion), random).LimitInitialVersion(maxVersion)] = maxVersion
		}
	}
	for id, expected := range expectedVersions {
		if actual := id.GetInitialVersion(); actual != expected {
			t.Errorf("the nonce %d gives version %d, expected %d", id.Nonce, actual, expected)
		}
	}
}

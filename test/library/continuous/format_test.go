package continuous_test

import (
	"maps"
	"testing"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous/continuoustest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// The fixture is encrypted. It has an addition and a deletion, and then a split.
func TestFixtureIsRestored(t *testing.T) {
	const testdata = "../../format/testdata/"
	for name, test := range map[string]struct {
		at       string
		expected continuoustest.State
	}{
		"before the split": {"2027-01-10T07:23:16.021720379Z", continuoustest.State{{Site: "site-01", Name: "changed"}: 11, {Name: "global"}: 3}},
		"latest":           {"", continuoustest.State{{Site: "site-01", Name: "changed"}: 11, {Name: "global"}: 3, {Site: "site-03", Name: "added"}: 4}},
	} {
		virtualtest.RunSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, fencetxtest.Options{})
			c.runCommand(0, "restored point", "restore", testdata+"continuous-version-4", "--at", test.at, "--identity-file", testdata+"backup-version-3/key.txt")
			if actual := continuoustest.ReadState(t, c.GetClient(0), c.GetSites()); !maps.Equal(actual, test.expected) {
				t.Errorf("the records are %v, expected %v", actual, test.expected)
			}
		})
	}
}

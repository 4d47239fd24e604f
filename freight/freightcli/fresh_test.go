package freightcli_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

// findLocalAdjustmentID returns an ID whose record is at the shard of adjustVoyage's voyage.
func findLocalAdjustmentID(t *testing.T, client *fencetx.Client) string {
	t.Helper()
	voyageShard, err := client.Locate(freight.GetVoyageKey("site-03", "V1"))
	for id := "1"; err == nil; id += "1" {
		shard, locateErr := client.Locate(fencetx.Key{Name: "j/" + id})
		if shard == voyageShard {
			return id
		}
		err = locateErr
	}
	t.Fatal(err)
	return ""
}

// Node 0 runs the command. It has a slow clock and hears the others late, so its clock is below the commit.
func TestCommandsAreFreshThroughLaggingNode(t *testing.T) {
	const delay = 300 * time.Millisecond
	for name, test := range map[string]struct{ arguments, expectedOutput string }{
		"export": {"export --inventory - --format csv", "voyage,site-03,V1,1\n"},
		"backup": {"backup " + t.TempDir() + "/cluster.backup", ": 2 records"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
			runCommand(t, cluster, "fault clock --drift-ppm=-500000", 0, "")
			for index := 1; index < cluster.GetNodeCount(); index++ {
				runCommandAt(t, cluster.GetURL(index), "fault delay "+delay.String()+" site-01", 0, "")
			}
			// At half the rate, the lag reaches delay after twice that time.
			time.Sleep(3 * delay)
			adjustVoyage(t, cluster, findLocalAdjustmentID(t, cluster.GetClient(2)), 1, freight.StatusCommitted)
			runCommand(t, cluster, test.arguments, 0, test.expectedOutput)
		})
	}
}

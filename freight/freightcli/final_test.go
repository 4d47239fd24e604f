package freightcli_test

import (
	"testing"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

// adjustVoyage changes the voyage V1 of site-03 through that site's node, and requires the status expected.
func adjustVoyage(t *testing.T, cluster *fencetxtest.Cluster, id string, quantity int64, expected freight.Status) {
	t.Helper()
	change := freight.Item{Kind: freight.KindVoyage, Site: "site-03", ID: "V1", Quantity: quantity}
	result, err := freight.NewClient(cluster.GetClient(2)).AdjustInventory(t.Context(), id, []freight.Item{change})
	if err != nil || result.Status != expected {
		t.Fatalf("adjustment %q returned %+v with error %v, expected status %s", id, result, err, expected)
	}
}

func TestRejectionsSurviveLoadAndRestore(t *testing.T) {
	t.Chdir(t.TempDir())
	const book, reason = "book --id bk-1 --slot site-03:V1:2", "too few free slots"
	source := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	adjustVoyage(t, source, "create", 1, freight.StatusCommitted)
	runCommand(t, source, book, cli.ExitRejected, reason)
	adjustVoyage(t, source, "withdraw", -2, freight.StatusRejected)
	adjustVoyage(t, source, "restock", 9, freight.StatusCommitted)
	runCommand(t, source, "book --id bk-2 --slot site-03:V1:1", 0, "committed")

	runCommand(t, source, "export --inventory inventory.csv --bookings bookings.csv", 0, "")
	runCommand(t, source, "export --bookings bookings.jsonl", 0, "")
	runCommand(t, source, "load inventory.csv", 0, "0 created")
	runCommand(t, source, "backup cluster.backup", 0, "")
	restored := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{NodesPerSite: 2, StableLeaders: true})
	runCommand(t, restored, "load bookings.csv", cli.ExitUsage, "nothing was loaded")
	runCommand(t, restored, "load bookings.jsonl", cli.ExitUsage, "nothing was loaded")
	runCommand(t, restored, "restore cluster.backup", 0, "")
	for _, cluster := range []*fencetxtest.Cluster{source, restored} {
		runCommand(t, cluster, book, cli.ExitRejected, reason)
		runCommand(t, cluster, "book --id bk-1 --slot site-03:V1:1", cli.ExitUsage, "other content")
		adjustVoyage(t, cluster, "withdraw", -2, freight.StatusRejected)
		runCommand(t, cluster, "quote --voyage site-03:V1", 0, ": 9 free slots")
	}
}

package deployment_test

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// The groups of a site that joins after a split do not have the IDs that follow from the sites' counts.
func TestClientLocatesSiteAddedAfterSplit(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	d.runTopology(0, 0, "split", sites[0]+"/shard-1")
	if status := d.upgradeWithoutShardMap(); status != http.StatusSwitchingProtocols {
		t.Errorf("an earlier library gets status %d after a split, expected a stream", status)
	}
	d.addNode("add-site", "--site", "bremen", "--replica-sites", sites[1]+","+sites[2])
	d.waitUntilHealthy(0, 4)
	ctx, client := processtest.NewWaitContext(t), d.dialNode(0, "operator")
	voyage := freight.Record{Site: "bremen", ID: "voyage"}
	_, err := freight.NewClient(d.dialNode(0, "application")).AdjustInventory(ctx, "adjustment",
		[]freight.Item{{Kind: freight.KindVoyage, Site: voyage.Site, ID: voyage.ID, Quantity: 5}})
	processtest.RequireNoError(t, err)
	var records []fencetx.Record
	for record, err := range client.Scan(ctx, fencetx.Key{Site: voyage.Site}) {
		processtest.RequireNoError(t, err)
		records = append(records, record)
	}
	if len(records) != 1 || records[0].Counter != 5 {
		t.Errorf("the client finds the records %+v at the added site, expected one voyage with 5 slots", records)
	}
	if status := d.upgradeWithoutShardMap(); status != http.StatusUpgradeRequired {
		t.Errorf("an earlier library gets status %d, expected a refusal", status)
	}
}

// upgradeWithoutShardMap asks for a stream as a library before cluster version 9 does, and returns the HTTP status.
func (d *deployment) upgradeWithoutShardMap() int {
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, d.getURL(0)+exchange.Path, nil)
	processtest.RequireNoError(d.t, err)
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", exchange.Protocol)
	response, err := d.newHTTPClient("application").Do(request)
	processtest.RequireNoError(d.t, err)
	processtest.RequireNoError(d.t, response.Body.Close())
	return response.StatusCode
}

// The cluster file has the move, and no shard has an ownership record.
func TestRebuiltClusterKeepsItsSplits(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	l := startSplitLoad(d, 1)
	d.runTopology(0, 0, "split", sites[0]+"/shard-1")
	l.commitHolds()
	added := d.addNode("add-node", "--site", sites[0])
	clusterFile, backup := processtest.ReadFile(t, filepath.Join(d.nodes[added].directory, "cluster.toml")), filepath.Join(t.TempDir(), "cluster.backup")
	processtest.CheckContains(t, clusterFile, "move-records")
	d.runAsOperator(0, "backup", backup)
	for index, n := range d.nodes {
		d.wipeNodes(index)
		writeFile(t, filepath.Join(n.directory, "cluster.toml"), clusterFile)
	}
	d.createCluster()
	d.runAsOperator(0, "restore", backup)
	processtest.CheckContains(t, d.runTopology(0, 0, "split", sites[0]+"/shard-2"), sites[0]+"/shard-3 serves")
	d.waitUntilHealthy(0, len(d.nodes))
	l.checkState(d.dialNode(0, "application"))
}

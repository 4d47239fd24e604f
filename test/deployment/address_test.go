package deployment_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestChangeOfAllPeerAddressesRolls(t *testing.T) {
	t.Parallel()
	ports, err := devcluster.NewLayout(devcluster.Options{DataDirectory: t.TempDir(), SiteCount: len(sites)})
	processtest.RequireNoError(t, err)
	t.Cleanup(func() { processtest.RequireNoError(t, ports.Close()) })
	d := startDeployment(t, "", 0)
	topology := processtest.ReadFile(t, d.topologyPath)
	for index, n := range d.nodes {
		topology = strings.Replace(topology, n.peerAddress+`"`, ports.Config.Sites[index].Nodes[0].PeerAddress+`"`, 1)
	}
	writeFile(t, d.topologyPath, topology)
	// The repeat must not forget the addresses in use.
	for range 2 {
		runCommand(t, 0, "init", d.topologyPath, "--deployment-dir", d.directory)
	}
	for index, n := range d.nodes {
		writeFile(t, filepath.Join(n.directory, "cluster.toml"),
			processtest.ReadFile(t, filepath.Join(d.directory, "nodes", fmt.Sprint("node-", index), "cluster.toml")))
		d.restartNode(index, "1")
		d.waitForStatus(index, "/readyz?strict", http.StatusOK)
	}
	d.commitBooking(0, 1)
}

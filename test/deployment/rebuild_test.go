package deployment_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
)

// wipeNodes kills the nodes and deletes their data directories.
func (d *deployment) wipeNodes(indexes ...int) {
	for _, index := range indexes {
		d.crashNode(index)
		node, err := config.LoadNode(d.nodes[index].getConfigPath())
		checkNoError(d.t, err)
		checkNoError(d.t, os.RemoveAll(node.DataDirectory))
	}
}

func TestInstanceCreatedBesideAddedNode(t *testing.T) {
	d := startDeployment(t, "", 0)
	added := d.addNode("add-site", "--site", "bremen", "--replica-sites", "hamburg,antwerp")
	d.waitUntilHealthy(0, 4)
	d.wipeNodes(0, 1, 2)
	for index := range sites {
		d.startNode(index, "1")
	}
	d.waitForStatusText("node-0 does not know the running node with ID 4")
	d.runAsOperator(3, "backup", filepath.Join(t.TempDir(), "cluster.backup"), "--timeout", "2s")
	d.runAsOperator(1, "status", "--check")

	d.crashNode(added)
	d.waitUntilHealthy(0, 3)
}

func TestRebuiltClusterNeedsNoRemovedNode(t *testing.T) {
	d := startDeployment(t, "", 1)
	checkContains(t, d.runTopology(0, 0, "remove-node", "node-3"), "repeat the command with --deployment-dir")
	d.runTopology(0, 0, "remove-node", "node-3", "--deployment-dir", d.directory)
	d.wipeNodes(0, 1, 2, 3)
	for index := range sites {
		writeFile(t, filepath.Join(d.nodes[index].directory, "cluster.toml"), readFile(t, filepath.Join(d.directory, "cluster.toml")))
		d.startNode(index, "1")
	}
	d.waitUntilHealthy(0, 3)
}

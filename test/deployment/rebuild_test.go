package deployment_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func (d *deployment) getDataDirectory(index int) string {
	node, err := config.LoadNode(d.nodes[index].getConfigPath())
	processtest.RequireNoError(d.t, err)
	return node.DataDirectory
}

// wipeNodes kills the nodes and deletes their data directories.
func (d *deployment) wipeNodes(indexes ...int) {
	for _, index := range indexes {
		d.crashNode(index)
		processtest.RequireNoError(d.t, os.RemoveAll(d.getDataDirectory(index)))
	}
}

func TestInstanceCreatedBesideAddedNode(t *testing.T) {
	t.Parallel()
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
	processtest.CheckContains(t, d.runAsOperator(3, "bootstrap", "--timeout", "3s"), "current cluster.toml")

	d.crashNode(added)
	processtest.CheckContains(t, d.runAsOperator(0, "bootstrap"), "Created the cluster")
	d.waitUntilHealthy(0, 3)

	d.startNode(added, "1")
	d.waitForStatusText("no group serves, because the running node with ID 4 has data of another instance")
	d.crashNode(added)
	d.waitUntilHealthy(0, 3)
}

func TestInstanceCreatedFromOutdatedFile(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	added := d.addNode("add-site", "--site", "bremen", "--replica-sites", "hamburg,antwerp")
	d.waitUntilHealthy(0, 4)
	d.crashNode(added)
	d.wipeNodes(0, 1, 2)
	for index := range sites {
		d.startNode(index, "1")
	}
	d.waitForStatusText("run `application bootstrap`")
	d.runAsOperator(3, "backup", filepath.Join(t.TempDir(), "cluster.backup"), "--timeout", "2s")
	for index := range sites {
		d.crashNode(index)
		if identity := processtest.ReadFile(t, filepath.Join(d.getDataDirectory(index), "identity.json")); strings.Contains(identity, "nonce") {
			t.Fatalf("node-%d has the identity %s, expected no instance", index, identity)
		}
	}
}

func TestLeaderServesBesideUnknownNode(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	var copies []string
	for index := range sites {
		d.crashNode(index)
		copies = append(copies, t.TempDir())
		processtest.RequireNoError(t, os.CopyFS(copies[index], os.DirFS(d.getDataDirectory(index))))
		d.startNode(index, "1")
	}
	d.addNode("add-site", "--site", "bremen", "--replica-sites", "hamburg,antwerp")
	d.waitUntilHealthy(0, 4)
	d.wipeNodes(0, 1, 2)
	for index := range sites {
		processtest.RequireNoError(t, os.CopyFS(d.getDataDirectory(index), os.DirFS(copies[index])))
		d.startNode(index, "1")
	}
	// The first shard has lost the addition. Until its leader has logged that, the request times out instead.
	d.waitForStatusText("hamburg/shard-1 refuses service")
	processtest.CheckContains(t, d.runAsOperator(1, "backup", filepath.Join(t.TempDir(), "cluster.backup")), "has lost commits")
}

// A repeated command adds an unrecorded removal to the deployment's cluster file.
func TestRebuiltClusterNeedsNoRemovedNode(t *testing.T) {
	t.Parallel()
	recordCommand := []string{"topology", "remove-node", "node-3"}
	d := startDeployment(t, "", 1)
	processtest.CheckContains(t, d.runAsOperator(0, "bootstrap"), "Nothing was changed")
	processtest.CheckContains(t, d.runTopology(0, 0, "remove-node", "node-3"), "repeat the command with --deployment-dir")
	processtest.CheckContains(t, d.runAsOperator(0, recordCommand...), "repeat the command with --deployment-dir")
	d.runAsOperator(0, append(recordCommand, "--deployment-dir", d.directory)...)
	d.wipeNodes(0, 1, 2, 3)
	for index := range sites {
		writeFile(t, filepath.Join(d.nodes[index].directory, "cluster.toml"), processtest.ReadFile(t, filepath.Join(d.directory, "cluster.toml")))
		d.startNode(index, "1")
	}
	processtest.CheckContains(t, d.runAsOperator(0, "bootstrap"), "Created the cluster")
	d.waitUntilHealthy(0, 3)
}

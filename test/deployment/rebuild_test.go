package deployment_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func (d *deployment) getDataDirectory(index int) string {
	node, err := config.LoadNode(d.nodes[index].getConfigPath())
	checkNoError(d.t, err)
	return node.DataDirectory
}

// wipeNodes kills the nodes and deletes their data directories.
func (d *deployment) wipeNodes(indexes ...int) {
	for _, index := range indexes {
		d.crashNode(index)
		checkNoError(d.t, os.RemoveAll(d.getDataDirectory(index)))
	}
}

func (d *deployment) listKnownNodesFiles(index int) (paths []string) {
	for _, directory := range []string{d.nodes[index].directory, filepath.Dir(d.getDataDirectory(index))} {
		matches, err := filepath.Glob(filepath.Join(directory, fmt.Sprintf("node-%d.known-nodes.json", index)))
		checkNoError(d.t, err)
		paths = append(paths, matches...)
	}
	return paths
}

func (d *deployment) removeKnownNodes(index int) {
	for _, path := range d.listKnownNodesFiles(index) {
		checkNoError(d.t, os.RemoveAll(path))
	}
}

// replaceFirstMachines leaves the first three nodes only the files that init wrote.
func (d *deployment) replaceFirstMachines() {
	d.wipeNodes(0, 1, 2)
	for index := range sites {
		d.removeKnownNodes(index)
	}
}

func TestInstanceCreatedBesideAddedNode(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	added := d.addNode("add-site", "--site", "bremen", "--replica-sites", "hamburg,antwerp")
	d.waitUntilHealthy(0, 4)
	d.replaceFirstMachines()
	for index := range sites {
		d.startNode(index, "1")
	}
	d.waitForStatusText("node-0 does not know the running node with ID 4")
	d.runAsOperator(3, "backup", filepath.Join(t.TempDir(), "cluster.backup"), "--timeout", "2s")
	d.runAsOperator(1, "status", "--check")

	d.crashNode(added)
	d.waitUntilHealthy(0, 3)
}

func TestInstanceCreatedFromOutdatedFile(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	added := d.addNode("add-site", "--site", "bremen", "--replica-sites", "hamburg,antwerp")
	d.waitUntilHealthy(0, 4)
	d.crashNode(added)
	for index := range sites {
		storagetest.WaitUntil(t, func() bool { return len(d.listKnownNodesFiles(index)) > 0 })
	}
	d.wipeNodes(0, 1, 2)
	// The first node, which would create the instance, is also a new machine.
	d.removeKnownNodes(0)
	for index := range sites {
		d.startNode(index, "1")
	}
	d.waitForStatusText("node-1 has lost its record of added nodes")
	d.runAsOperator(3, "backup", filepath.Join(t.TempDir(), "cluster.backup"), "--timeout", "2s")
	for index := range sites {
		d.crashNode(index)
		if identity := readFile(t, filepath.Join(d.getDataDirectory(index), "identity.json")); strings.Contains(identity, "nonce") {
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
		checkNoError(t, os.CopyFS(copies[index], os.DirFS(d.getDataDirectory(index))))
		d.startNode(index, "1")
	}
	d.addNode("add-site", "--site", "bremen", "--replica-sites", "hamburg,antwerp")
	d.waitUntilHealthy(0, 4)
	d.replaceFirstMachines()
	for index := range sites {
		checkNoError(t, os.CopyFS(d.getDataDirectory(index), os.DirFS(copies[index])))
		d.startNode(index, "1")
	}
	d.waitForStatusText("node-0 does not know the running node with ID 4")
	d.runAsOperator(3, "backup", filepath.Join(t.TempDir(), "cluster.backup"), "--timeout", "5s")
}

// A repeated command adds an unrecorded removal to the deployment's cluster file.
func TestRebuiltClusterNeedsNoRemovedNode(t *testing.T) {
	t.Parallel()
	recordCommand := []string{"topology", "remove-node", "node-3"}
	d := startDeployment(t, "", 1)
	checkContains(t, d.runTopology(0, 0, "remove-node", "node-3"), "repeat the command with --deployment-dir")
	checkContains(t, d.runAsOperator(0, recordCommand...), "repeat the command with --deployment-dir")
	d.runAsOperator(0, append(recordCommand, "--deployment-dir", d.directory)...)
	d.wipeNodes(0, 1, 2, 3)
	for index := range sites {
		writeFile(t, filepath.Join(d.nodes[index].directory, "cluster.toml"), readFile(t, filepath.Join(d.directory, "cluster.toml")))
		d.startNode(index, "1")
	}
	d.waitUntilHealthy(0, 3)
}

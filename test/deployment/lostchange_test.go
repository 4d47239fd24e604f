package deployment_test

import (
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// writeLostChange leaves the deployment's cluster file as an add-node on the lost side of a forced recovery does.
func (d *deployment) writeLostChange() (path string) {
	d.t.Helper()
	path = filepath.Join(d.directory, "cluster.toml")
	cluster, err := config.LoadCluster(path)
	processtest.RequireNoError(d.t, err)
	n := d.newAddedNode(9)
	cluster.Changes = []topology.Change{
		{Kind: topology.ChangeAddNode, Node: "lost", Site: sites[0], PeerAddress: n.peerAddress, ClientAddress: n.address}}
	processtest.RequireNoError(d.t, config.WriteFile(path, cluster))
	return path
}

func TestLostTopologyChangeKeepsItsVersion(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	path, added := d.writeLostChange(), d.newAddedNode(3)
	processtest.CheckContains(t, d.runAddCommand(2, 3, added, "add-node", "--site", sites[0]), "restart one node with this file")
	processtest.CheckContains(t, d.runTopology(1, 2, "remove-node", "node-2", "--deployment-dir", d.directory), "restart one node")
	processtest.CheckContains(t, d.runTopology(1, 0, "show"), "Topology version 0")

	d.stopNode(1)
	writeFile(t, filepath.Join(d.nodes[1].directory, "cluster.toml"), processtest.ReadFile(t, path))
	d.startNode(1, "1")
	d.waitForLog(0, "topology changed", 1)
	d.runAddCommand(0, 3, added, "add-node", "--site", sites[0])
	processtest.CheckContains(t, d.runTopology(1, 0, "show"), "Topology version 2")
}

func TestConflictingDeploymentCommitsNoChange(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	d.addNode("add-node", "--site", sites[0])
	d.writeLostChange()
	processtest.CheckContains(t, d.runAddCommand(2, 4, d.newAddedNode(4), "add-node", "--site", sites[0]), "the cluster has another")
	processtest.CheckContains(t, d.runTopology(1, 0, "show"), "Topology version 1")
}

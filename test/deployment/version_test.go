package deployment_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/knownbug"
)

func (d *deployment) restartNode(index int, release string) {
	d.t.Helper()
	d.stopNode(index)
	d.startNode(index, release)
	d.waitForStatus(index, "/readyz", http.StatusOK)
}

func TestClusterVersionRisesOnlyAfterEveryNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	oldVersion, newVersion := version.Supported.Max, version.Supported.Max+1
	d := startDeployment(t, stableLeaderTuning+"drain-timeout = '50s'", 0)
	l := startLoad(d)
	d.restartNode(2, "2")
	checkContains(t, d.runAsOperator(2, "finalize-upgrade"), "upgrade it first")
	// The refusal has left the downgrade possible.
	d.restartNode(2, "1")
	for index := range d.nodes {
		d.restartNode(index, "2")
	}
	status := d.runAsOperator(0, "status")
	checkContains(t, status, fmt.Sprintf("%d; finalize-upgrade can raise it", oldVersion))
	checkContains(t, status, fmt.Sprintf("to %d, on 3 of 3 nodes", newVersion))
	d.waitUntilSettled()
	checkContains(t, d.runAsOperator(0, "finalize-upgrade"), fmt.Sprint("version is ", newVersion))
	checkContains(t, d.runAsOperator(0, "status", "--json"), fmt.Sprint(`"clusterVersion":`, newVersion))
	l.stopWorkers()

	d.stopNode(2)
	checkContains(t, runCommand(t, 1, "node", "--config", d.nodes[2].getConfigPath()), fmt.Sprint("needs cluster version ", newVersion))
	checkNoError(t, os.RemoveAll(filepath.Join(d.nodes[2].directory, "data")))
	d.startNode(2, "1")
	d.waitForLog(2, fmt.Sprint("uses wire version ", newVersion), 1)
	d.restartNode(2, "2")
	d.waitForLog(2, "cluster version rose", 2)
	l.checkState(d.dialNode(2, "application"))
}

func TestReplacedDiskKeepsClusterVersion(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	for index := range d.nodes {
		d.restartNode(index, "2")
	}
	client := admin.NewClientWith(d.newPeerClient(0), d.getURL(2))
	checkVersion := func() error { return checkClusterVersion(t, client, uint32(version.Supported.Max+1)) }
	waitUntil(t, func() error {
		d.runAsOperator(0, "finalize-upgrade")
		return errors.Join(checkVersion(), checkClusterVersion(t, admin.NewClientWith(d.newPeerClient(2), d.getURL(0)), uint32(version.Supported.Max+1)))
	})
	replaceDisk := func() {
		d.stopNode(2)
		checkNoError(t, os.RemoveAll(filepath.Join(d.nodes[2].directory, "data")))
		d.startNode(2, "2")
	}

	replaceDisk()
	d.waitForStatus(2, "/readyz", http.StatusOK)
	if err := checkVersion(); err != nil {
		t.Errorf("the node is ready, but %v", err)
	}

	// Without a quorum, the node cannot read the committed version.
	d.stopNode(1)
	replaceDisk()
	waitUntil(t, checkVersion)
}

func TestClusterOfTwoReleasesStartsWithCommonVersion(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "", 0)
	for index, release := range []string{"1", "1", "0"} {
		d.startNode(index, release)
	}
	checkNoError(t, d.checkInitialVersion(version.V5))
	d.waitUntilSettled()
}

// Node 4 is no relay, and shares no group with node 0, which creates the instance.
func TestCreatorMissesReleaseBehindRelay(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "", 3)
	for index, n := range d.nodes {
		path := filepath.Join(n.directory, "cluster.toml")
		parts := strings.Split(readFile(t, path), "[[sites]]\n")
		for site := range sites {
			parts[site+1] = fmt.Sprintf("relays = ['node-%d']\n", site) + parts[site+1]
		}
		writeFile(t, path, strings.Join(parts, "[[sites]]\n"))
		if index != 0 && index != 4 {
			d.startNode(index, "1")
		}
	}
	d.startNode(4, "0")
	d.startNode(0, "1")
	knownbug.ExpectFailure(t, "creator-misses-release-behind-relay", d.checkInitialVersion(version.V5))
}

func (d *deployment) checkInitialVersion(expected version.Number) error {
	d.waitForLog(0, "joined the cluster", 1)
	return checkClusterVersion(d.t, admin.NewClientWith(d.newPeerClient(1), d.getURL(0)), uint32(expected))
}

func checkClusterVersion(t *testing.T, client *admin.Client, expected uint32) error {
	status, err := client.GetNodeStatus(t.Context())
	if err == nil && status.ClusterVersion != expected {
		return fmt.Errorf("the cluster version is %d, expected %d", status.ClusterVersion, expected)
	}
	return err
}

func TestFailedFinalizationKeepsTheRollbackOrFinishes(t *testing.T) {
	t.Parallel()
	newVersion := uint32(version.Supported.Max + 1)
	d := startDeployment(t, "enable-fault-injection = true", 0)
	for index := range d.nodes {
		d.restartNode(index, "2")
	}
	d.runAsOperator(0, "fault", "cut")
	d.waitForStatus(0, "/readyz?strict", http.StatusServiceUnavailable)
	d.runAsOperator(2, "finalize-upgrade")
	d.runAsOperator(0, "fault", "heal")
	d.restartNode(2, "1")
	d.stopNode(2)

	// This is the state after a command that reached only one node.
	client := admin.NewClientWith(d.newPeerClient(1), d.getURL(0))
	checkNoError(t, client.StoreVersion(t.Context(), &adminv1.StoreVersionRequest{Target: &adminv1.Target{ClusterId: "test", Node: "node-0"}, Required: newVersion}))
	checkContains(t, d.runAsOperator(0, "status"), fmt.Sprint("rising to ", newVersion))
	d.startNode(2, "2")
	waitUntil(t, func() error { return checkClusterVersion(t, client, newVersion) })
}

// newPeerClient returns a client with the certificate of the node with the given index.
func (d *deployment) newPeerClient(index int) *http.Client {
	keyPair, err := tls.LoadX509KeyPair(filepath.Join(d.nodes[index].directory, "certificate.pem"), filepath.Join(d.nodes[index].directory, "key.pem"))
	checkNoError(d.t, err)
	peerTLS := &tls.Config{ServerName: "node.fencetx.internal", InsecureSkipVerify: true, Certificates: []tls.Certificate{keyPair}}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: peerTLS}}
	d.t.Cleanup(client.CloseIdleConnections)
	return client
}

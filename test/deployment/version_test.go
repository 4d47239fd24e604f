package deployment_test

import (
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func (d *deployment) restartNode(index int, release string) {
	d.t.Helper()
	d.stopNode(index)
	d.startNode(index, release)
	d.waitForStatus(index, "/readyz", http.StatusOK)
}

func TestNodeChecksAndRaisesStoredClusterVersion(t *testing.T) {
	t.Parallel()
	formatFile := func(number version.Number) string {
		checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d", number, number))
		return fmt.Sprintf(`{"active":%d,"required":%d,"checksum":%d}`, number, number, checksum)
	}
	d := startDeployment(t, "", 0)
	processtest.CheckContains(t, d.runAsOperator(0, "status", "--json"), fmt.Sprint(`"clusterVersion":`, version.Current))
	d.stopNode(2)
	path := filepath.Join(d.getDataDirectory(2), "version.json")
	writeFile(t, path, formatFile(version.Current+1))
	output := runCommand(t, 1, "node", "--config", d.nodes[2].getConfigPath())
	processtest.CheckContains(t, output, fmt.Sprint("needs cluster version ", version.Current+1))

	writeFile(t, path, formatFile(4))
	d.startNode(2, "1")
	d.waitForStatus(2, "/readyz", http.StatusOK)
	processtest.CheckContains(t, processtest.ReadFile(t, path), formatFile(version.Current))
}

// newPeerClient returns a client with the certificate of the node with the given index.
func (d *deployment) newPeerClient(index int) *http.Client {
	keyPair, err := tls.LoadX509KeyPair(filepath.Join(d.nodes[index].directory, "certificate.pem"), filepath.Join(d.nodes[index].directory, "key.pem"))
	processtest.RequireNoError(d.t, err)
	peerTLS := &tls.Config{ServerName: "node.fencetx.internal", InsecureSkipVerify: true, Certificates: []tls.Certificate{keyPair}}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: peerTLS}}
	d.t.Cleanup(client.CloseIdleConnections)
	return client
}

func TestStatusShowsEachApplicationVersion(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "", 0)
	for index, release := range []string{"1", "2", "1"} {
		d.startNode(index, release)
	}
	d.waitForStatusText("release-1, on 2 of 3 nodes: node-0, node-2")
	d.waitForStatusText("release-2, on 1 of 3 nodes: node-1")
	processtest.CheckContains(t, checkResponse(t, http.StatusOK, d.newHTTPClient("operator"), d.getURL(0)+adminPath+"GetOverview", "{}"), "release-2")
	processtest.CheckContains(t, runCommand(t, 0, "version"), "application release-1")
}

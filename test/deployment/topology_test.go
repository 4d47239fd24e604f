package deployment_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// runTopology runs a subcommand of `topology` at the node with the given index.
func (d *deployment) runTopology(index, expectedCode int, arguments ...string) string {
	d.t.Helper()
	return runCommand(d.t, expectedCode,
		slices.Concat([]string{"topology", "--url", d.getURL(index), "--ca-file", d.getCAFile(), "--token-file", d.getTokenFile("operator")}, arguments)...)
}

// runAddCommand runs add-node or add-site for node-INDEX, with the addresses of n.
func (d *deployment) runAddCommand(expectedCode, index int, n *node, arguments ...string) string {
	d.t.Helper()
	return d.runTopology(1, expectedCode, append(arguments, fmt.Sprint("node-", index), "--deployment-dir", d.directory, "--topology-file", d.topologyPath,
		"--peer-address", n.peerAddress, "--client-address", n.address)...)
}

// newAddedNode reserves the addresses of node-INDEX.
func (d *deployment) newAddedNode(index int) *node {
	d.t.Helper()
	ports, err := devcluster.NewLayout(devcluster.Options{DataDirectory: d.t.TempDir(), SiteCount: len(sites)})
	processtest.RequireNoError(d.t, err)
	d.t.Cleanup(func() { processtest.RequireNoError(d.t, ports.Close()) })
	member := ports.Config.Sites[0].Nodes[0]
	// The directory must outlive the process, which the deployment's cleanup ends.
	return &node{address: member.ClientAddress, peerAddress: member.PeerAddress, directory: filepath.Join(d.directory, "..", fmt.Sprint("host-", index))}
}

// addNode runs add-node or add-site, starts the node and returns its index.
func (d *deployment) addNode(arguments ...string) int {
	d.t.Helper()
	index := len(d.nodes)
	n := d.newAddedNode(index)
	d.runAddCommand(0, index, n, arguments...)
	processtest.RequireNoError(d.t, os.CopyFS(n.directory, os.DirFS(filepath.Join(d.directory, "nodes", fmt.Sprint("node-", index)))))
	d.nodes = append(d.nodes, n)
	d.startNode(index, "1")
	return index
}

func (d *deployment) waitUntilHealthy(index, expectedNodeCount int) {
	d.t.Helper()
	client := admin.NewClientWith(d.newHTTPClient("operator"), d.getURL(index))
	processtest.WaitUntil(d.t, func() error {
		status, err := client.GetClusterStatus(d.t.Context())
		if err == nil && (!status.IsHealthy || len(status.Nodes) != expectedNodeCount) {
			return fmt.Errorf("%d nodes answer; unreachable: %v; recovering: %v", len(status.Nodes), status.UnreachableNodes, status.RecoveringReplicas)
		}
		return err
	})
}

func TestReplacementOfEveryNodeLosesNoBookingAndNoHold(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "round-trips = '10ms'\nemulate-round-trips = true\n"+getPlannedChangeTuning(), 0)
	l, client := startLoad(d), d.dialNode(0, "application")
	l.waitForVersions("v1/v1")
	for _, site := range sites {
		d.addNode("add-node", "--site", site)
	}
	processtest.CheckContains(t, d.runTopology(0, 0, "rebalance"), "Requested: move a replica")
	d.waitUntilSettled()
	processtest.CheckContains(t, d.runTopology(3, 0, "rebalance"), "Done after 0 changes")
	for index := range sites {
		d.runTopology(index, 0, "remove-node", fmt.Sprint("node-", index))
		d.waitForStatus(index, "/readyz", http.StatusServiceUnavailable)
		d.signalNode(index, syscall.SIGTERM)
		processtest.RequireNoError(t, d.waitForExit(index))
	}
	d.waitUntilHealthy(3, 3)
	l.stopWorkers()
	// The client connected before any of the remaining nodes existed.
	l.checkState(client)

	// The cluster file of node 3 has only the first change, and its disk has the others.
	for index := 3; index < 6; index++ {
		d.signalNode(index, syscall.SIGKILL)
		_ = d.waitForExit(index) // The process was killed.
	}
	for index := 3; index < 6; index++ {
		d.startNode(index, "1")
	}
	d.waitUntilHealthy(3, 3)
	l.checkState(d.dialNode(3, "application"))
	runCommand(t, 0, "init", d.topologyPath, "--deployment-dir", d.directory)
	processtest.CheckContains(t, processtest.ReadFile(t, filepath.Join(d.directory, "nodes", "node-3", "cluster.toml")), "node-5")
}

func TestFailedMachineIsReplaced(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	l := &load{t: t, visitCounts: map[string]int64{}, versionCounts: map[string]int{}}
	client := d.dialNode(1, "application")
	processtest.RequireNoError(t, l.runBooking(processtest.NewWaitContext(t), client, 1))
	for number := range sites {
		processtest.RequireNoError(t, l.runVisit(processtest.NewWaitContext(t), client, number))
	}
	// Node 0 leads the shard that stores the topology.
	d.signalNode(0, syscall.SIGKILL)
	_ = d.waitForExit(0) // The process was killed.
	processtest.CheckContains(t, d.runTopology(1, 2, "remove-node", "node-0"), "add its replacement first")
	processtest.CheckContains(t, d.runAddCommand(2, 3, d.nodes[2], "add-node", "--site", sites[0]), "are both")
	index := d.addNode("add-node", "--site", sites[0])
	peerClient := d.newPeerClient(0)
	checkResponse(t, http.StatusOK, peerClient, d.getURL(1)+"/metrics", "")
	d.runTopology(1, 0, "remove-node", "node-0")
	checkResponse(t, http.StatusUnauthorized, peerClient, d.getURL(1)+"/metrics", "")
	d.waitUntilHealthy(1, 3)
	checkRemovalIsPublished(d, 1, d.getURL(0))
	if output := d.runTopology(index, 0, "show"); strings.Contains(output, "node-0") {
		t.Errorf("node-0 still has a replica:\n%s", output)
	}

	// The machine returns with the first topology on its disk, learns of its removal and serves no group.
	d.startNode(0, "1")
	processtest.WaitUntil(t, func() error {
		if !strings.Contains(processtest.ReadFile(t, d.nodes[0].getLogPath()), "this node is removed") {
			return fmt.Errorf("node-0 has not logged its removal")
		}
		return nil
	})
	var violation error
	if status, _ := sendRequest(d.newHTTPClient("application"), d.getURL(0)+"/livez", ""); status != 0 {
		violation = fmt.Errorf("a client sent its token to the removed node at %s", d.getURL(0))
	}
	knownbug.ExpectFailure(t, "removed-server-certificate", violation)
	// The freight service must not retry at a removed node until its caller's timeout, which is a day.
	session, err := client.Begin(processtest.NewWaitContext(t))
	processtest.RequireNoError(t, err)
	for method, body := range map[string]string{"GetBooking": `{"bookingId": "booking-1"}`,
		"KeepAlive": fmt.Sprintf(`{"holdIds": [%q]}`, session.GetHandle()), "CommitHold": fmt.Sprintf(`{"holdId": %q}`, session.GetHandle())} {
		expectedStatus := http.StatusServiceUnavailable
		if method == "CommitHold" {
			// The status of outcome_unknown. From CommitHold, unavailable would mean that the open hold is released.
			expectedStatus = http.StatusInternalServerError
		}
		text := checkResponse(t, expectedStatus, d.newHTTPClient("application"), d.getURL(0)+"/fencetx.freight.v1.FreightService/"+method,
			body, "Connect-Timeout-Ms", "86400000")
		processtest.CheckContains(t, text, "node-0 is removed from the cluster")
	}
	// The replacement is one of every quorum.
	d.signalNode(2, syscall.SIGKILL)
	processtest.RequireNoError(t, l.runBooking(processtest.NewWaitContext(t), client, 2))
	l.checkState(client)
}

// checkRemovalIsPublished requires that the node index tells its clients of the one removed node.
func checkRemovalIsPublished(d *deployment, index int, removedURL string) {
	request, err := http.NewRequest(http.MethodPost, d.getURL(index)+transactionPath+"DescribeCluster", strings.NewReader("{}"))
	processtest.RequireNoError(d.t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Fencetx-Instance": {"0"}}
	response, err := d.newHTTPClient("application").Do(request)
	processtest.RequireNoError(d.t, err)
	var description struct{ RemovedURLs []string }
	processtest.RequireNoError(d.t, errors.Join(json.NewDecoder(response.Body).Decode(&description), response.Body.Close()))
	if header := response.Header.Get("Fencetx-Membership"); header == "" || !slices.Equal(description.RemovedURLs, []string{removedURL}) {
		d.t.Errorf("the removed URLs are %q with the header %q, expected %s", description.RemovedURLs, header, removedURL)
	}
}

func TestAddedSiteTakesBookingsFromAConnectedClientAndIsInItsSnapshots(t *testing.T) {
	t.Parallel()
	const site = "bremen"
	d := startDeployment(t, getPlannedChangeTuning(), 0)
	l, client, operator, ctx := startLoad(d), d.dialNode(0, "application"), d.dialNode(0, "operator"), processtest.NewWaitContext(t)
	index := d.addNode("add-site", "--site", site, "--shards", "2", "--replica-sites", "hamburg,antwerp")
	d.waitUntilSettled()
	processtest.WaitUntil(t, func() error {
		if !slices.Contains(client.GetSites(), site) || !slices.Contains(operator.GetSites(), site) {
			return fmt.Errorf("the clients know the sites %v and %v", client.GetSites(), operator.GetSites())
		}
		return nil
	})
	_, err := freight.NewClient(client).AdjustInventory(ctx, "new-site",
		[]freight.Item{{Kind: freight.KindVoyage, Site: site, ID: "added-voyage", Quantity: 5}})
	processtest.RequireNoError(t, err)
	booking := newBooking(int(l.lastNumber.Add(1)))
	booking.Slots = append(booking.Slots, freight.SlotRequest{Site: site, Voyage: "added-voyage", Count: 2})
	result, err := freight.NewClient(client).Book(ctx, booking)
	processtest.RequireNoError(t, l.recordBooking(booking.ID, result, err))
	l.stopWorkers()

	newClient := d.dialNode(index, "application")
	l.checkState(newClient)
	quote, err := freight.NewClient(newClient).Quote(ctx, freight.Query{Voyages: []freight.Record{{Site: site, ID: "added-voyage"}}})
	if err != nil || quote.Voyages[0] != 3 {
		t.Errorf("quote = %+v, %v; expected 3 slots", quote, err)
	}
	snapshot, err := operator.OpenSnapshot(ctx)
	processtest.RequireNoError(t, err)
	defer snapshot.Close()
	recordCount := 0
	for _, err := range snapshot.Scan(ctx, fencetx.Key{Site: site}) {
		processtest.RequireNoError(t, err)
		recordCount++
	}
	if recordCount == 0 {
		t.Errorf("the snapshot has no record of site %s", site)
	}
}

func TestNodeThatNeverStartedItsSiteIsRemovable(t *testing.T) {
	t.Parallel()
	for _, removal := range [][]string{{"remove-node", "node-9"}, {"remove-site", "bremen"}} {
		t.Run(removal[0], func(t *testing.T) {
			t.Parallel()
			ports, err := devcluster.NewLayout(devcluster.Options{DataDirectory: t.TempDir(), SiteCount: len(sites)})
			processtest.RequireNoError(t, err)
			t.Cleanup(func() { processtest.RequireNoError(t, ports.Close()) })
			d, member := startDeployment(t, "", 0), ports.Config.Sites[0].Nodes[0]
			d.runAddCommand(0, 9, &node{address: member.ClientAddress, peerAddress: member.PeerAddress}, "add-site",
				"--site", "bremen", "--replica-sites", "hamburg,antwerp")
			if removal[0] == "remove-node" {
				d.addNode("add-node", "--site", "bremen")
			}
			d.runTopology(0, 0, removal...)
			d.waitUntilHealthy(0, len(d.nodes))
			d.runAsOperator(0, "backup", filepath.Join(t.TempDir(), "cluster.backup"))
		})
	}
}

func TestAddNodeIsRepeatedAfterFailedWrite(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	n, path := d.newAddedNode(3), filepath.Join(d.directory, "nodes", "node-3")
	processtest.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	processtest.CheckContains(t, d.runAddCommand(1, 3, n, "add-node", "--site", sites[0]), "node-3 is added, so repeat the command")
	processtest.RequireNoError(t, os.Remove(path))
	d.runAddCommand(0, 3, n, "add-node", "--site", sites[0])
	processtest.CheckContains(t, processtest.ReadFile(t, filepath.Join(path, "cluster.toml")), "node-3")
}

// After the restart every group waits for the evidence of the added node, which cannot start without its files.
func TestRepeatedAdditionNeedsNoTransaction(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	arguments := []string{"add-node", "--site", "hamburg"}
	added := d.addNode(arguments...)
	d.waitUntilHealthy(0, 4)
	for index := range d.nodes {
		d.crashNode(index)
	}
	directory := filepath.Join(d.directory, "nodes", fmt.Sprint("node-", added))
	processtest.RequireNoError(t, os.RemoveAll(directory))
	for index := range sites {
		d.startNode(index, "1")
	}
	d.waitForStatusText(fmt.Sprint("waiting for node-", added))
	d.runAddCommand(0, added, d.nodes[added], arguments...)
	processtest.ReadFile(t, filepath.Join(directory, "node.toml"))
}

// The transaction that commits a change takes several round trips from a node that is not the home of the first shard.
func TestSiteIsAddedOverLongRoundTrips(t *testing.T) {
	if testing.Short() {
		t.Skip("each request takes several round trips of 400 ms")
	}
	t.Parallel()
	d := startDeployment(t, "round-trips = '400ms'\nemulate-round-trips = true\n"+stableLeaderTuning, 0)
	index := len(d.nodes)
	d.runAddCommand(0, index, d.newAddedNode(index), "add-site", "--site", "bremen", "--replica-sites", "hamburg,antwerp")
	processtest.WaitUntil(t, func() error {
		if clientSites := d.dialNode(0, "application").GetSites(); !slices.Contains(clientSites, "bremen") {
			return fmt.Errorf("a new client knows the sites %v, expected bremen among them", clientSites)
		}
		return nil
	})
}

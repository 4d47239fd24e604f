// Package deployment_test checks what an operator deploys: the files that `init` writes, and node
// processes that run from copies of them, with TLS and tokens.
package deployment_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/test/processtest"
)

const (
	initialQuantity = 1_000_000
	bookingPrice    = 7

	freightPath     = "/fencetx.freight.v1.FreightService/"
	transactionPath = "/fencetx.v1.TransactionService/"
)

var sites = []string{"rotterdam", "hamburg", "antwerp"}

// newCommand returns a command of the application's binary that ignores the developer's FENCETX_ variables.
func newCommand(ctx context.Context, release string, arguments ...string) *exec.Cmd {
	command := processtest.NewCommand(ctx, os.Args[0], arguments...)
	command.Env = append(command.Env, releaseVariable+"="+release, "GOMAXPROCS=2")
	return command
}

// runCommand checks the exit code of a command and returns its output. Arguments that start with
// "FENCETX_" are environment variables.
func runCommand(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	command := newCommand(processtest.NewWaitContext(t), "1")
	for _, argument := range arguments {
		if strings.HasPrefix(argument, "FENCETX_") {
			command.Env = append(command.Env, argument)
		} else {
			command.Args = append(command.Args, argument)
		}
	}
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("%q: %v; expected exit code %d\n%s", command.Args[1:], err, expectedCode, output)
	}
	return string(output)
}

type node struct {
	// directory is the node's copy of what `init` wrote, as on its own host.
	address, peerAddress, directory string
	process                         *exec.Cmd
}

type deployment struct {
	t            *testing.T
	directory    string
	topologyPath string
	nodes        []*node
	// nodeEnvironment has further variables for startNode.
	nodeEnvironment []string
}

// newDeployment runs `init` for one node at each site and extraNodeCount more at the first, and starts no node.
func newDeployment(t *testing.T, settings string, extraNodeCount int) *deployment {
	t.Helper()
	ports, err := devcluster.NewLayout(devcluster.Options{DataDirectory: t.TempDir(), SiteCount: len(sites) + extraNodeCount})
	processtest.RequireNoError(t, err)
	t.Cleanup(func() { processtest.RequireNoError(t, ports.Close()) })
	d := &deployment{t: t, directory: filepath.Join(t.TempDir(), "deployment")}
	members := make([]string, len(sites))
	for index, site := range ports.Config.Sites {
		member := site.Nodes[0]
		d.nodes = append(d.nodes, &node{address: member.ClientAddress, peerAddress: member.PeerAddress, directory: t.TempDir()})
		members[index%len(sites)] += fmt.Sprintf("{name = 'node-%d', client-address = %q, peer-address = %q},", index, member.ClientAddress, member.PeerAddress)
	}
	if !strings.HasPrefix(settings, "deadline") {
		// The long deadline keeps a hold from expiring because the test's own process was slow.
		settings = "deadline = '10s'\n" + settings
	}
	if !strings.Contains(settings, "[tuning]") {
		settings += "\n[tuning]"
	}
	// On a busy machine, a node may count as slow, and so stay unsettled, for longer than processtest.WaitTimeout.
	if !strings.Contains(settings, "fixed-placement") {
		settings = strings.Replace(settings, "[tuning]", "[tuning]\nfixed-placement = true", 1)
	}
	topology := "cluster-id = 'test'\nlog-level = 'debug'\n" + settings + "\n"
	for index, site := range sites {
		topology += fmt.Sprintf("[[sites]]\nname = %q\ncoordinators = 1\nnodes = [%s]\n", site, members[index])
	}
	d.topologyPath = filepath.Join(t.TempDir(), "topology.toml")
	writeFile(t, d.topologyPath, topology)
	runCommand(t, 0, "init", d.topologyPath, "--deployment-dir", d.directory)
	for index, n := range d.nodes {
		processtest.RequireNoError(t, os.CopyFS(n.directory, os.DirFS(filepath.Join(d.directory, "nodes", fmt.Sprint("node-", index)))))
	}
	t.Cleanup(d.stopNodes)
	return d
}

// startDeployment starts every node with release 1, and gives each site the voyage V1, the berth B1 and the account C1.
func startDeployment(t *testing.T, settings string, extraNodeCount int) *deployment {
	t.Helper()
	d := newDeployment(t, settings, extraNodeCount)
	d.createCluster()
	d.waitUntilSettled()
	var items []freight.Item
	for _, site := range sites {
		items = append(items, freight.Item{Kind: freight.KindVoyage, Site: site, ID: "V1", Quantity: initialQuantity},
			freight.Item{Kind: freight.KindAccount, Site: site, ID: "C1", Quantity: initialQuantity},
			freight.Item{Kind: freight.KindBerth, Site: site, ID: "B1"})
	}
	client := d.dialNode(0, "application")
	_, err := freight.NewClient(client).AdjustInventory(processtest.NewWaitContext(t), "stock", items)
	processtest.RequireNoError(t, errors.Join(err, client.Close()))
	return d
}

// createCluster starts every node with release 1, and runs `bootstrap`.
func (d *deployment) createCluster() {
	d.t.Helper()
	for index := range d.nodes {
		d.startNode(index, "1")
	}
	d.runAsOperator(0, "bootstrap")
}

func (n *node) getConfigPath() string { return filepath.Join(n.directory, "node.toml") }

func (n *node) getLogPath() string { return filepath.Join(n.directory, "node.log") }

func (d *deployment) getURL(index int) string { return "https://" + d.nodes[index].address }

func (d *deployment) getCAFile() string { return filepath.Join(d.directory, "ca.pem") }

func (d *deployment) getTokenFile(name string) string {
	return filepath.Join(d.directory, "tokens", name+".token")
}

func (d *deployment) getToken(name string) string {
	return strings.TrimSpace(processtest.ReadFile(d.t, d.getTokenFile(name)))
}

// startNode returns once the node's client port answers.
func (d *deployment) startNode(index int, release string, options ...func(*exec.Cmd)) {
	d.t.Helper()
	n := d.nodes[index]
	logFile, err := os.OpenFile(n.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	processtest.RequireNoError(d.t, err)
	n.process = newCommand(d.t.Context(), release, "node", "--config", n.getConfigPath())
	n.process.Stderr, n.process.Env = logFile, append(n.process.Env, d.nodeEnvironment...)
	for _, option := range options {
		option(n.process)
	}
	processtest.RequireNoError(d.t, errors.Join(n.process.Start(), logFile.Close()))
	d.waitForStatus(index, "/livez", http.StatusOK)
}

func (d *deployment) signalNode(index int, signal syscall.Signal) {
	d.t.Helper()
	processtest.RequireNoError(d.t, d.nodes[index].process.Process.Signal(signal))
}

// waitForExit returns nil for the exit code 0.
func (d *deployment) waitForExit(index int) error {
	process := d.nodes[index].process
	d.nodes[index].process = nil
	defer time.AfterFunc(processtest.WaitTimeout, func() { _ = process.Process.Kill() }).Stop()
	return process.Wait()
}

// stopNodes reaps the processes, which the end of the test's context has killed, and checks their logs.
func (d *deployment) stopNodes() {
	for index, n := range d.nodes {
		if n.process != nil {
			_ = d.waitForExit(index) // The process was killed.
		}
		content, _ := os.ReadFile(n.getLogPath()) // A node that never started has no log.
		log := string(content)
		for _, forbidden := range []string{"fencetx_", "PRIVATE KEY", "DATA RACE", "panic"} {
			if strings.Contains(log, forbidden) {
				d.t.Errorf("the log of node %d contains %q", index, forbidden)
			}
		}
		if d.t.Failed() {
			d.t.Logf("log of node %d:\n%s", index, log[max(len(log)-3000, 0):])
		}
	}
}

func (d *deployment) waitForStatus(index int, path string, expectedStatus int) {
	d.t.Helper()
	client := d.newHTTPClient("")
	defer client.CloseIdleConnections()
	processtest.WaitUntil(d.t, func() error {
		if status, text := sendRequest(client, d.getURL(index)+path, ""); status != expectedStatus {
			return fmt.Errorf("%s of node %d: status %d, %s; expected %d", path, index, status, text, expectedStatus)
		}
		return nil
	})
}

// waitUntilSettled waits until every group is led at its home.
func (d *deployment) waitUntilSettled() {
	d.t.Helper()
	client := d.newHTTPClient("operator")
	defer client.CloseIdleConnections()
	for index := range d.nodes {
		processtest.WaitUntil(d.t, func() error {
			status, err := admin.NewClientWith(client, d.getURL(index)).GetNodeStatus(d.t.Context())
			if err == nil && (!status.IsReady || !status.IsSettled) {
				return fmt.Errorf("node %d is not settled: %v", index, status.Replicas)
			}
			return err
		})
	}
}

// runAsOperator is runCommand against node 0 with the operator's token.
func (d *deployment) runAsOperator(expectedCode int, arguments ...string) string {
	d.t.Helper()
	return runCommand(d.t, expectedCode, append(arguments, "--url", d.getURL(0), "--ca-file", d.getCAFile(), "--token-file", d.getTokenFile("operator"))...)
}

// waitForLog waits until the node's log has at least minCount occurrences of text.
func (d *deployment) waitForLog(index int, text string, minCount int) {
	d.t.Helper()
	processtest.WaitUntil(d.t, func() error {
		if count := strings.Count(processtest.ReadFile(d.t, d.nodes[index].getLogPath()), text); count < minCount {
			return fmt.Errorf("the log of node %d has %q %d times; expected %d", index, text, count, minCount)
		}
		return nil
	})
}

func (d *deployment) stopNode(index int) {
	d.t.Helper()
	d.signalNode(index, syscall.SIGTERM)
	processtest.RequireNoError(d.t, d.waitForExit(index))
}

// changeClients runs a `token` subcommand and copies the clients file to every node.
func (d *deployment) changeClients(arguments ...string) {
	d.t.Helper()
	runCommand(d.t, 0, append([]string{"token", "--deployment-dir", d.directory}, arguments...)...)
	for _, n := range d.nodes {
		writeFile(d.t, filepath.Join(n.directory, "clients.toml"), processtest.ReadFile(d.t, filepath.Join(d.directory, "clients.toml")))
	}
}

// issueToken returns once every node accepts the token.
func (d *deployment) issueToken(name, rights string) {
	d.t.Helper()
	d.changeClients("issue", name, "--rights", rights)
	client := d.newHTTPClient(name)
	for index := range d.nodes {
		processtest.WaitUntil(d.t, func() error {
			if status, text := sendRequest(client, d.getURL(index)+transactionPath+"DescribeCluster", "{}"); status != http.StatusOK &&
				status != http.StatusForbidden {
				return errors.New(text)
			}
			return nil
		})
	}
}

// slowElectionTuning keeps the leaders of a test whose large requests stall a node under the race detector.
const slowElectionTuning = "election-timeout = '3s'\nlease = '6s'"

// stableLeaderTuning is for a test whose holds or single attempts an unplanned election would abort. It keeps the
// default lease, for which the successor of a planned transfer may wait.
const stableLeaderTuning = "[tuning]\nelection-timeout = '3s'\n"

// getPlannedChangeTuning is for a test that a planned change aborts nothing. Its strict form has the default timers.
func getPlannedChangeTuning() string { return testmode.SelectValue("[tuning]\n", stableLeaderTuning) }

package cluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// waitForStatusText blocks until `status`, asked through the node at index, prints expected.
func (c *testCluster) waitForStatusText(index int, expected string) {
	c.t.Helper()
	processtest.WaitUntil(c.t, func() error {
		output, err := newCommand(c.t, processtest.NewWaitContext(c.t), "status", "--url", c.Nodes[index].URL).CombinedOutput()
		if err != nil || !strings.Contains(string(output), expected) {
			return errors.Join(fmt.Errorf("expected %q in:\n%s", expected, output), err)
		}
		return nil
	})
}

func (c *testCluster) getStatusAsJSON(index int) *adminv1.ClusterStatus {
	c.t.Helper()
	stdout, _ := runCommand(c.t, 0, "status", "--json", "--url", c.Nodes[index].URL)
	status := &adminv1.ClusterStatus{}
	processtest.RequireNoError(c.t, protojson.Unmarshal([]byte(stdout), status))
	return status
}

func TestStatusAnswersWithAndWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3})
	url := c.Nodes[0].URL
	stdout, _ := runCommand(t, 0, "status", "--url", url)
	processtest.CheckContains(t, stdout, c.Config.ID, "3 of 3 reachable", "hybrid, deadline 3s, skew bound 2s", c.Nodes[2].URL)
	if status := c.getStatusAsJSON(0); len(status.Nodes) != 3 || int(status.Nodes[1].Process.Pid) != c.GetNodes()[1].PID || status.Counters.Commits == 0 {
		t.Errorf("unexpected status %v", status)
	}
	_, stderr := runCommand(t, cli.ExitFailure, "fault", "--url", url, "clock", "--step", "4s")
	processtest.CheckContains(t, stderr, "enable-fault-injection")
	stdout, _ = runCommand(t, 0, "node", "--validate", "--config", c.Nodes[0].ConfigPath)
	processtest.CheckContains(t, stdout, "is valid: node site-01-node-1")

	c.killNodes(1)
	processtest.RequireNoError(t, c.Signal(2, syscall.SIGSTOP))
	stdout, _ = runCommand(t, cli.ExitFailure, "status", "--check", "--url", url)
	processtest.CheckContains(t, stdout, "degraded", "1 of 3 reachable", "site-02, site-03", "Without a leader", "unreachable  unknown")
	stdout, stderr = runCommand(t, cli.ExitUnreachable, "status", "--json", "--url", c.Nodes[1].URL)
	processtest.CheckContains(t, stderr, `"code":"unavailable"`, c.Nodes[1].URL)
	if stdout != "" {
		t.Errorf("stdout after an error = %q; expected none", stdout)
	}
	runCommand(t, cli.ExitUnreachable, "status", "--timeout", "100ms", "--url", c.Nodes[2].URL)
}

func TestClockFaultsAppearInStatusAndLoseNoBooking(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 4, EnableFaults: true})
	bookings := c.startLoad()
	runCommand(t, 0, "fault", "--url", c.Nodes[1].URL, "clock", "--step", "-4s", "--monotonic-step", "4s")
	runCommand(t, 0, "fault", "--url", c.Nodes[1].URL, "delay", "5ms", "site-01")
	processtest.WaitUntil(t, func() error {
		if skew := c.getNodeStatus(1).ClockSkew.AsDuration(); skew > -3*time.Second {
			return fmt.Errorf("clock skew is %s; expected about -4s", skew)
		}
		return nil
	})
	bookings.waitForProgress()
	runCommand(t, 0, "fault", "--url", c.Nodes[2].URL, "clock", "--drift-ppm", "1000000")
	processtest.WaitUntil(t, func() error {
		if names := c.getStatusAsJSON(0).ClockDoubtNodes; !strings.Contains(strings.Join(names, " "), c.Nodes[2].Name) {
			return fmt.Errorf("nodes with clock doubt are %q; expected %s", names, c.Nodes[2].Name)
		}
		return nil
	})
	bookings.waitForProgress()
	bookings.checkBookings(2)
}

func TestStatusNamesCutLinkAndSlowNode(t *testing.T) {
	t.Parallel()
	c := startAdaptiveCluster(t, devcluster.Options{SiteCount: 3, EnableFaults: true})
	node := c.Nodes[1]
	waitForLine := func(expected string) {
		processtest.WaitUntil(t, func() error {
			if stdout, _ := runCommand(t, 0, "status", "--url", node.URL); !strings.Contains(stdout, node.Name+": "+expected) {
				return fmt.Errorf("the status lacks %q:\n%s", expected, stdout)
			}
			return nil
		})
	}
	runCommand(t, 0, "fault", "--url", node.URL, "cut", c.Nodes[2].Name)
	waitForLine("cut link to " + c.Nodes[2].Name)
	runCommand(t, 0, "fault", "--url", node.URL, "heal")
	runCommand(t, 0, "fault", "--url", node.URL, "stall-disk", "1h")
	waitForLine("slow: disk")
	runCommand(t, 0, "fault", "--url", node.URL, "heal")
}

// devProcess is a running `fencetx dev` that has written cluster.json.
type devProcess struct {
	command    *exec.Cmd
	nodes      []devcluster.Node
	outputPath string
}

func startDev(t *testing.T, directory string, arguments ...string) *devProcess {
	t.Helper()
	dev := &devProcess{outputPath: filepath.Join(t.TempDir(), "output")}
	output, err := os.Create(dev.outputPath)
	processtest.RequireNoError(t, err)
	dev.command = newCommand(t, t.Context(),
		append([]string{"dev", "--data-dir", directory, "--base-port", "0", "--tuning", "fixed-placement=true"}, arguments...)...)
	dev.command.Stdout, dev.command.Stderr = output, output
	dev.command.Cancel = func() error { return dev.command.Process.Signal(syscall.SIGTERM) }
	processtest.RequireNoError(t, errors.Join(dev.command.Start(), output.Close()))
	t.Cleanup(func() {
		_ = dev.command.Wait() // The end of t.Context has stopped it, unless the test did.
		printLogsAfterFailure(t, directory)
	})
	dev.waitForOutput(t, "Press Ctrl-C")
	var manifest devcluster.Manifest
	processtest.RequireNoError(t, json.Unmarshal([]byte(processtest.ReadFile(t, filepath.Join(directory, "cluster.json"))), &manifest))
	dev.nodes = manifest.Nodes
	return dev
}

func (d *devProcess) waitForOutput(t *testing.T, expected string) {
	t.Helper()
	processtest.WaitUntil(t, func() error {
		if output := processtest.ReadFile(t, d.outputPath); !strings.Contains(output, expected) {
			return fmt.Errorf("expected %q in:\n%s", expected, output)
		}
		return nil
	})
}

// stopWithSignal checks that signal ends `dev` with exit code 0, after all of its nodes.
func (d *devProcess) stopWithSignal(t *testing.T, signal os.Signal) {
	t.Helper()
	processtest.RequireNoError(t, d.command.Process.Signal(signal))
	processtest.RequireNoError(t, d.command.Wait())
	for _, node := range d.nodes {
		if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("process %d of node %s exists after dev has ended", node.PID, node.Name)
		}
	}
}

func checkPortClosed(url string) error {
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		return nil
	}
	return errors.Join(fmt.Errorf("%s accepts connections", url), connection.Close())
}

// callReadyNode sends the first request after the report of readiness. The strict mode allows one attempt.
func callReadyNode(t *testing.T, url, method string, request object) response {
	t.Helper()
	if !testmode.IsStrict() {
		return callUntilAnswered(t, url, method, request)
	}
	result, err := callMethod(url, method, request)
	processtest.RequireNoError(t, err)
	return result
}

func TestDevKeepsItsDataAndStopsEveryNode(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	dev := startDev(t, directory, "--sites", "3", "--rtt", "2ms", "--empty")
	processtest.CheckContains(t, processtest.ReadFile(t, filepath.Join(directory, "cluster.json")), `"nodes"`,
		`"name"`, `"site": "site-03"`, `"pid"`, `"url"`, `"data_dir"`, `"config"`)
	processtest.CheckContains(t, processtest.ReadFile(t, dev.outputPath), "3 sites, 3 nodes", dev.nodes[0].URL, "persists")
	loadInventory(t, dev.nodes[0].URL, []string{"site-01", "site-02"})
	item := booking{id: "bk-1", voyage: "ample", sites: []string{"site-01", "site-02"}}
	if result := callReadyNode(t, dev.nodes[2].URL, "Book", item.newRequest()); result.Status != statusCommitted {
		t.Fatalf("status = %q; expected %s", result.Status, statusCommitted)
	}
	_, stderr := runCommand(t, cli.ExitFailure, "dev", "--data-dir", directory, "--base-port", "0")
	processtest.CheckContains(t, stderr, "in use by another cluster")
	processtest.RequireNoError(t, syscall.Kill(dev.nodes[1].PID, syscall.SIGKILL))
	dev.waitForOutput(t, "node --config "+dev.nodes[1].ConfigPath)
	processtest.RequireNoError(t, syscall.Kill(dev.nodes[2].PID, syscall.SIGSTOP))
	dev.stopWithSignal(t, syscall.SIGTERM)

	_, stderr = runCommand(t, cli.ExitUsage, "dev", "--data-dir", directory, "--base-port", "0", "--sites", "4")
	processtest.CheckContains(t, stderr, "site count 3, which cannot change to 4")
	dev = startDev(t, directory, "--empty")
	if result := callReadyNode(t, dev.nodes[1].URL, "GetBooking", object{"bookingId": item.id}); result.Status != statusCommitted {
		t.Errorf("status after the restart = %q; expected %s", result.Status, statusCommitted)
	}
	dev.stopWithSignal(t, syscall.SIGINT)
}

func TestDemoAndFreightCommandsWorkOnTheSampleInventory(t *testing.T) {
	t.Parallel()
	dev := startDev(t, t.TempDir(), "--sites", "3", "--nodes-per-site", "2", "--orphan-elimination", "eager", "--demo")
	processtest.CheckContains(t, processtest.ReadFile(t, dev.outputPath), "3 sites, 6 nodes, eager", "booking demo-1: committed", "held by booking demo-1")
	for _, step := range []struct {
		arguments    string
		expectedCode int
		expected     string
	}{
		{"book --id bk-1 --slot site-01:V3:4 --payment site-02:C1:10", 0, "booking bk-1: committed"},
		{"quote --voyage site-01:V3", 0, "9996 free slots"},
		{"book --slot site-01:V3:9997 --payment site-02:C1:10", cli.ExitRejected, "V3"},
		{"book --slot site-99:V3:1 --payment site-02:C1:10", cli.ExitUsage, "site-99"},
		{"cancel bk-1 --json", 0, `"status":"BOOKING_STATUS_CANCELLED"`},
		{"cancel bk-2", cli.ExitFailure, "bk-2"},
		{"quote --voyage site-01:V3", 0, "10000 free slots"},
	} {
		stdout, stderr := runCommand(t, step.expectedCode, append(strings.Fields(step.arguments), "--url", dev.nodes[3].URL)...)
		processtest.CheckContains(t, stdout+stderr, step.expected)
	}
}

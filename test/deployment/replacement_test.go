package deployment_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/galloway-freight/fencetx/test/processtest"
)

func (d *deployment) crashNode(index int) {
	d.t.Helper()
	d.signalNode(index, syscall.SIGKILL)
	_ = d.waitForExit(index) // The process was killed.
}

// waitForStatusText waits until the output of `status` at node 0 contains expected.
func (d *deployment) waitForStatusText(expected string) {
	d.t.Helper()
	processtest.WaitUntil(d.t, func() error {
		if output := d.runAsOperator(0, "status"); !strings.Contains(output, expected) {
			return fmt.Errorf("the status lacks %q:\n%s", expected, output)
		}
		return nil
	})
}

func TestLostSiteIsReplacedUnaidedAndThenRemoved(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "[tuning]\nreplacement-delay = '1s'", 0)
	l := &load{t: t, visitCounts: map[string]int64{}, versionCounts: map[string]int{}}
	client := d.dialNode(0, "application")
	processtest.RequireNoError(t, l.runBooking(processtest.NewWaitContext(t), client, 1))
	for number := range sites {
		processtest.RequireNoError(t, l.runVisit(processtest.NewWaitContext(t), client, number))
	}
	d.crashNode(2)
	d.waitForStatusText("antwerp/shard-1 on node-2, node-0, node-1: no node on a third site answers that could replace node-2")

	d.addNode("add-site", "--site", "bremen", "--replica-sites", "rotterdam,hamburg")
	processtest.WaitUntil(t, func() error {
		output := d.runAsOperator(0, "status")
		if count := strings.Count(output, "node-3; moving to node-2: node node-2 does not answer"); count != 2*len(sites) {
			return fmt.Errorf("%d groups have replaced node-2, expected %d:\n%s", count, 2*len(sites), output)
		}
		return nil
	})
	d.crashNode(1)
	d.startNode(1, "1")
	d.waitForStatus(1, "/readyz", http.StatusOK)
	processtest.RequireNoError(t, l.runBooking(processtest.NewWaitContext(t), client, 2))

	d.runTopology(0, 0, "remove-site", "antwerp")
	d.waitUntilHealthy(0, 3)
	processtest.RequireNoError(t, l.runBooking(processtest.NewWaitContext(t), client, 3))
	l.checkState(d.dialNode(3, "application"))

	// A cluster with empty disks and the newest cluster file starts without the removed node.
	last := d.addNode("add-node", "--site", "bremen")
	remaining, clusterFile := []int{0, 1, 3, last}, processtest.ReadFile(t, filepath.Join(d.nodes[last].directory, "cluster.toml"))
	for _, index := range remaining {
		d.crashNode(index)
		processtest.RequireNoError(t, os.Rename(filepath.Join(d.nodes[index].directory, "data"), filepath.Join(t.TempDir(), "data")))
		writeFile(t, filepath.Join(d.nodes[index].directory, "cluster.toml"), clusterFile)
	}
	for _, index := range remaining {
		d.startNode(index, "1")
	}
	d.runAsOperator(0, "bootstrap")
	d.waitUntilHealthy(0, len(remaining))
}

//go:build linux

package cluster_test

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestWriteErrorStopsTheNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, OnExit: func(_ devcluster.Node, err error) { t.Log(err) }})
	bookings := c.startLoad()
	// The limit fails writes to the write-ahead log, and leaves room for the much shorter text log.
	const maxFileBytes = 64 << 10
	processtest.RequireNoError(t, unix.Prlimit(c.GetNodes()[0].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileBytes, Max: maxFileBytes}, nil))
	if exitCode, err := c.WaitExit(processtest.NewWaitContext(t), 0); exitCode != 1 || err != nil {
		t.Fatalf("exit code = %d, %v; expected 1", exitCode, err)
	}
	processtest.CheckContains(t, processtest.ReadFile(t, c.Nodes[0].LogPath), "fencetx: node site-01-node-1 stopped",
		c.Nodes[0].DataDirectory, "file too large")
	bookings.waitForProgress()
	c.restartNodes(0)
	bookings.checkBookings(0)
}

func TestKillOfDevLeavesNoNode(t *testing.T) {
	t.Parallel()
	dev := startDev(t, t.TempDir(), "--sites", "3", "--empty")
	processtest.RequireNoError(t, dev.command.Process.Signal(syscall.SIGKILL))
	for _, node := range dev.nodes {
		// The process may remain as a zombie if nothing reaps orphans, so its port is the evidence.
		processtest.WaitUntil(t, func() error { return checkPortClosed(node.URL) })
	}
}

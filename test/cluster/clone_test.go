package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// startClone runs a copy of the directory of a paused node on other ports, and waits until the copy is ready.
func (c *testCluster) startClone(index int) (killClone func()) {
	t, directory := c.t, c.t.TempDir()
	node, err := config.LoadNode(c.Nodes[index].ConfigPath)
	processtest.RequireNoError(t, err)
	node.DataDirectory = filepath.Join(directory, "data")
	// A layout whose nodes never start reserves the clone's ports.
	unused, err := devcluster.NewLayout(devcluster.Options{SiteCount: 3, DataDirectory: t.TempDir()})
	processtest.RequireNoError(t, err)
	t.Cleanup(func() { processtest.RequireNoError(t, unused.Close()) })
	member := unused.Config.GetMember(1)
	node.PeerListenAddress, node.ClientListenAddress, node.GRPCListenAddress = member.PeerAddress, member.ClientAddress, ""
	processtest.RequireNoError(t, os.CopyFS(node.DataDirectory, os.DirFS(c.Nodes[index].DataDirectory)))
	configPath, logPath := filepath.Join(directory, "node.toml"), filepath.Join(directory, "node.log")
	processtest.RequireNoError(t, config.WriteFile(configPath, node))
	logFile, err := os.Create(logPath)
	processtest.RequireNoError(t, err)
	command := newCommand(t, t.Context(), "node", "--config", configPath)
	command.Stderr = logFile
	processtest.RequireNoError(t, errors.Join(command.Start(), logFile.Close()))
	processtest.WaitUntil(t, func() error {
		if text := processtest.ReadFile(t, logPath); !strings.Contains(text, "node is ready") {
			return fmt.Errorf("the clone is not ready:\n%s", text)
		}
		return nil
	})
	return func() {
		processtest.RequireNoError(t, command.Process.Kill())
		_ = command.Wait() // The error reports the signal.
	}
}

// Node 0 commits with the clone of node 2 alone. The original and node 1, which both lack those commits, then resume.
func TestOriginalOfCloneExitsWithoutSecondQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, OnExit: func(devcluster.Node, error) {}})
	committed := c.bookSites(0, "earlier")
	processtest.RequireNoError(t, c.Signal(2, syscall.SIGSTOP))
	killClone := c.startClone(2)
	processtest.RequireNoError(t, c.Signal(1, syscall.SIGSTOP))
	committed = append(committed, c.bookSites(0, "clone")...)
	killClone()
	processtest.RequireNoError(t, errors.Join(c.Signal(0, syscall.SIGSTOP), c.Signal(1, syscall.SIGCONT), c.Signal(2, syscall.SIGCONT)))
	exitCode, err := c.WaitExit(processtest.NewWaitContext(t), 2)
	if exitCode != 1 || err != nil {
		t.Fatalf("the original has exit code %d and error %v, expected code 1", exitCode, err)
	}
	processtest.CheckContains(t, processtest.ReadFile(t, c.Nodes[2].LogPath), "duplicate node identity")
	processtest.RequireNoError(t, c.Signal(0, syscall.SIGCONT))
	c.restartNodes(2)
	c.checkInventory(2, append(committed, c.bookSites(1, "later")...))
}

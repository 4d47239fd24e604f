package recovery_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// startLaggingCluster stops the last of three nodes for lag. That node has the record kept, and lacks lost.
func startLaggingCluster(t *testing.T, lag time.Duration) (c *cluster, client *fencetx.Client, kept, lost fencetx.Key) {
	c = startCluster(t, 3)
	client = c.Dial()
	kept, lost, _ = fixture.NewKeys(t)
	c.putCounter(client, kept)
	time.Sleep(time.Second)
	c.StopNode(2)
	time.Sleep(lag)
	c.putCounter(client, lost)
	return c, client, kept, lost
}

func TestClientWaitsForLostTimestamp(t *testing.T) {
	// A node refuses a timestamp that is over a minute ahead with another code.
	for _, lag := range []time.Duration{30 * time.Second, 90 * time.Second} {
		virtualtest.RunSubtest(t, lag.String(), func(t *testing.T) {
			c, client, kept, lost := startLaggingCluster(t, lag)
			c.recoverFromLastNode()
			ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
			defer cancel()
			fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{kept: 1, lost: fixture.Absent})
			// The raised clock alone passes that check. A client of a cluster without that step needs the generation.
			pool, err := dispatch.Dial(ctx, dispatch.Config{URLs: []string{c.GetURL(c.commandIndex)}, FailureTimeout: time.Second})
			fixture.RequireNoError(t, err)
			defer pool.Close()
			handle := pool.Dispatch(ctx, protocol.Request{Kind: protocol.RequestBegin}).Handle
			if response := pool.Dispatch(ctx, protocol.Request{Kind: protocol.RequestCommit, Handle: handle}); response.Generation != 1 {
				t.Errorf("a commit has generation %d and the error %v, expected generation 1", response.Generation, response.Err)
			}
		})
	}
}

func TestBackupAfterRecoveryReplacesLostCommits(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c, _, _, _ := startLaggingCluster(t, 30*time.Second)
		path, directory := filepath.Join(t.TempDir(), "cluster.backup"), t.TempDir()
		c.commandIndex = 0
		replacedID := strings.Fields(c.runCommand(0, " 2 records", "backup", path))[2]
		earlierID := strings.Fields(c.runCommand(0, " 2 records", "backup", "--incremental", directory))[2]
		c.commandIndex = 2
		c.recoverFromLastNode()

		c.runCommand(0, "stays as "+path+"."+replacedID, "backup", path)
		c.runCommand(0, " 1 records", "restore", "--check", path)
		c.runCommand(0, " 2 records", "restore", "--check", path+"."+replacedID)
		c.runCommand(0, "", "backup", path)
		entries, err := os.ReadDir(filepath.Dir(path))
		if err != nil || len(entries) != 2 {
			t.Errorf("the files are %v with the error %v, expected the last backup of each generation", entries, err)
		}
		c.runCommand(0, "", "backup", "--incremental", directory)
		c.runCommand(0, " 1 records", "restore", "--check", directory)
		c.runCommand(0, " 2 records", "restore", "--check", directory, "--at", earlierID)
	})
}

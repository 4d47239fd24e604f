package format

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// checkOutput requires the exit code of a command at the node with index, and a part of its output.
func (c *cluster) checkOutput(index, expectedCode int, expectedText string, arguments ...string) {
	c.t.Helper()
	if code, output := c.runCommand(index, arguments...); code != expectedCode || !strings.Contains(output, expectedText) {
		c.t.Fatalf("%q has the exit code %d, expected %d and the text %q:\n%s", arguments, code, expectedCode, expectedText, output)
	}
}

func (c *cluster) getDirectoryStatus(index int) *adminv1.DirectoryStatus {
	c.t.Helper()
	status, err := admin.NewClient(c.layout.Nodes[index].URL).GetNodeStatus(c.ctx)
	requireNoError(c.t, err)
	return status.Directory
}

// The export starts as soon as the node lists its first copy.
func TestExportOmitsPendingCopies(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := openRecoveryFixture(t, "412e638-two-sides.zip")
		c.startNodes(len(c.layout.Nodes))
		c.waitForStatusText(choiceAdvice)
		var commands sync.WaitGroup
		defer commands.Wait()
		commands.Go(func() { c.runCommand(0, "recover", "--accept-loss", "--from", firstNode) })
		status := c.getDirectoryStatus(1)
		for ; len(status.SetAsideReplicas) == 0; status = c.getDirectoryStatus(1) {
			time.Sleep(100 * time.Microsecond)
		}
		c.checkOutput(1, 0, "Wrote", "export-replicas", filepath.Join(t.TempDir(), "replicas.jsonl"))
		commands.Wait()
		if len(c.getDirectoryStatus(1).SetAsideReplicas) == len(status.SetAsideReplicas) {
			t.Fatal("setup: no copy was pending at the start of the export")
		}
		checkEqual(t, "report of a pending copy", strings.Contains(strings.Join(status.Problems, "\n"), "is setting aside"), true)
		c.checkOutput(1, 0, "Discarded", "discard", "--accept-loss")
	})
}

func TestDiscardDeletesUnexportedReplica(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := openRecoveryFixture(t, "412e638-two-sides.zip")
		c.chooseSide(firstNode)
		const refusal = "no complete export"
		c.checkOutput(1, cli.ExitUsage, refusal, "discard", "--accept-loss")
		replicaCount := len(c.getDirectoryStatus(1).SetAsideReplicas)
		// The node sends a whole export, which no file receives.
		_, err := admin.NewClient(c.layout.Nodes[1].URL).ExportReplicas(c.ctx, func(*adminv1.ExportedItem) error { return nil })
		requireNoError(t, err)
		c.checkOutput(2, 0, "Wrote", "export-replicas", filepath.Join(t.TempDir(), "replicas.jsonl"))
		c.checkOutput(1, cli.ExitUsage, refusal, "discard", "--accept-loss")
		checkEqual(t, "count of set-aside replicas", len(c.getDirectoryStatus(1).SetAsideReplicas), replicaCount)
		c.checkOutput(1, 0, "Discarded", "discard", "--accept-loss", "--without-export")
		checkEqual(t, "count of set-aside replicas", len(c.getDirectoryStatus(1).SetAsideReplicas), 0)
	})
}

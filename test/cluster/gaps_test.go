package cluster_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// The groups of site-02 lose all their disks. One transaction has committed there and at site-05. Another, of that
// site's coordinator, has an intent at site-05 while it waits for the vote of site-03.
func TestPartialTransactionIsReportedUntilDiscard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 5, Deadline: longDeadline})
	url, ctx, path := c.Nodes[4].URL, processtest.NewWaitContext(t), filepath.Join(t.TempDir(), "gaps.jsonl")
	c.repeatCommand("discard", "--gaps", "--url", url)
	beginWrite := func(index int, name string, sites ...string) *fencetx.Session {
		session, err := c.dialNode(index).Begin(ctx)
		processtest.RequireNoError(t, err)
		for _, site := range sites {
			processtest.RequireNoError(t, session.PutCounter(ctx, fencetx.Key{Site: site, Name: name}, 7))
		}
		return session
	}
	timestamp, err := beginWrite(4, "example/partial", "site-02", "site-05").Commit(ctx)
	processtest.RequireNoError(t, err)
	undecided := beginWrite(1, "example/undecided", "site-03", "site-05")
	c.killNodes(2, 3)
	commitContext, cancelCommit := context.WithCancel(ctx)
	var commit sync.WaitGroup
	commit.Go(func() { _, _ = undecided.Commit(commitContext) }) // The coordinator is lost before it can answer.
	processtest.WaitUntil(t, func() error {
		locks, _ := runCommand(t, 0, "locks", "site-05", "example/undecided", "--json", "--url", url)
		if !strings.Contains(locks, `"prepared"`) {
			return fmt.Errorf("the write is not prepared: %s", locks)
		}
		return nil
	})
	// This commit follows the vote in the log of site-05.
	_, err = beginWrite(4, "example/later", "site-05").Commit(ctx)
	processtest.RequireNoError(t, err)
	c.killNodes(0, 1)
	cancelCommit()
	commit.Wait()
	processtest.RequireNoError(t, c.Restart(3))
	c.wipeNodes(0, 1, 2)
	const emptyGroups = "site-02/shard-1,site-02/coordinator-1"
	c.waitForStatusText(4, "`fencetx recover --accept-loss --accept-empty "+emptyGroups)
	runCommand(t, 0, "recover", "--accept-loss", "--accept-empty", emptyGroups, "--url", url)
	c.repeatCommand("export-gaps", path+".first", "--url", url)

	c.killNodes(0, 1, 2, 3, 4)
	c.restartNodes(0, 1, 2, 3, 4)
	processtest.WaitUntil(t, func() error { return c.checkReportedGap(int64(timestamp)) })
	runCommand(t, 1, "status", "--check", "--url", url)
	processtest.WaitUntil(t, func() error {
		output, err := newCommand(t, ctx, "discard", "--gaps", "--url", url).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "nothing was deleted") {
			return fmt.Errorf("discard without --accept-loss has the error %v and the output %s", err, output)
		}
		return nil
	})
	// The restart has removed the receipts of the first export.
	processtest.WaitUntil(t, func() error {
		output, err := newCommand(t, ctx, "discard", "--gaps", "--accept-loss", "--url", url).CombinedOutput()
		if err == nil {
			t.Fatalf("discard has deleted gaps without an export: %s", output)
		} else if !strings.Contains(string(output), "run export-gaps") {
			return fmt.Errorf("discard without an export has the output %s", output)
		}
		return nil
	})
	c.repeatCommand("export-gaps", path, "--url", c.Nodes[0].URL)
	checkExportedGaps(t, path)

	c.repeatCommand("discard", "--gaps", "--accept-loss", "--url", url)
	c.waitUntilHealthy(3)
}

// checkReportedGap fails unless the status and a metric report a gap of site-02 that has timestamp.
func (c *testCluster) checkReportedGap(timestamp int64) error {
	status := c.getStatusAsJSON(3)
	isListed := slices.ContainsFunc(status.Gaps, func(g *adminv1.Gap) bool {
		return g.Shard == "site-02/shard-1" && g.FromTimestamp < timestamp && timestamp <= g.ToTimestamp
	})
	isDescribed := strings.Contains(strings.Join(status.DataProblems, "\n"), "site-02/shard-1 may have partial transactions")
	isCounted := false
	for _, node := range c.Nodes {
		isCounted = isCounted || regexp.MustCompile(`\nfencetx_node_gaps [1-9]`).MatchString(readPage(c.t, node.URL+"/metrics"))
	}
	if !isListed || !isDescribed || !isCounted || status.IsHealthy {
		return fmt.Errorf("timestamp %d: gaps %v, problems %q, in a metric: %t",
			timestamp, status.Gaps, status.DataProblems, isCounted)
	}
	return nil
}

func checkExportedGaps(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	processtest.RequireNoError(t, err)
	var hasGap, hasWrite bool
	for line := range strings.Lines(string(content)) {
		item := &adminv1.ExportedItem{}
		processtest.RequireNoError(t, protojson.Unmarshal([]byte(line), item))
		hasGap = hasGap || item.Group == "site-05/shard-1" && slices.Contains(item.Gap.GetCauses(), "aborted_intents")
		hasWrite = hasWrite || item.Key.GetName() == "example/undecided" && item.GetCounter() == 7
	}
	if !hasGap || !hasWrite {
		t.Errorf("the export lacks the aborted write of example/undecided or its gap:\n%s", content)
	}
}

// repeatCommand runs a command until it succeeds. Those on gaps fail while a shard searches for some or changes its leader.
func (c *testCluster) repeatCommand(arguments ...string) {
	c.t.Helper()
	processtest.WaitUntil(c.t, func() error {
		if output, err := newCommand(c.t, processtest.NewWaitContext(c.t), arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("fencetx %q: %w: %s", arguments, err, output)
		}
		return nil
	})
}

func (c *testCluster) discardGaps(index int) {
	c.t.Helper()
	c.repeatCommand("discard", "--gaps", "--accept-loss", "--without-export", "--url", c.Nodes[index].URL)
}

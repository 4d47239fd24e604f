package cluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
)

// The groups of site-02 lose all their disks. One transaction has committed there and at site-04, and another of that
// site's coordinator has an intent at site-04.
func TestPartialTransactionIsReportedUntilDiscard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 4, Tuning: frequentCheckpoints})
	url, ctx, path := c.Nodes[3].URL, newWaitContext(t), filepath.Join(t.TempDir(), "gaps.jsonl")
	stdout, _ := runCommand(t, 0, "discard", "--gaps", "--url", url)
	checkContains(t, stdout, "no gaps")
	beginWrite := func(index int, name string, sites ...string) *fencetx.Session {
		session, err := c.dialNode(index).Begin(ctx)
		checkNoError(t, err)
		for _, site := range sites {
			checkNoError(t, session.PutCounter(ctx, fencetx.Key{Site: site, Name: name}, 7))
		}
		return session
	}
	result, err := beginWrite(3, "example/partial", "site-02", "site-04").Commit(ctx)
	checkNoError(t, err)
	beginWrite(1, "example/open", "site-04")
	c.killNodes(1)
	c.wipeNodes(0, 1, 2)
	const emptyGroups = "site-02/shard-1,site-02/coordinator-1"
	c.waitForStatusText(3, "--accept-empty "+emptyGroups)
	runCommand(t, 0, "recover", "--accept-loss", "--accept-empty", emptyGroups, "--url", url)
	c.waitForGapChecks(3)

	c.killNodes(0, 1, 2, 3)
	c.restartNodes(0, 1, 2, 3)
	c.waitForGapChecks(3)
	stdout, _ = runCommand(t, 1, "status", "--check", "--url", url)
	checkContains(t, stdout, "site-02/shard-1 may have partial transactions", "fencetx export-gaps")
	if gaps := c.getStatusAsJSON(3).Gaps; !slices.ContainsFunc(gaps, func(g *adminv1.Gap) bool {
		timestamp := int64(result.Timestamp)
		return g.Shard == "site-02/shard-1" && g.FromTimestamp < timestamp && timestamp <= g.ToTimestamp
	}) {
		t.Errorf("no gap of %v has the partial transaction's timestamp %d", gaps, result.Timestamp)
	}
	_, stderr := runCommand(t, 1, "discard", "--gaps", "--url", url)
	checkContains(t, stderr, "nothing was deleted")
	runCommand(t, 0, "export-gaps", path, "--url", c.Nodes[0].URL)
	checkExportedGaps(t, path)

	runCommand(t, 0, "discard", "--gaps", "--accept-loss", "--url", c.Nodes[0].URL)
	c.waitUntilHealthy(3)
}

func checkExportedGaps(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	checkNoError(t, err)
	var hasGap, hasWrite bool
	for line := range strings.Lines(string(content)) {
		item := &adminv1.ExportedItem{}
		checkNoError(t, protojson.Unmarshal([]byte(line), item))
		hasGap = hasGap || item.Group == "site-04/shard-1" && slices.Contains(item.Gap.GetCauses(), "aborted_intents")
		hasWrite = hasWrite || item.Key.GetName() == "example/open" && item.GetCounter() == 7
	}
	if !hasGap || !hasWrite {
		t.Errorf("the export lacks the aborted write of example/open or its gap:\n%s", content)
	}
}

// waitForGapChecks waits until every shard has a leader that has finished its search for gaps.
func (c *testCluster) waitForGapChecks(index int) {
	c.t.Helper()
	waitUntil(c.t, waitTimeout, func() error {
		_, err := admin.NewClient(c.Nodes[index].URL).DiscardGaps(newWaitContext(c.t), &adminv1.DiscardGapsRequest{})
		return err
	})
}

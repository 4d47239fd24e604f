package cluster_test

import (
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
)

// The groups of site-02 lose all their disks. One transaction has committed there and at site-04, and a booking of that
// site's coordinator has an intent at site-04 while it waits for a lock at site-03.
func TestPartialTransactionIsReportedUntilDiscard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 4, Deadline: longDeadline, Tuning: devcluster.StableLeaderTuning})
	url, ctx, path := c.Nodes[3].URL, newWaitContext(t), filepath.Join(t.TempDir(), "gaps.jsonl")
	c.repeatCommand("discard", "--gaps", "--url", url)
	session, err := c.dialNode(3).Begin(ctx)
	checkNoError(t, err)
	for _, site := range []string{"site-02", "site-04"} {
		checkNoError(t, session.PutCounter(ctx, fencetx.Key{Site: site, Name: "example/partial"}, 7))
	}
	timestamp, err := session.Commit(ctx)
	checkNoError(t, err)
	callUntilAnswered(t, url, "Hold", booking{id: "held", voyage: "ample", sites: []string{"site-03"}, window: 480}.newRequest())
	waiting := booking{id: "waiting", voyage: "ample", sites: []string{"site-03", "site-04"}, window: 480}
	var request sync.WaitGroup
	request.Go(func() {
		// The request fails when its node is killed.
		_, _ = callMethod(c.Nodes[1].URL, "Book", waiting.newRequest())
	})
	c.waitForWaiter(fencetx.Key{Site: "site-03", Name: "w/B1/480"})
	c.waitForEqualLogs()
	c.killNodes(0, 2, 1)
	request.Wait()
	c.wipeNodes(0, 1, 2)
	const emptyGroups = "site-02/shard-1,site-02/coordinator-1"
	c.waitForStatusText(3, "--accept-empty "+emptyGroups)
	runCommand(t, 0, "recover", "--accept-loss", "--accept-empty", emptyGroups, "--url", url)
	c.repeatCommand("export-gaps", path+".first", "--url", url)

	c.killNodes(0, 1, 2, 3)
	c.restartNodes(0, 1, 2, 3)
	waitUntil(t, waitTimeout, func() error { return c.checkReportedGap(int64(timestamp)) })
	runCommand(t, 1, "status", "--check", "--url", url)
	waitUntil(t, waitTimeout, func() error {
		output, err := newCommand(t, ctx, "discard", "--gaps", "--url", url).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "nothing was deleted") {
			return fmt.Errorf("discard without --accept-loss has the error %v and the output %s", err, output)
		}
		return nil
	})
	c.repeatCommand("export-gaps", path, "--url", c.Nodes[0].URL)
	checkExportedGaps(t, path)

	c.discardGaps(0)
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
		return fmt.Errorf("timestamp %d: gaps %v, problems %q, in a metric: %t", timestamp, status.Gaps, status.DataProblems, isCounted)
	}
	return nil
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
		hasWrite = hasWrite || item.Group == "site-04/shard-1" && item.Key.GetName() == "v/ample" && item.Delta == -1
	}
	if !hasGap || !hasWrite {
		t.Errorf("the export lacks the aborted write of v/ample or its gap:\n%s", content)
	}
}

// repeatCommand runs a command until it succeeds. Those on gaps fail while a shard searches for some or changes its leader.
func (c *testCluster) repeatCommand(arguments ...string) {
	c.t.Helper()
	waitUntil(c.t, waitTimeout, func() error {
		if output, err := newCommand(c.t, newWaitContext(c.t), arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("fencetx %q: %w: %s", arguments, err, output)
		}
		return nil
	})
}

func (c *testCluster) discardGaps(index int) {
	c.t.Helper()
	c.repeatCommand("discard", "--gaps", "--accept-loss", "--url", c.Nodes[index].URL)
}

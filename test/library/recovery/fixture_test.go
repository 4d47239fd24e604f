// Tests of what outlasts a forced recovery: clients, backups and restores. They use the commands, in virtual time.
package recovery_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// cluster runs commands at the node commandIndex.
type cluster struct {
	*fencetxtest.Cluster
	t            *testing.T
	ctx          context.Context
	commandIndex int
}

func startCluster(t *testing.T, siteCount int) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	options := fencetxtest.Options{SiteCount: siteCount, RoundTrip: 10 * time.Millisecond, FixedPlacement: true}
	return &cluster{Cluster: fencetxtest.Start(t, fixture.NewApplication(), options), t: t, ctx: ctx, commandIndex: siteCount - 1}
}

// runCommand returns stdout followed by stderr.
func (c *cluster) runCommand(expectedCode int, expectedText string, arguments ...string) string {
	c.t.Helper()
	root := cli.NewCommand("app", fixture.NewApplication(), cli.Options{})
	var stdout, stderr strings.Builder
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	root.SetArgs(append(arguments, "--url", c.GetURL(c.commandIndex)))
	exitCode, output := cli.Execute(root), stdout.String()+stderr.String()
	if exitCode != expectedCode || !strings.Contains(output, expectedText) {
		c.t.Fatalf("%q: exit code %d with output %q, expected %d and %q", arguments, exitCode, output, expectedCode, expectedText)
	}
	return output
}

func (c *cluster) putCounter(client *fencetx.Client, key fencetx.Key) {
	c.t.Helper()
	fixture.RequireNoError(c.t, client.RunTransaction(c.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.PutCounter(ctx, key, 1)
	}, fencetx.WithIdempotent()))
}

// recoverFromLastNode continues a cluster of three nodes from the disk of the last one, which is stopped.
func (c *cluster) recoverFromLastNode() {
	c.t.Helper()
	c.WipeNode(0)
	c.WipeNode(1)
	for index := range c.GetNodeCount() {
		c.RestartNode(index)
	}
	time.Sleep(2 * time.Second)
	c.runCommand(0, "The cluster continues", "recover", "--accept-loss")
}

package recovery_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// The cluster is just large enough for delegates, and the first one is down.
func TestRecoveryThroughDelegates(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := startCluster(t, 19)
		key, _, _ := fixture.NewKeys(t)
		client := c.GetClient(c.commandIndex)
		c.putCounter(client, key)
		c.StopNode(0)
		time.Sleep(time.Second)
		c.runCommand(cli.ExitUsage, "no answer from site-01-node-1 (", "recover", "--apply")
		c.runCommand(0, "The cluster continues", "recover", "--apply", "--lost", "site-01-node-1")
		fixture.CheckCounters(c.ctx, t, client, map[fencetx.Key]int64{key: 1})
	})
}

package recovery_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// A stalled disk interrupts the first recovery. A client then stops reading the export of a frozen node.
func TestRecoveryWaitsForStalledNode(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		for index := range 24 {
			value := make([]byte, 512<<10)
			_, _ = rand.Read(value) // It never fails.
			fixture.RequireNoError(t, c.GetClient(0).RunTransaction(c.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				return tx.Put(ctx, fencetx.Key{Site: "site-01", Name: fmt.Sprint(index)}, value)
			}))
		}
		c.StopNode(0)
		time.Sleep(3 * time.Second)
		c.StallDisk(1, time.Hour)
		defer c.StallDisk(1, 0)
		arguments := []string{"recover", "--accept-loss", "--lost", "site-01-node-1", "--timeout", "20s"}
		c.runCommand(cli.ExitUsage, "node site-02-node-1: it has not finished the step", arguments...)
		c.StallDisk(1, 0)
		time.Sleep(time.Second)

		isRecovered := false
		_, err := admin.NewClient(c.GetURL(2)).ExportReplicas(c.ctx, func(*adminv1.ExportedItem) error {
			if !isRecovered {
				isRecovered = true
				c.runCommand(0, "The cluster continues", arguments...)
			}
			return nil
		})
		if err == nil || !strings.Contains(err.Error(), "a forced recovery has interrupted the export") {
			t.Errorf("the export has the error %v, expected its interruption", err)
		}
	})
}

package recovery_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestStatusReportsDisksThatStallTogether(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		stallDisks := func(duration time.Duration) {
			for index := range c.GetNodeCount() {
				c.StallDisk(index, duration)
			}
		}
		stallDisks(time.Hour)
		defer stallDisks(0)
		time.Sleep(8 * time.Second)
		for _, site := range c.GetSites() {
			c.runCommand(1, site+"-node-1: slow: disk", "status", "--check")
		}
		stallDisks(0)
		time.Sleep(15 * time.Second)
		c.runCommand(0, "healthy", "status", "--check")
	})
}

package cluster_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// With 6 sites, nodes 2, 3 and 4 have the replicas of site-04, and node 0 has none of them.
const (
	clockSiteCount         = 6
	faultyIndex            = 0
	healthyIndex           = 3
	healthySite            = "site-04"
	holdRenewalInterval    = 200 * time.Millisecond
	doubleRateDriftPPM     = "1000000"
	longPartitionDriftPPM  = "4000000"
	longPartitionClockLead = 2 * cleanupBound
)

// A hold expires if its nodes' fence clocks advance by a deadline at once, so one that stays open
// through the fault shows that the faulty clock did not spread.
func TestFaultyClockAbortsNoHealthyHoldAndRecovers(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ inject, repair func(*testCluster) }{
		"jump by hours": {
			inject: func(c *testCluster) { c.injectFault("clock", "--step", "3h", "--monotonic-step", "3h") },
			repair: func(c *testCluster) { c.injectFault("clock", "--step", "-3h", "--monotonic-step", "-3h") },
		},
		"double rate": {
			inject: func(c *testCluster) { c.injectFault("clock", "--drift-ppm", doubleRateDriftPPM) },
			repair: (*testCluster).resetFaultyClock,
		},
		"ahead after a partition": {inject: (*testCluster).advanceClockInPartition, repair: (*testCluster).resetFaultyClock},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// An unplanned election would abort the hold too. The partition still outlasts this timeout.
			tuning := testmode.SelectValue(config.Tuning{}, config.Tuning{ElectionTimeout: config.Duration{Duration: time.Second}})
			c := startCluster(t, devcluster.Options{SiteCount: clockSiteCount, EnableFaults: true, Tuning: tuning})
			held := booking{id: "held", voyage: "ample", sites: []string{healthySite}}
			commitHold := c.keepHoldOpen(held)

			fault.inject(c)
			c.waitForClockDoubt(c.Nodes[faultyIndex].Name)
			// The hold must also outlive a whole deadline beside the faulty clock.
			time.Sleep(cleanupBound)
			during := booking{id: "during", voyage: "ample", sites: c.GetSites()}
			c.commitThroughFaultyNode(during)

			fault.repair(c)
			c.waitForClockDoubt()
			processtest.WaitUntil(t, func() error {
				if lead := c.getFaultyClockLead(); lead > time.Second || !c.getNodeStatus(faultyIndex).IsSettled {
					return fmt.Errorf("the faulty node is %s ahead or does not lead its groups", lead)
				}
				return nil
			})
			after := booking{id: "after", voyage: "ample", sites: c.GetSites()}
			c.commitThroughFaultyNode(after)
			commitHold()
			c.checkInventory(healthyIndex, []booking{held, during, after})
		})
	}
}

func (c *testCluster) injectFault(arguments ...string) {
	c.t.Helper()
	runCommand(c.t, 0, append([]string{"fault", "--url", c.Nodes[faultyIndex].URL}, arguments...)...)
}

func (c *testCluster) getFaultyClockLead() time.Duration {
	return time.Duration(c.getNodeStatus(faultyIndex).FenceTime - c.getNodeStatus(healthyIndex).FenceTime)
}

// advanceClockInPartition gains in seconds the lead that a small rate error gains in a long partition.
func (c *testCluster) advanceClockInPartition() {
	c.injectFault("cut")
	c.injectFault("clock", "--drift-ppm", longPartitionDriftPPM)
	processtest.WaitUntil(c.t, func() error {
		if lead := c.getFaultyClockLead(); lead < longPartitionClockLead {
			return fmt.Errorf("the fence clock is %s ahead; expected %s", lead, longPartitionClockLead)
		}
		return nil
	})
	c.injectFault("clock", "--drift-ppm", "0")
	c.injectFault("heal")
}

// resetFaultyClock does what a time service does: it corrects the rate and steps the wall clock.
func (c *testCluster) resetFaultyClock() {
	c.injectFault("clock", "--drift-ppm", "0")
	c.injectFault("clock", "--step", (-c.getNodeStatus(faultyIndex).ClockSkew.AsDuration()).String())
}

// waitForClockDoubt blocks until `status` lists exactly expectedNames.
func (c *testCluster) waitForClockDoubt(expectedNames ...string) {
	c.t.Helper()
	processtest.WaitUntil(c.t, func() error {
		if names := c.getStatusAsJSON(healthyIndex).ClockDoubtNodes; !slices.Equal(names, expectedNames) {
			return fmt.Errorf("nodes with clock doubt are %q; expected %q", names, expectedNames)
		}
		return nil
	})
}

func (c *testCluster) commitThroughFaultyNode(item booking) {
	c.t.Helper()
	if status := callUntilAnswered(c.t, c.Nodes[faultyIndex].URL, "Book", item.newRequest()).Status; status != statusCommitted {
		c.t.Errorf("booking %s has status %q; expected %s", item.id, status, statusCommitted)
	}
}

// keepHoldOpen opens a hold at the healthy node and renews it until the result commits it.
func (c *testCluster) keepHoldOpen(item booking) (commitHold func()) {
	t, url := c.t, c.Nodes[healthyIndex].URL
	holdID := callUntilAnswered(t, url, "Hold", item.newRequest()).HoldID
	var renewer sync.WaitGroup
	done := make(chan struct{})
	renewer.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(holdRenewalInterval):
				// A hold that has ended fails its commit, which reports the cause.
				_, _ = callMethod(url, "KeepAlive", object{"holdIds": []string{holdID}})
			}
		}
	})
	t.Cleanup(func() { close(done); renewer.Wait() })
	return func() {
		if result, err := callMethod(url, "CommitHold", object{"holdId": holdID}); err != nil || result.Status != statusCommitted {
			t.Fatalf("the commit of the healthy hold has status %q and error %v; expected %s", result.Status, err, statusCommitted)
		}
	}
}

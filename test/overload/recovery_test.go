package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// minRecoveredRatio separates a recovery from a feedback loop. `fencetx bench` measures the target of 90%.
const minRecoveredRatio = 0.85

// fault disturbs the cluster for duration.
type fault func(f *fixture, load *harness.Load, duration time.Duration)

func stallNode(f *fixture, _ *harness.Load, duration time.Duration) {
	f.getHomeNode(0).StallProcessor(duration)
	f.RunFor(time.Second)
	f.closedNode = f.getHomeNode(0)
	f.RunFor(duration - time.Second)
	f.closedNode = nil
}

func cutOffSite(f *fixture, _ *harness.Load, duration time.Duration) {
	for _, from := range f.layout.Nodes {
		for _, to := range f.layout.Nodes {
			if link := f.GetLink(from.ID, to.ID); (from.Site == 0) != (to.Site == 0) {
				link.Cut()
				defer link.Restore()
			}
		}
	}
	f.RunFor(duration)
}

func multiplyLoad(f *fixture, load *harness.Load, duration time.Duration) {
	load.SetRate(3 * steadyRate)
	f.RunFor(duration)
	load.SetRate(steadyRate)
}

// requireRecovery expects minRatio of the goodput from 4 to 8 s after a fault.
func (f *fixture) requireRecovery(load *harness.Load, minRatio float64) {
	f.t.Helper()
	f.measureLoads("until 2 s", 2*time.Second, load)
	f.measureLoads("until 4 s", 2*time.Second, load)
	f.requireGoodput(f.measureLoads("until 8 s", 4*time.Second, load)[0], minRatio*steadyRate)
}

func TestGoodputRecoversUnderLoad(t *testing.T) {
	limits := map[string]func(*fixture){
		"processors": func(f *fixture) { f.limitProcessors() },
		"interfaces": (*fixture).limitInterfaces,
		"relays":     func(f *fixture) { f.limitRelayLinks() },
	}
	for limitName, applyLimit := range limits {
		for faultName, injectFault := range map[string]fault{"stall": stallNode, "cut": cutOffSite, "spike": multiplyLoad} {
			t.Run(fmt.Sprintf("%s/%s", limitName, faultName), func(t *testing.T) {
				f := startFixture(t, siteCount, limitName == "relays")
				load := f.startBookings(steadyRate)
				applyLimit(f)
				injectFault(f, load, 10*time.Second)
				t.Logf("fault: %s", load.Summarize(f.GetTime()-10*time.Second, f.GetTime()))
				minRatio := minRecoveredRatio
				if limitName == "interfaces" && faultName != "spike" {
					// Until the site has caught up, one interface carries the groups of two sites and the catch-up.
					minRatio = 0.7
				}
				f.requireRecovery(load, minRatio)
			})
		}
	}
}

func TestGoodputRecoversAfterAllRelayLinksStall(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, 10 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			f := startFixture(t, siteCount, true)
			load := f.startBookings(steadyRate)
			for _, link := range f.limitRelayLinks() {
				link.Stall(duration)
			}
			f.RunFor(duration)
			f.requireRecovery(load, minRecoveredRatio)
		})
	}
}

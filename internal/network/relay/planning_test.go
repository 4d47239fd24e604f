package relay

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Each of 4 sites has 12 machines and two coordinators. At the first site, nodes 1 and 4 plan, and nodes 7 to 9 relay.
const plannedSiteSize, remoteID = 12, ident.NodeID(2*plannedSiteSize + 12)

var firstRelays = []ident.NodeID{7, 8, 9}

// plannedNetwork has machines of one half-idle core, unless coreCounts or idleCores say otherwise.
type plannedNetwork struct {
	*network
	coreCounts map[ident.NodeID]int
	idleCores  map[ident.NodeID]float64
}

func buildPlannedNetwork(t *testing.T) *plannedNetwork {
	sites := make([]topology.SiteSpec, 4)
	for index := range sites {
		sites[index] = topology.SiteSpec{Name: fmt.Sprint("site-", index), ShardCount: 1, CoordinatorCount: 2}
		for number := range plannedSiteSize {
			sites[index].Nodes = append(sites[index].Nodes, fmt.Sprintf("node-%d-%d", index, number))
		}
	}
	n := &plannedNetwork{network: buildNetwork(t, sites), coreCounts: map[ident.NodeID]int{}, idleCores: map[ident.NodeID]float64{}}
	for index := range n.routers {
		n.restartRouter(ident.NodeID(index + 1))
	}
	return n
}

func newPlannedNetwork(t *testing.T) *plannedNetwork {
	n := buildPlannedNetwork(t)
	n.runFor(2 * time.Second)
	n.requireRelays(t, firstRelays...)
	return n
}

func (n *plannedNetwork) restartRouter(id ident.NodeID) {
	config := n.routers[id-1].config
	config.Process, config.RevisesPlan, config.Logger = config.Process+1, true, slog.New(slog.DiscardHandler)
	config.ReadMachineLoad = func() MachineLoad {
		idleCores, isSet := n.idleCores[id]
		if !isSet {
			idleCores = 0.5
		}
		return MachineLoad{CoreCount: max(n.coreCounts[id], 1), IdleTime: time.Duration(idleCores * float64(n.now))}
	}
	n.routers[id-1] = NewRouter(config)
}

// requireRelays checks the first site's relays in the plan of every node that isDropped does not isolate.
func (n *plannedNetwork) requireRelays(t *testing.T, expected ...ident.NodeID) {
	t.Helper()
	for _, router := range n.routers {
		self := router.config.Self
		if actual := router.plan.GetRelays(0); !n.isDropped(packet{from: self, to: self}) && !slices.Equal(actual, expected) {
			t.Fatalf("at %v node %d has the relays %v, expected %v", n.now, self, actual, expected)
		}
	}
}

// requireDelivery sends a frame in each step of duration, and requires all of them in order.
func (n *plannedNetwork) requireDelivery(t *testing.T, from, to ident.NodeID, duration time.Duration) {
	t.Helper()
	var expected, actual []string
	n.delivered = nil
	for end := n.now + duration; n.now < end; n.runFor(bundleInterval) {
		expected = append(expected, n.now.String())
		n.routers[from-1].Send(to, []byte(n.now.String()))
	}
	n.runFor(time.Second)
	for _, p := range n.delivered {
		actual = append(actual, string(p.data))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("%d of %d frames have arrived, or their order differs", len(actual), len(expected))
	}
}

func TestSilentRelayIsReplacedByIdlestMachine(t *testing.T) {
	n := newPlannedNetwork(t)
	n.idleCores[11] = 0.8
	n.isDropped = isolateNodes(8)
	n.requireDelivery(t, sourceID, remoteID, 4*time.Second)
	n.requireRelays(t, 7, 11, 9)
	if len(n.routers[10].partners) == 0 {
		t.Error("the new relay has no partner")
	}
}

func TestRelayWithoutLinksToOtherSitesIsReplaced(t *testing.T) {
	n := newPlannedNetwork(t)
	n.idleCores[11] = 0.8
	n.isDropped = func(p packet) bool { return p.from == 7 && p.to > plannedSiteSize }
	n.runFor(12 * time.Second)
	n.requireRelays(t, 11, 8, 9)
	if relays := n.routers[0].plan.GetRelays(1); relays[0] != 19 || relays[1] != 20 || relays[2] != 21 {
		t.Errorf("the healthy relays of the second site have become %v", relays)
	}
}

func TestSecondPlannerReplacesAllRelays(t *testing.T) {
	n := newPlannedNetwork(t)
	n.idleCores[5], n.idleCores[6], n.idleCores[12] = 0.9, 0.8, 0.7
	n.isDropped = isolateNodes(sourceID, 7, 8, 9, 10, 11)
	n.runFor(20 * time.Second)
	n.requireRelays(t, 5, 6, 12)
	// A restarted node knows only the dead relays and the dead standbys, 10 and 11.
	n.restartRouter(2)
	n.runFor(5 * time.Second)
	n.requireRelays(t, 5, 6, 12)
}

func TestIsolatedPlannerChangesNothing(t *testing.T) {
	n := newPlannedNetwork(t)
	n.isDropped = isolateNodes(sourceID)
	n.runFor(15 * time.Second)
	n.isDropped = isolateNodes()
	n.runFor(5 * time.Second)
	n.requireRelays(t, firstRelays...)
}

func TestRelayThatStartsLateKeepsItsRole(t *testing.T) {
	n := buildPlannedNetwork(t)
	n.isDropped = isolateNodes(7)
	n.runFor(20 * time.Second)
	n.isDropped = isolateNodes()
	n.runFor(5 * time.Second)
	n.requireRelays(t, firstRelays...)
}

func TestBusyRelaysGrowWithoutLosingFrames(t *testing.T) {
	n := newPlannedNetwork(t)
	n.idleCores[7], n.idleCores[8], n.idleCores[11] = 0.1, 0.1, 0.8
	// Node 11 and the destination become partners, which connect directly.
	n.requireDelivery(t, 11, 19, 12*time.Second)
	n.requireRelays(t, 7, 8, 9, 11)
	if !n.routers[10].IsDirect(19) {
		t.Error("setup: nodes 11 and 19 are no partners")
	}
}

func TestGrowthKeepsFramesOnTheirOldPathUntilANewOneWorks(t *testing.T) {
	n := newPlannedNetwork(t)
	n.requirePath(t, time.Second, 7, 43, 48)
	n.isHeld = func(p packet) bool {
		return p.from <= plannedSiteSize && p.to > plannedSiteSize && (p.from != 7 || p.to != 43)
	}
	n.routers[0].revisions.Revise(0, sourceID, []ident.NodeID{9, 10, 11, 12})
	n.requirePath(t, time.Second, 7, 43, 48)
	n.isHeld = isolateNodes()
	n.requirePath(t, 3*time.Second, 12, 43, 48)
}

func TestSiteWithoutSpareCapacityKeepsItsRelays(t *testing.T) {
	n := newPlannedNetwork(t)
	for id := range ident.NodeID(plannedSiteSize) {
		n.idleCores[id+1] = 0.1
	}
	n.runFor(20 * time.Second)
	n.requireRelays(t, firstRelays...)
}

func TestRelaysMoveOnlyToLargerMachines(t *testing.T) {
	n := newPlannedNetwork(t)
	n.idleCores[10] = 1
	n.coreCounts[11], n.idleCores[11] = 2, 1.5
	n.coreCounts[12], n.idleCores[12] = 2, 1.4
	n.runFor(time.Minute)
	n.requireRelays(t, 11, 12, 9)
}

func TestAvoidedRelayIsNotReplacedBySmallerMachine(t *testing.T) {
	n := buildPlannedNetwork(t)
	for _, id := range firstRelays {
		n.coreCounts[id], n.idleCores[id] = 2, 1
	}
	n.runFor(2 * time.Second)
	n.isDropped = func(p packet) bool { return p.from == 7 && p.to > plannedSiteSize }
	n.requireDelivery(t, sourceID, remoteID, 20*time.Second)
	n.requireRelays(t, firstRelays...)
}

// On virtual machines each relay is slow now and then. Its successor would be too, and must first open its connections.
func TestSlowRelayIsReplacedOnlyIfItStaysSlow(t *testing.T) {
	n := newPlannedNetwork(t)
	n.idleCores[11] = 0.8
	runWithSlowRelay := func(relay ident.NodeID, duration time.Duration) {
		n.isHeld = func(p packet) bool {
			return p.from == relay && p.to > plannedSiteSize && n.now%(100*time.Millisecond) != 0
		}
		n.runFor(duration)
		n.isHeld = isolateNodes()
	}
	for range 2 {
		for _, relay := range firstRelays {
			runWithSlowRelay(relay, 8*time.Second)
		}
	}
	n.requireRelays(t, firstRelays...)
	runWithSlowRelay(7, 40*time.Second)
	n.requireRelays(t, 11, 8, 9)
}

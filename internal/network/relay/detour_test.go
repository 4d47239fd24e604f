package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestDetourTriesOnlyNearestNodes(t *testing.T) {
	const lastID ident.NodeID = 12
	var sites []topology.SiteSpec
	for index := range lastID {
		name := fmt.Sprint("site-", index+10)
		sites = append(sites, topology.SiteSpec{Name: name, Nodes: []string{name}, ShardCount: 1, CoordinatorCount: 1})
	}
	n := buildNetwork(t, sites)
	for _, router := range n.routers {
		for peer := range lastID {
			if peer+1 != router.config.Self {
				router.HandleLinkUp(peer + 1)
			}
		}
	}
	n.isDropped = func(p packet) bool {
		return (p.from == destinationID || p.to == destinationID) && p.from != lastID && p.to != lastID
	}
	n.tracePath(destinationID, 5*time.Second)
	if via := n.routers[sourceID-1].GetDetour(destinationID); via != lastID {
		t.Errorf("the detour is through node %d, expected %d", via, lastID)
	}
}

func TestWithdrawnNodeIsDetourOfLastResort(t *testing.T) {
	n := newNetwork(t)
	n.routers[5-1].WithdrawRelay()
	n.isDropped = func(p packet) bool { return !isolateNodes(5, 11)(p) }
	n.runFor(time.Second)
	n.requirePath(t, 2*time.Second, 5, 11, replicaPeerID)
}

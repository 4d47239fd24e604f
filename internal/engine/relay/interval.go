package relay

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A relay's links to its leaves get one Config.BundleInterval for each leavesPerInterval loaded leaves.
	leavesPerInterval = 13
	// A leaf is loaded if it exchanges minLoadedBundles bundles of frames with the relay in one leafPeriod.
	leafPeriod, minLoadedBundles = 500 * time.Millisecond, 20
)

func (r *Router) listLeaves(plan siteplan.Plan) (leaves []*neighbour) {
	layout := r.config.Topology
	site := &layout.Sites[r.site]
	for _, id := range site.Nodes {
		isLeader := func(group ident.GroupID) bool { return layout.GetGroup(group).Initial.Voters[0] == id }
		if !slices.Contains(plan.GetRelays(r.site), id) && !slices.ContainsFunc(site.Coordinators, isLeader) {
			leaves = append(leaves, r.getNeighbour(id))
		}
	}
	return leaves
}

// adaptLeafIntervals bounds a relay's socket writes to and from its leaves, however many those are.
func (r *Router) adaptLeafIntervals() {
	loadedCount := 0
	for _, n := range r.leaves {
		if n.bundleCount >= minLoadedBundles {
			loadedCount++
		}
	}
	interval := r.config.BundleInterval * time.Duration((loadedCount+leavesPerInterval-1)/leavesPerInterval)
	for _, n := range r.leaves {
		n.ownInterval, n.bundleCount = interval, 0
	}
}

// getInterval returns the mean interval between the bundles to n under load.
func (r *Router) getInterval(n *neighbour) time.Duration {
	return max(r.config.BundleInterval, n.ownInterval, n.advertisedInterval)
}

package relay

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A relay's links to its leaves and partners get one Config.BundleInterval for each hopsPerInterval loaded ones.
	hopsPerInterval = 18
	// A hop is loaded if it exchanges minLoadedBundles bundles of frames with the relay in one adaptationPeriod.
	adaptationPeriod, minLoadedBundles = 500 * time.Millisecond, 20
	// A hop that is late by minBackoffLateness or more gets latenessPerInterval bundles in that time, but at least one in
	// maxBackoffInterval.
	minBackoffLateness, latenessPerInterval, maxBackoffInterval = 100 * time.Millisecond, 2, 200 * time.Millisecond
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

// adaptIntervals bounds a relay's socket writes to and from its leaves and partners, however many are loaded. Sources that
// leave their first paths load up to three times the usual partners.
func (r *Router) adaptIntervals() {
	hops, loadedCount := slices.Concat(r.leaves, r.partners), 0
	for _, n := range hops {
		if n.bundleCount >= minLoadedBundles {
			loadedCount++
		}
	}
	interval := r.config.BundleInterval * time.Duration((loadedCount+hopsPerInterval-1)/hopsPerInterval)
	for _, n := range hops {
		n.ownInterval, n.bundleCount = interval, 0
	}
}

// getBundleDelay returns the time from now until the next bundle to n may leave.
func (r *Router) getBundleDelay(n *neighbour, now time.Duration) time.Duration {
	if n.isExpedited {
		return 0
	}
	return n.pacer.GetDelay(now, r.getInterval(n))
}

// getInterval returns the mean interval between the bundles to n under load.
func (r *Router) getInterval(n *neighbour) time.Duration {
	return max(r.config.BundleInterval, r.getRequestedInterval(n), n.advertisedInterval)
}

// getRequestedInterval returns the interval that this node asks of n. A late hop is usually short of processor time, which
// goes to each bundle and hardly to its size, so fewer bundles let it catch up.
func (r *Router) getRequestedInterval(n *neighbour) time.Duration {
	if n.isProbed && n.probe.lateness >= minBackoffLateness {
		return max(n.ownInterval, min(n.probe.lateness/latenessPerInterval, maxBackoffInterval))
	}
	return n.ownInterval
}

package relay

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// selectionInterval separates the comparisons of the paths to each site.
	selectionInterval = 20 * time.Millisecond
	// A destination with more than maxRepeatedBytes in flight changes its path only after a timeout. A large transfer makes
	// every path look slow or silent, and a repeat of its frames would lengthen the queue.
	maxRepeatedBytes = 32 << 10
)

// route is the exception of one destination from the path to its site. No relay reports a failure of the last hop, so
// only the destination's missing acknowledgement reveals it.
type route struct {
	// path applies while isSet.
	path    siteplan.Path
	isSet   bool
	penalty penalty
}

// getPath returns the path of this node's next frame for destination.
func (r *Router) getPath(destination ident.NodeID) siteplan.Path {
	if r.IsDirect(destination) {
		return directPath
	}
	if n := r.neighbours[destination]; n != nil && n.route.isSet {
		return n.route.path
	}
	return r.selectors[r.config.Topology.GetNode(destination).Site].getPath()
}

// estimateRoundTrip returns the measured round trip to the site of destination, if that exceeds the configured one. While
// the best path is late, a repeat on another only adds load.
func (r *Router) estimateRoundTrip(destination ident.NodeID) time.Duration {
	configured := r.getRoundTrip(destination)
	s := r.selectors[r.config.Topology.GetNode(destination).Site]
	if s == nil {
		return configured
	}
	// The delay omits the longer bundle intervals of a late path, which add up to as much again.
	return configured + 2*max(s.lastDelay-configured, 0)
}

// selectNextPath moves the frames for destination, which has not acknowledged one in time, to another path.
func (r *Router) selectNextPath(destination ident.NodeID) {
	if r.IsDirect(destination) {
		return
	}
	s, route := r.selectors[r.config.Topology.GetNode(destination).Site], &r.getNeighbour(destination).route
	previous := r.getPath(destination)
	next := s.getNextPath(previous)
	if next == previous {
		return
	}
	if !route.isSet {
		route.penalty.start(r.config.GetElapsed())
	}
	// The exception outlasts the next timeout, so that the frames try every path.
	route.penalty.until = max(route.penalty.until, r.config.GetElapsed()+minPenalty/2+r.estimateRoundTrip(destination))
	route.path, route.isSet = next, next != s.getPath()
	s.hasRoutes = s.hasRoutes || route.isSet
}

// selectPaths probes the first hops, and moves the frames for each site to its best path.
func (r *Router) selectPaths(now time.Duration) {
	r.scheduleProbes(r.localRelays, now)
	r.scheduleProbes(r.partners, now)
	r.scheduleProbes(r.standbyPartners, now)
	r.scheduleProbes(r.candidates, now)
	for site, s := range r.selectors {
		if s == nil {
			continue
		}
		for index := range s.paths {
			if path := &s.paths[index]; path.Egress == r.config.Self {
				path.delay = r.neighbours[path.Ingress].getDelay(now)
			} else {
				path.delay = min(r.neighbours[path.Egress].getDelay(now)+path.reportedDelay, silentDelay)
			}
		}
		previous := s.getPath()
		if s.selectPath(now); s.hasRoutes || s.getPath() != previous {
			r.updateRoutes(site, previous, now)
		}
	}
}

// updateRoutes moves each node of site to the site's path, unless it has a reason to stay on its own. previous is the
// earlier path to the site.
func (r *Router) updateRoutes(site int, previous siteplan.Path, now time.Duration) {
	s := r.selectors[site]
	s.hasRoutes = false
	for _, destination := range r.config.Topology.Sites[site].Nodes {
		oldPath, isPinned, n := previous, false, r.neighbours[destination]
		if n != nil && n.route.isSet {
			oldPath, isPinned, n.route.isSet = n.route.path, now < n.route.penalty.until, false
		}
		switch {
		case oldPath == s.getPath() || r.IsDirect(destination):
		case isPinned && s.isUsable(oldPath), r.streams.GetRetainedBytes(destination) > maxRepeatedBytes:
			route := &r.getNeighbour(destination).route
			route.path, route.isSet, s.hasRoutes = oldPath, true, true
		default:
			r.streams.HandlePathChange(destination)
		}
	}
}

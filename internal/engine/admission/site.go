package admission

import (
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/network/pairtimer"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// minSiteSampleCount is the number of calls whose fastest gives a site's queueing delay.
	minSiteSampleCount = 4
	// siteTolerance covers the longer bundle intervals of late relays. Those raise the capacity, and fewer calls would not
	// shorten them.
	siteTolerance = 180 * time.Millisecond
)

// siteWindow limits the sum of the unacknowledged calls to one site behind relays. The windows of its groups cannot protect
// those relays: each has only a few calls a second, so it measures a queue late, and their least credits add up to seconds
// of the relays' work (journal/bug-126-relays-collapse-under-overload.md).
//
// Its delay is that of the fastest call to any of the groups, so one overloaded shard delays no call to another.
type siteWindow struct {
	window
	// sampledGroup is the first group with a sample since the last estimate, and hasOtherSample reports a second one.
	sampledGroup   ident.GroupID
	hasOtherSample bool
	// outstandingCount sums the credits of the groups' windows in updateWindows.
	outstandingCount uint32
}

// getSiteWindow returns nil unless node is relayed.
func (g *Gate) getSiteWindow(node ident.NodeID) *siteWindow {
	if g.config.IsRelayed == nil || !g.config.IsRelayed(node) {
		return nil
	}
	site := g.config.GetSite(node)
	if g.siteWindows = container.Extend(g.siteWindows, site+1); g.siteWindows[site] == nil {
		g.siteWindows[site] = &siteWindow{}
		g.siteWindows[site].estimator = estimator{startedAt: g.now, tolerance: siteTolerance}
	}
	return g.siteWindows[site]
}

// GetRelayDelay returns the queueing delay beyond noise on the way to node, or 0 unless that is relayed.
func (g *Gate) GetRelayDelay(node ident.NodeID) time.Duration {
	if !g.hasRelayDelay {
		return 0
	}
	if s := g.getSiteWindow(node); s != nil {
		return max(s.estimator.delay-noiseDelay, 0)
	}
	return 0
}

// GetPeriodicInterval returns the shortest interval between the messages for node that the executor sends to all coordinators
// or all shards. They need no credit, so at their usual rate they alone would keep the relays overloaded.
func (g *Gate) GetPeriodicInterval(node ident.NodeID) time.Duration { return g.GetRelayDelay(node) / 2 }

func (s *siteWindow) addSample(group ident.GroupID, class Class, overhead time.Duration) {
	s.estimator.addSample(class, overhead)
	if s.sampledGroup == 0 {
		s.sampledGroup = group
	}
	s.hasOtherSample = s.hasOtherSample || group != s.sampledGroup
}

// addOutstanding omits a group that is silent for longer than the site's queue explains. Its own window limits it.
func (s *siteWindow) addOutstanding(w *window, now time.Duration) {
	if w.getSilence(now) <= 2*s.estimator.delay+pairtimer.GetTimers(true).MaxJitter+maxDelay {
		s.outstandingCount += w.sent - w.acknowledged
	}
}

// isLimiting holds from a congestion until the burst has returned.
func (s *siteWindow) isLimiting() bool { return s != nil && s.burstCut > 0 }

// update follows addOutstanding for each group. The site is never silent, because a silent group would stop the others.
func (s *siteWindow) update(now time.Duration, period int64, burst float64, isDraining bool) {
	s.acknowledged, s.outstandingCount, s.progressAt = s.sent-s.outstandingCount, 0, now
	minSampleCount := math.MaxInt
	if s.hasOtherSample {
		minSampleCount = minSiteSampleCount
	}
	if s.estimator.finishInterval(now, period, minSampleCount); s.hasOtherSample && s.estimator.startedAt == now {
		s.sampledGroup, s.hasOtherSample = 0, false
	}
	s.updateLimits(now, burst, isDraining && s.overload.isLasting(now))
}

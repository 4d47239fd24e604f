package relay

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A node sends at most one bundle per expeditedBundleInterval early, in bursts of up to expeditedBundleBurst.
const expeditedBundleInterval, expeditedBundleBurst = 2500 * time.Microsecond, 16

// ExpediteFrame marks the next frame for destination, so that each hop of a relayed path sends it in an early bundle.
func (r *Router) ExpediteFrame(destination ident.NodeID) {
	if next, _ := r.GetHops(destination); next != 0 {
		r.getNeighbour(destination).hasExpeditedFrame = true
		r.expediteBundle(r.getNeighbour(next))
	}
}

// expediteBundle makes the next Flush send the bundle for n, with all else that waits for it. The following bundle leaves
// a whole interval later, so an early one costs half a socket write on average. A late hop gets none.
func (r *Router) expediteBundle(n *neighbour) {
	now, interval := r.config.GetElapsed(), r.getInterval(n)
	if r.getBundleDelay(n, now) == 0 || interval >= minBackoffLateness/latenessPerInterval ||
		r.expeditedPacer.GetBurstDelay(now, expeditedBundleInterval, expeditedBundleBurst) > 0 {
		return
	}
	r.expeditedPacer.RecordBurst(now, expeditedBundleInterval, expeditedBundleBurst)
	n.isExpedited = true
	r.scheduleBundle(n)
}

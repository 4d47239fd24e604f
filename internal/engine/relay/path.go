package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// pathChangeDelay exceeds the difference between the delays of two paths to one node.
const pathChangeDelay = 150 * time.Millisecond

// path keeps the frames for one destination in order while they leave a hop that works. A frame that overtook
// another would count as a loss, and abort the calls in flight.
type path struct {
	// hop received the last envelope, at the local time sentAt.
	hop    ident.NodeID
	sentAt time.Duration
	held   []envelope
}

// routeEnvelope queues e for its next hop, or copies it for releaseHeldEnvelopes.
func (r *Router) routeEnvelope(e envelope) {
	n, now := r.getNeighbour(e.destination), r.config.GetElapsed()
	p, selectHop := &n.forwardedPath, r.selectNextHop
	if e.hopCount == 0 {
		p, selectHop = &n.ownPath, r.selectFirstHop
	}
	if len(p.held) == 0 {
		next := selectHop(e.destination)
		if next == p.hop || p.hop == 0 || now-p.sentAt >= pathChangeDelay || r.getNeighbour(p.hop).hasFailed(now) {
			p.hop, p.sentAt = next, now
			r.queueEnvelope(next, e)
			return
		}
		r.heldPaths = append(r.heldPaths, p)
	}
	e.frame = bytes.Clone(e.frame)
	p.held = append(p.held, e)
}

func (r *Router) releaseHeldEnvelopes(now time.Duration) {
	var due []envelope
	r.heldPaths = slices.DeleteFunc(r.heldPaths, func(p *path) bool {
		if now-p.sentAt < pathChangeDelay {
			return false
		}
		due, *p = append(due, p.held...), path{}
		return true
	})
	for _, e := range due {
		r.routeEnvelope(e)
	}
}

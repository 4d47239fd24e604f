package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// pathChangeDelay exceeds the difference between the delays of two paths to one node.
	pathChangeDelay = 150 * time.Millisecond
	// maxHeldBytes bounds the frames that wait for that delay.
	maxHeldBytes = 64 << 20
	// While more than maxForwardedBytes wait for all connections, a hop with more than minHopBytes gets no forwarded frame.
	// A sender limits only its own frames, so nothing else bounds their sum.
	maxForwardedBytes, minHopBytes = 256 << 20, 1 << 20
)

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
			if e.hopCount > 0 && r.isHopFull(next) {
				r.config.Counters.DroppedFrames++
			} else {
				r.queueEnvelope(next, e)
			}
			return
		}
	}
	if r.heldBytes > maxHeldBytes {
		r.config.Counters.DroppedFrames++
		return
	}
	if r.heldBytes += len(e.frame); len(p.held) == 0 {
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
		r.heldBytes -= len(e.frame)
		r.routeEnvelope(e)
	}
}

func (r *Router) isHopFull(hop ident.NodeID) bool {
	return hop != 0 && r.queuedBytes > maxForwardedBytes && r.config.GetQueuedBytes(hop) > minHopBytes
}

func (r *Router) measureQueues() {
	r.queuedBytes = 0
	for _, n := range r.neighbours {
		if n != nil && r.config.GetQueuedBytes != nil {
			r.queuedBytes += r.config.GetQueuedBytes(n.id)
		}
	}
}

package relay

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// probeInterval separates the requests for a reply to one neighbour.
	probeInterval = 100 * time.Millisecond
	// replyTimeout outlasts a stall of a loaded relay, because a needless change of path adds connections and aborts.
	replyTimeout = 1500 * time.Millisecond
	// bypassDelayPerNode keeps the many nodes behind congested relays from dialling all other sites.
	bypassDelayPerNode = 400 * time.Millisecond
	// failbackDelay is how long a relay must work before traffic returns, because each change of path can abort transactions.
	failbackDelay = 10 * time.Second
	// onlyRelayFailbackDelay replaces it for a site's only relay, and outlasts that relay's first probes.
	onlyRelayFailbackDelay = replyTimeout + 2*probeInterval
	// A node without a working relay sends the other sites a bundle in each announcementInterval.
	announcementInterval, announcementLifetime = 500 * time.Millisecond, 2 * time.Second
	// ingressNodeCount bounds the other nodes of a site that a relay dials to bypass a failed hop in that site.
	ingressNodeCount = 2
)

// neighbour is the state of one direct connection.
type neighbour struct {
	id ident.NodeID
	// isDown is set from a broken connection until the next reply.
	isConnected, isDown bool
	// replyDeadline, unless 0, is the local time by which a reply must arrive.
	replyDeadline time.Duration
	// heardUntil is announcementLifetime after the last bundle.
	heardUntil time.Duration
	// trustedAt is failbackDelay after the last observed failure.
	trustedAt   time.Duration
	probeTicker timer.Ticker
	detour      detour
	// withdrawnUntil is announcementLifetime after the last withdrawalMarker, and withdrawnSince the time of the first.
	withdrawnSince, withdrawnUntil time.Duration
	// These are the paths of the frames whose destination is id.
	ownPath, forwardedPath path

	fullBundles [][]byte
	bundle      wire.Writer
	// flags are those of the next bundle.
	flags   uint32
	pacer   timer.Pacer
	pending container.Link[*neighbour]
}

func (n *neighbour) hasFailed(now time.Duration) bool {
	return n.isDown || n.replyDeadline != 0 && now > n.replyDeadline
}

func (r *Router) getNeighbour(id ident.NodeID) *neighbour {
	if r.neighbours[id] == nil {
		r.neighbours[id] = &neighbour{id: id}
	}
	return r.neighbours[id]
}

// scheduleBundle makes Flush send a bundle to n, even an empty one.
func (r *Router) scheduleBundle(n *neighbour) {
	if !n.pending.IsLinked() {
		r.pending.PushBack(&n.pending, n)
	}
}

// scheduleProbe makes the next bundle to n ask for a reply, at most once per probeInterval.
func (r *Router) scheduleProbe(n *neighbour, now time.Duration) {
	if !n.probeTicker.Fire(now, probeInterval) {
		return
	}
	if n.flags |= flagProbe; n.replyDeadline == 0 {
		n.replyDeadline = now + replyTimeout
	}
	r.scheduleBundle(n)
}

// HandleLinkUp reports a new connection to peer.
func (r *Router) HandleLinkUp(peer ident.NodeID) { r.getNeighbour(peer).isConnected = true }

// HandleLinkDown reports that the connection to peer broke or could not be made.
func (r *Router) HandleLinkDown(peer ident.NodeID) {
	n := r.getNeighbour(peer)
	n.isConnected, n.isDown, n.withdrawnUntil = false, true, 0
}

// CountConnections returns the number of open connections.
func (r *Router) CountConnections() (count int) {
	for _, n := range r.neighbours {
		if n != nil && n.isConnected {
			count++
		}
	}
	return count
}

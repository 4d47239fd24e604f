package relay

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// withdrawalLifetime is how long a withdrawal counts after the last bundle that repeats it.
const withdrawalLifetime = 2 * time.Second

// neighbour is the state of one direct connection, and of the frames whose destination is id. Its times are local.
type neighbour struct {
	id ident.NodeID
	// isIdle reports that the connection has carried no data since the last closeIdleConnections.
	isConnected, isIdle bool
	// isProbed reports the first hop of a path, whose delay probe measures. With isStandby it has only standby paths.
	isProbed, isStandby bool
	probe               hopProbe
	// isCandidate reports an element of Router.candidates, which is probed too.
	isCandidate bool
	load        loadMeter
	// needsRevisions makes the next bundle carry Router.revisions.
	needsRevisions bool
	revisionTicker timer.Ticker
	// owedProbe, unless 0, is the peer's time in its last unanswered probe, which arrived at owedSince.
	owedProbe, owedSince time.Duration
	withdrawnUntil       time.Duration
	detour               detour
	lag                  lag
	route                route

	// ownInterval is the bundle interval that this node asks of the peer, and advertisedInterval the converse. Each may be 0.
	ownInterval, advertisedInterval time.Duration
	// bundleCount counts the bundles with envelopes, in both directions, for adaptIntervals.
	bundleCount int
	// isReserved holds from a successful ReserveBundle until the bundle leaves.
	isReserved bool
	// isExpedited makes the bundle leave in the next Flush. hasExpeditedFrame holds from ExpediteFrame until that frame is sent.
	isExpedited, hasExpeditedFrame bool

	fullBundles [][]byte
	bundle      wire.Writer
	pacer       timer.Pacer
	pending     container.Link[*neighbour]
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

// HandleLinkUp reports a new connection to peer.
func (r *Router) HandleLinkUp(peer ident.NodeID) {
	n := r.getNeighbour(peer)
	n.isConnected, n.isIdle = true, false
}

// HandleLinkDown reports that the connection to peer broke or could not be made.
func (r *Router) HandleLinkDown(peer ident.NodeID) {
	n := r.getNeighbour(peer)
	n.isConnected, n.probe.isAnswered, n.withdrawnUntil = false, false, 0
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

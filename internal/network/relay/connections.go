package relay

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// idlePeriod is the shortest time without data after which a node closes a connection that it may not dial.
const idlePeriod = 15 * time.Second

// mayDial holds for the direct peers, and for the first hops of the plan's paths.
func (r *Router) mayDial(n *neighbour) bool { return n.isProbed || r.IsDirect(n.id) }

// mayTransmit also holds for an open connection, which is that of an earlier plan or of a peer with a later one.
func (r *Router) mayTransmit(n *neighbour) bool { return n.isConnected || r.mayDial(n) }

// transmitData is the only caller of Config.Transmit, which dials n if there is no connection.
func (r *Router) transmitData(n *neighbour, data []byte) {
	if !r.mayTransmit(n) {
		r.config.Counters.DroppedFrames++
		return
	}
	n.isIdle = false
	r.config.Counters.SocketFrames++
	r.config.Transmit(n.id, data)
}

// selectNextHop returns the node to which this one forwards e, or 0. A relay that is the third node of a detour reaches
// another site through its partner there.
func (r *Router) selectNextHop(e envelope) ident.NodeID {
	layout := r.config.Topology
	switch {
	case e.via != 0:
		if layout.HasNode(e.via) && e.via != r.config.Self && r.mayTransmit(r.getNeighbour(e.via)) {
			return e.via
		}
	case !layout.HasNode(e.destination):
	case r.mayDial(r.getNeighbour(e.destination)):
		return e.destination
	default:
		for _, path := range r.selectors[layout.GetNode(e.destination).Site].paths {
			if path.Egress == r.config.Self && path.Ingress != e.source {
				return path.Ingress
			}
		}
	}
	return 0
}

// closeIdleConnections runs once in each idlePeriod. Otherwise each replaced relay and each moved replica would leave
// connections behind.
func (r *Router) closeIdleConnections() {
	for _, n := range r.neighbours {
		if n == nil || !n.isConnected {
			continue
		}
		if n.isIdle && !r.mayDial(n) && r.config.Disconnect != nil {
			r.config.Disconnect(n.id)
		}
		n.isIdle = true
	}
}

package relay

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// GetHops returns the first relay on the path to destination, and the second one unless this node is a relay of that
// path. Both are 0 if the path has no relay.
func (r *Router) GetHops(destination ident.NodeID) (next, via ident.NodeID) {
	path := r.getPath(destination)
	if path.Egress == r.config.Self {
		return path.Ingress, 0
	}
	return path.Egress, path.Ingress
}

// ReserveBundle returns the time until the next bundle to hop leaves. If that is 0, it also takes this node's direct frames
// for hop until the next Flush, which saves their socket write. They keep their order, because that Flush sends the bundle.
func (r *Router) ReserveBundle(hop ident.NodeID) time.Duration {
	n := r.getNeighbour(hop)
	delay := r.getBundleDelay(n, r.config.GetElapsed())
	if delay == 0 {
		n.isReserved = true
		r.scheduleBundle(n)
	}
	return delay
}

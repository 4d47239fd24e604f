package relay

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// withdrawalMarker, alone in its frame, asks the receiver to use the sender as a relay only if it has no other path.
const withdrawalMarker = minMarker - 1

// WithdrawRelay makes the neighbours of a node that will stop take other paths. It reports whether the node is a relay.
func (r *Router) WithdrawRelay() (isRelay bool) {
	r.isWithdrawn = r.isRelay(r.config.Self)
	return r.isWithdrawn
}

func (r *Router) isRelay(id ident.NodeID) bool {
	return slices.Contains(r.getRelays(r.config.Topology.GetNode(id).Site), id)
}

// checkRelays repeats the node's withdrawal. It also probes the failed relays, because a standby must know which
// have returned before its first frame.
func (r *Router) checkRelays(now time.Duration) {
	if !r.relayTicker.Fire(now, probeInterval) {
		return
	}
	isWithdrawn := r.isWithdrawn && r.config.MaySendWithdrawal != nil && r.config.MaySendWithdrawal()
	for _, n := range r.neighbours {
		if n == nil {
			continue
		}
		if isWithdrawn && n.isConnected {
			r.transmitData(n.id, binary.LittleEndian.AppendUint32(nil, withdrawalMarker))
		}
		if n.hasFailed(now) && r.isRelay(n.id) {
			r.scheduleProbe(n, now)
		}
	}
}

func (r *Router) handleWithdrawal(peer ident.NodeID) {
	r.getNeighbour(peer).withdrawnUntil = r.config.GetElapsed() + announcementLifetime
	r.selectLocalRelay()
}

// findWithdrawnRelay returns the first of candidates that has withdrawn and still works, or 0.
func (r *Router) findWithdrawnRelay(candidates []ident.NodeID) ident.NodeID {
	now := r.config.GetElapsed()
	for _, id := range candidates {
		if n := r.getNeighbour(id); now < n.withdrawnUntil && !n.hasFailed(now) {
			return id
		}
	}
	return 0
}

package relay

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// withdrawalMarker, alone in its frame, asks the receiver to use the sender as a relay only if it has no other path.
const withdrawalMarker = minMarker - 1

// HandoverDelay is how long a relay keeps using a withdrawn relay before it tries a standby of its own site. If the other
// site has no working relay left, of which the standby may be unaware, its nodes announce themselves within this time.
const HandoverDelay = 4 * probeInterval

// WithdrawRelay makes the neighbours of a node that will stop take other paths. It reports whether the node is a relay,
// or the third node of a detour.
func (r *Router) WithdrawRelay() (isRelay bool) {
	r.isWithdrawn = r.isRelay(r.config.Self) || r.config.GetElapsed() < r.detourUsedUntil
	return r.isWithdrawn
}

func (r *Router) isRelay(id ident.NodeID) bool {
	return slices.Contains(r.getRelays(r.config.Topology.GetNode(id).Site), id)
}

// checkRelays repeats the node's withdrawal. It also probes the failed relays, because a standby must know which
// have returned before its first frame.
func (r *Router) checkRelays(now time.Duration) {
	isWithdrawn := r.isWithdrawn || r.trackHalfConnection(now)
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

// trackHalfConnection reports whether isHalfConnected has held for as long as the site would wait for a failed relay.
func (r *Router) trackHalfConnection(now time.Duration) bool {
	if !r.isHalfConnected(now) {
		r.halfConnectedSince = 0
		return false
	}
	r.halfConnectedSince = cmp.Or(r.halfConnectedSince, now)
	return now-r.halfConnectedSince >= r.getBypassDelay()
}

// isHalfConnected reports a relay that reaches no node of its site, or no other site, and no later relay either. The side
// that it does reach gets its replies, and so would keep using it.
func (r *Router) isHalfConnected(now time.Duration) bool {
	relays := r.getRelays(r.site)
	index := slices.Index(relays, r.config.Self)
	if index < 0 {
		return false
	}
	if later := r.selectRelay(relays[index+1:]); later != 0 {
		r.scheduleProbe(r.getNeighbour(later), now)
		return false
	}
	local := slices.DeleteFunc(slices.Clone(r.config.Topology.Sites[r.site].Nodes), r.isRelay)
	return r.confirmFailures(local, now) || r.confirmFailures(r.listRemoteHops(), now)
}

// confirmFailures reports whether all of hops have failed. It probes them once one has, because an idle hop never fails.
func (r *Router) confirmFailures(hops []ident.NodeID, now time.Duration) (haveAllFailed bool) {
	if !slices.ContainsFunc(hops, func(id ident.NodeID) bool { return r.getNeighbour(id).hasFailed(now) }) {
		return false
	}
	haveAllFailed = true
	for _, id := range hops {
		haveAllFailed = haveAllFailed && r.getNeighbour(id).hasFailed(now)
		r.scheduleProbe(r.getNeighbour(id), now)
	}
	return haveAllFailed
}

func (r *Router) handleWithdrawal(peer ident.NodeID) {
	n, now := r.getNeighbour(peer), r.config.GetElapsed()
	if now >= n.withdrawnUntil {
		n.withdrawnSince = now
	}
	n.withdrawnUntil = now + announcementLifetime
	r.selectLocalRelay()
}

// isHandoverDue reports whether frames should leave withdrawn for a later relay of this site, which may reach one of
// candidates that this node does not.
func (r *Router) isHandoverDue(withdrawn ident.NodeID, candidates []ident.NodeID) bool {
	now := r.config.GetElapsed()
	return now-r.getNeighbour(withdrawn).withdrawnSince >= HandoverDelay &&
		slices.ContainsFunc(candidates, func(id ident.NodeID) bool { return r.getNeighbour(id).hasFailed(now) })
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

// Package relay carries frames between sites through one node of each, so that a node's connections and
// socket writes do not grow with the cluster (journal/relaying.md).
//
// Invariant: a frame reaches its destination unchanged or not at all. A relay neither reads it nor
// repeats it. A failure of a path can lose or reorder frames, which package link detects from end to end.
// Frames between two replicas of a group, or between sites without relays, take the direct connection unless it is cut.
package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Config configures a Router.
type Config struct {
	Self     ident.NodeID
	Topology *topology.Topology
	// BundleInterval is the mean interval between bundles to one neighbour under load.
	BundleInterval time.Duration
	// AllowsDetours lets frames bypass a cut direct link through a third node.
	AllowsDetours bool
	// GetElapsed returns the local time.
	GetElapsed func() time.Duration
	Counters   *protocol.Counters
	// Transmit sends data, which it copies, on the connection to peer. Only Send and Flush call it.
	Transmit func(peer ident.NodeID, data []byte)
	// Deliver receives each frame for this node. source need not be a node of Topology.
	Deliver func(source ident.NodeID, frame []byte)
	// IsDenylisted reports that peer may send no other node's frames. It may be nil.
	IsDenylisted func(peer ident.NodeID) bool
	// GetQueuedBytes returns the size of the data for peer that Transmit has not written yet. It may be nil.
	GetQueuedBytes func(peer ident.NodeID) int
}

// Router is the layer between one node's links and its connections.
type Router struct {
	config Config
	site   int
	// isReplicaPeer and neighbours are indexed by node ID.
	isReplicaPeer                  []bool
	neighbours                     []*neighbour
	pending                        container.List[*neighbour]
	announcementTicker, pathTicker timer.Ticker
	// checkedAt is the local time of the last selectLocalRelay.
	checkedAt time.Duration
	// bypassAt, unless 0, is when this node stops waiting for the failed relays of its site.
	bypassAt time.Duration
	// failbackAt is when the last frames return to the site's only relay after a bypass.
	failbackAt  time.Duration
	heldPaths   []*path
	relayTicker timer.Ticker
	isWithdrawn bool
	// hasProbedRelays is set by probeFirstRelays.
	hasProbedRelays bool
	// detourUsedUntil is pathTimeout after the last frame or reply to a path probe that this node has forwarded.
	detourUsedUntil time.Duration
	// heldBytes is the size of the frames in heldPaths, and queuedBytes the result of the last measureQueues.
	heldBytes, queuedBytes int
	// halfConnectedSince, unless 0, is the local time from which isHalfConnected has held.
	halfConnectedSince time.Duration
}

// NewRouter returns a Router that expects every relay to work.
func NewRouter(config Config) *Router {
	r := &Router{config: config, site: config.Topology.GetNode(config.Self).Site}
	r.SetTopology(config.Topology)
	return r
}

// SetTopology replaces Config.Topology with a later version.
func (r *Router) SetTopology(next *topology.Topology) {
	r.config.Topology, r.neighbours = next, container.Extend(r.neighbours, len(next.Nodes)+1)
	r.isReplicaPeer = make([]bool, len(next.Nodes)+1)
	for _, group := range next.ListHostedGroups(r.config.Self) {
		for _, node := range group.Descriptor.ListMembers() {
			r.isReplicaPeer[node] = true
		}
	}
}

// IsDirect reports whether frames for destination take its own connection, outside any bundle.
func (r *Router) IsDirect(destination ident.NodeID) bool {
	return r.isReplicaPeer[destination] || len(r.getRelays(r.site))+len(r.getRelays(r.config.Topology.GetNode(destination).Site)) == 0
}

// Send transmits frame, or copies it for Flush.
func (r *Router) Send(destination ident.NodeID, frame []byte) {
	if r.IsDirect(destination) {
		r.sendDirect(destination, frame)
		return
	}
	r.routeEnvelope(envelope{source: r.config.Self, destination: destination, frame: frame})
}

// selectFirstHop returns the neighbour through which a destination that is not direct is reached, or 0.
func (r *Router) selectFirstHop(destination ident.NodeID) ident.NodeID {
	if next := r.selectLocalRelay(); next != 0 && next != r.config.Self {
		return cmp.Or(r.selectBypassHop(destination), next)
	}
	return r.selectNextHop(destination)
}

// selectBypassHop returns, before failbackAt, a connected hop to destination without a recent failure, or 0.
func (r *Router) selectBypassHop(destination ident.NodeID) ident.NodeID {
	now := r.config.GetElapsed()
	if now >= r.failbackAt {
		return 0
	}
	hop := r.selectNextHop(destination)
	if n := r.neighbours[hop]; n == nil || !n.isConnected || now < max(n.trustedAt, n.withdrawnUntil) {
		return 0
	}
	return hop
}

// probeFirstRelays lets the new process of a site's first relay find its cut links before its site's frames return.
func (r *Router) probeFirstRelays(now time.Duration) {
	if r.hasProbedRelays || slices.Index(r.getRelays(r.site), r.config.Self) != 0 {
		return
	}
	r.hasProbedRelays = true
	for index, site := range r.config.Topology.Sites {
		if index != r.site && len(site.Relays) > 0 {
			r.scheduleProbe(r.getNeighbour(site.Relays[0]), now)
		}
	}
}

// GetQueuedBytes returns the size of the unwritten data that a frame for destination would wait behind at this node.
func (r *Router) GetQueuedBytes(destination ident.NodeID) int {
	if r.config.GetQueuedBytes == nil {
		return 0
	}
	if r.IsDirect(destination) {
		return r.config.GetQueuedBytes(cmp.Or(r.GetDetour(destination), destination))
	}
	return r.config.GetQueuedBytes(r.selectFirstHop(destination))
}

func (r *Router) transmitData(peer ident.NodeID, data []byte) {
	r.config.Counters.SocketFrames++
	r.config.Transmit(peer, data)
}

func (r *Router) getRelays(site int) []ident.NodeID { return r.config.Topology.Sites[site].Relays }

// selectLocalRelay returns 0 if this site has no relay, or from bypassAt on.
func (r *Router) selectLocalRelay() ident.NodeID {
	relays, now := r.getRelays(r.site), r.config.GetElapsed()
	r.checkedAt = now
	if next := r.selectRelay(relays); next != 0 || len(relays) == 0 {
		if len(relays) == 1 && r.bypassAt != 0 && now >= r.bypassAt {
			r.failbackAt = now + onlyRelayFailbackDelay
		}
		r.bypassAt = 0
		return next
	}
	delay := r.getBypassDelay()
	withdrawn := r.findWithdrawnRelay(relays)
	if withdrawn != 0 {
		// Another relay may have returned since its last probe.
		delay = 2 * probeInterval
	}
	if r.bypassAt = cmp.Or(r.bypassAt, now+delay); now < r.bypassAt {
		return cmp.Or(withdrawn, relays[0])
	}
	r.announceSelf()
	return 0
}

func (r *Router) getBypassDelay() time.Duration {
	return bypassDelayPerNode * time.Duration(len(r.config.Topology.Sites[r.site].Nodes))
}

// checkLocalRelay makes a node that sends nothing through its relays notice their failure, and announce itself.
func (r *Router) checkLocalRelay(now time.Duration) {
	if now-r.checkedAt < announcementInterval {
		return
	}
	if next := r.selectLocalRelay(); next != 0 && next != r.config.Self {
		r.scheduleProbe(r.getNeighbour(next), now)
	}
}

// selectNextHop returns the hop that follows this site's relay, or 0. A relay that cannot reach that hop
// passes the frame to a later relay of its site, so that one broken connection isolates no node.
func (r *Router) selectNextHop(destination ident.NodeID) ident.NodeID {
	candidates, fallback := []ident.NodeID{destination}, destination
	if site := r.config.Topology.GetNode(destination).Site; site != r.site && len(r.getRelays(site)) > 0 {
		// A node that is cut off would otherwise dial every node of the cluster. A removed one receives no announcement.
		if candidates = r.getRelays(site); !r.config.Topology.GetNode(r.config.Self).IsRemoved {
			fallback = 0
		}
	}
	if next := r.selectRelay(candidates); next != 0 {
		return next
	}
	if n := r.neighbours[destination]; n != nil && r.config.GetElapsed() < n.heardUntil && r.selectRelay([]ident.NodeID{destination}) != 0 {
		return destination
	}
	withdrawn, localRelays := r.findWithdrawnRelay(candidates), r.getRelays(r.site)
	index := slices.Index(localRelays, r.config.Self)
	if index < 0 || withdrawn == destination || withdrawn != 0 && !r.isHandoverDue(withdrawn, candidates) {
		return cmp.Or(withdrawn, fallback)
	}
	if next := cmp.Or(r.selectRelay(localRelays[index+1:]), withdrawn); next != 0 {
		return next
	}
	return cmp.Or(r.selectIngressNode(r.config.Topology.GetNode(destination).Site), fallback)
}

// selectIngressNode returns a node of site that forwards the frames for a hop there that this relay cannot reach, or 0.
func (r *Router) selectIngressNode(site int) ident.NodeID {
	if !r.config.AllowsDetours {
		return 0
	}
	candidates := make([]ident.NodeID, 0, ingressNodeCount)
	for _, id := range r.config.Topology.Sites[site].Nodes {
		if len(candidates) < ingressNodeCount && !r.isRelay(id) {
			candidates = append(candidates, id)
		}
	}
	return cmp.Or(r.selectRelay(candidates), r.findWithdrawnRelay(candidates))
}

// announceSelf lets the relays of other sites reach this node, whose own site has no working relay.
func (r *Router) announceSelf() {
	now := r.config.GetElapsed()
	if !r.announcementTicker.Fire(now, announcementInterval) {
		return
	}
	for _, id := range r.listRemoteHops() {
		r.scheduleBundle(r.getNeighbour(id))
	}
}

// listRemoteHops returns the relays of the other sites, and every node of those that have none.
func (r *Router) listRemoteHops() (hops []ident.NodeID) {
	for index, site := range r.config.Topology.Sites {
		switch {
		case index == r.site:
		case len(site.Relays) == 0:
			hops = append(hops, site.Nodes...)
		default:
			hops = append(hops, site.Relays...)
		}
	}
	return hops
}

// selectRelay returns the first of candidates that works and has not withdrawn, preferably without a recent failure, or 0.
func (r *Router) selectRelay(candidates []ident.NodeID) (selected ident.NodeID) {
	now := r.config.GetElapsed()
	for _, id := range candidates {
		if id == r.config.Self {
			return id
		}
		switch n := r.getNeighbour(id); {
		case n.hasFailed(now):
			n.trustedAt = now + failbackDelay
			r.scheduleProbe(n, now)
		case now < n.withdrawnUntil:
		case now >= n.trustedAt:
			return id
		case selected == 0:
			selected = id
		}
	}
	return selected
}

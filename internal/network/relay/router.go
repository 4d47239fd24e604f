// Package relay carries frames between sites through one node of each, so that a node's connections and
// socket writes do not grow with the cluster (journal/source-selected-paths.md).
//
// Invariant: a frame reaches its destination unchanged or not at all. Its source selects the whole path, and a relay
// neither reads, holds nor repeats it. A change of path can lose or reorder frames, which package retransmit
// repairs from end to end. Frames between nodes for which IsDirect holds take the direct connection unless it is cut.
//
// Invariant: a node dials only the peers for which mayDial holds. A timeout changes a path, and never adds such a peer.
package relay

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/network/retransmit"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Config configures a Router.
type Config struct {
	Self     ident.NodeID
	Topology *topology.Topology
	// Process differs in each run of the node.
	Process uint32
	// MaxDirectMachines is the size of the largest cluster without relays.
	MaxDirectMachines int
	// BundleInterval is the shortest mean interval between bundles to one neighbour under load.
	BundleInterval time.Duration
	// AllowsDetours lets frames bypass a cut direct link through a third node.
	AllowsDetours bool
	// RevisesPlan lets the node change the relays of its site, and needs Logger.
	RevisesPlan bool
	Logger      *slog.Logger
	// ReadMachineLoad may be nil.
	ReadMachineLoad func() MachineLoad
	// GetElapsed returns the local time.
	GetElapsed func() time.Duration
	Counters   *protocol.Counters
	// Transmit sends data, which it copies, on the connection to peer. Only Send and Flush call it.
	Transmit func(peer ident.NodeID, data []byte)
	// Disconnect closes the connection to peer. Only Flush calls it. It may be nil.
	Disconnect func(peer ident.NodeID)
	// OnPlan, unless nil, receives each plan that the node adopts, with its topology.
	OnPlan func(*topology.Topology, siteplan.Plan)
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
	// isDirectPeer and neighbours are indexed by node ID.
	isDirectPeer []bool
	neighbours   []*neighbour
	pending      container.List[*neighbour]
	streams      *retransmit.Set
	// selectors is indexed by site, and nil for a site whose nodes this one reaches directly.
	selectors []*selector
	// localRelays has the other relays and standbys of this site, and partners the relays to which this one forwards its site's
	// frames. standbyPartners has the far ends of the standby paths through this node.
	localRelays, partners, standbyPartners []*neighbour
	// leaves has, at a relay, the nodes of its site that neither coordinate nor relay.
	leaves []*neighbour

	// plan is basePlan, which the topology implies, with the revisions of adoptedDigest.
	basePlan, plan siteplan.Plan
	revisions      siteplan.Revisions
	adoptedDigest  uint32
	// planners has those of this site, by rank. planner is nil unless this node is one, and probes candidates.
	planners                   []ident.NodeID
	planner                    *siteplan.Planner
	candidates                 []*neighbour
	planTicker, greetingTicker timer.Ticker

	pathTicker, selectionTicker, queueTicker, adaptationTicker, idleTicker timer.Ticker
	isWithdrawn                                                            bool
	// forwardedUntil is pathTimeout after the last frame or reply to a path probe that this node has forwarded.
	forwardedUntil time.Duration
	// expeditedPacer counts the bundles that left early.
	expeditedPacer timer.Pacer
	// queuedBytes is the result of the last measureQueues.
	queuedBytes int
}

// NewRouter returns a Router that starts on the first path to each site.
func NewRouter(config Config) *Router {
	r := &Router{config: config, site: config.Topology.GetNode(config.Self).Site}
	r.Restart(config.Process)
	r.SetTopology(config.Topology)
	return r
}

// Restart forgets the unacknowledged frames, and replaces Config.Process.
func (r *Router) Restart(process uint32) {
	r.streams = retransmit.NewSet(retransmit.Config{Process: process, GetElapsed: r.config.GetElapsed,
		GetRoundTrip: r.estimateRoundTrip, Transmit: r.sendSegment, SelectNextPath: r.selectNextPath})
}

// SetTopology replaces Config.Topology with a later version.
func (r *Router) SetTopology(next *topology.Topology) {
	isNewVersion := r.selectors == nil || next.GetVersion() != r.config.Topology.GetVersion()
	r.config.Topology, r.neighbours = next, container.Extend(r.neighbours, len(next.Nodes)+1)
	if isNewVersion {
		r.basePlan = siteplan.New(next, r.config.MaxDirectMachines)
		r.adoptPlan()
	}
	r.updateDirectPeers()
	r.updatePlanners()
}

func (r *Router) updateDirectPeers() {
	layout := r.config.Topology
	r.isDirectPeer = make([]bool, len(layout.Nodes)+1)
	for _, group := range layout.ListHostedGroups(r.config.Self) {
		for _, node := range group.Descriptor.ListMembers() {
			r.isDirectPeer[node] = true
		}
	}
	for _, node := range layout.ListOverlayPeers(r.config.Self) {
		r.isDirectPeer[node] = true
	}
	for _, n := range r.partners {
		r.isDirectPeer[n.id] = true
	}
	if r.config.OnPlan != nil {
		r.config.OnPlan(layout, r.plan)
	}
}

// adoptPlan keeps the state of each path and hop that stays.
func (r *Router) adoptPlan() {
	layout, self := r.config.Topology, r.config.Self
	plan, previous := r.basePlan.ApplyRevisions(layout, &r.revisions), slices.Concat(r.localRelays, r.partners, r.standbyPartners, r.leaves)
	r.plan, r.adoptedDigest = plan, r.revisions.GetDigest()
	for _, n := range previous {
		n.isProbed, n.isStandby = false, false
	}
	r.localRelays, r.partners, r.standbyPartners, r.leaves = nil, nil, nil, nil
	r.selectors = container.Extend(r.selectors, len(layout.Sites))
	for site := range layout.Sites {
		paths := plan.ListPaths(r.site, site)
		if len(paths) == 0 || layout.GetNode(self).IsRemoved {
			r.selectors[site] = nil
			continue
		}
		if r.selectors[site] == nil {
			r.selectors[site] = &selector{hasRoutes: true}
		}
		standbyPaths := plan.ListStandbyPaths(r.site, site)
		r.selectors[site].setPaths(r.config.GetElapsed(), paths, standbyPaths)
		r.partners = r.addFirstHops(r.partners, paths)
		r.standbyPartners = r.addFirstHops(r.standbyPartners, standbyPaths)
	}
	for _, n := range r.localRelays {
		n.isStandby = !slices.Contains(plan.GetRelays(r.site), n.id)
	}
	for _, n := range r.standbyPartners {
		n.isStandby = true
	}
	if len(r.partners) > 0 {
		r.leaves = r.listLeaves(plan)
	}
	for _, n := range previous {
		if !slices.Contains(r.leaves, n) && !slices.Contains(r.partners, n) {
			n.ownInterval = 0
		}
		if !n.isProbed && !n.isCandidate {
			n.probe = hopProbe{}
		}
	}
}

// addFirstHops probes the first hop of each path. It appends one to partners if this node is the path's egress.
func (r *Router) addFirstHops(partners []*neighbour, paths []siteplan.Path) []*neighbour {
	for _, path := range paths {
		if path.Egress == r.config.Self {
			partners = r.addProbedNeighbour(partners, path.Ingress)
		} else {
			r.localRelays = r.addProbedNeighbour(r.localRelays, path.Egress)
		}
	}
	return partners
}

func (r *Router) addProbedNeighbour(list []*neighbour, id ident.NodeID) []*neighbour {
	n := r.getNeighbour(id)
	if n.isProbed {
		return list
	}
	n.isProbed = true
	return append(list, n)
}

// IsDirect reports whether frames for destination take its own connection, outside any bundle. That holds within a
// site, for Raft peers, overlay peers and a relay's partners, for a removed node, and if either site has no relays.
func (r *Router) IsDirect(destination ident.NodeID) bool {
	node := r.config.Topology.GetNode(destination)
	return r.isDirectPeer[destination] || r.selectors[node.Site] == nil || node.IsRemoved
}

// HasRelays reports whether this node reaches any site through relays.
func (r *Router) HasRelays() bool {
	return slices.ContainsFunc(r.selectors, func(s *selector) bool { return s != nil })
}

func (r *Router) getRoundTrip(peer ident.NodeID) time.Duration {
	return r.config.Topology.GetRoundTrip(r.site, r.config.Topology.GetNode(peer).Site)
}

// Send transmits frame, or copies it for Flush.
func (r *Router) Send(destination ident.NodeID, frame []byte) {
	if r.IsDirect(destination) {
		r.streams.EndStream(destination)
		r.sendDirect(destination, frame)
	} else {
		r.streams.Send(destination, frame)
	}
}

// deliverData passes on a frame for this node, or the frame of a segment if that is the next one.
func (r *Router) deliverData(source ident.NodeID, data []byte) {
	switch {
	case !retransmit.IsSegment(data):
		r.config.Deliver(source, data)
	case r.config.Topology.HasNode(source):
		if frame := r.streams.Receive(source, data); len(frame) > 0 {
			r.config.Deliver(source, frame)
		}
	}
}

func (r *Router) sendSegment(destination ident.NodeID, segment []byte) {
	if next, via := r.GetHops(destination); next == 0 {
		r.sendDirect(destination, segment)
	} else {
		n := r.getNeighbour(destination)
		r.queueEnvelope(next, envelope{source: r.config.Self, destination: destination, via: via, isExpedited: n.hasExpeditedFrame, frame: segment})
		n.hasExpeditedFrame = false
	}
}

// getFirstHop returns the neighbour that receives this node's frames for destination.
func (r *Router) getFirstHop(destination ident.NodeID) ident.NodeID {
	if next, _ := r.GetHops(destination); next != 0 {
		return next
	}
	return cmp.Or(r.GetDetour(destination), destination)
}

// UsesConnection reports whether this node's frames for peer depend on the connection to peer.
func (r *Router) UsesConnection(peer ident.NodeID) bool {
	return r.getPath(peer) == directPath && r.GetDetour(peer) == 0
}

// GetBundleDelay returns the time until a frame for destination would leave this node.
func (r *Router) GetBundleDelay(destination ident.NodeID) time.Duration {
	if r.getPath(destination) == directPath {
		return 0
	}
	return r.getBundleDelay(r.getNeighbour(r.getFirstHop(destination)), r.config.GetElapsed())
}

// GetQueuedBytes returns the size of the unwritten data that a frame for destination would wait behind at this node.
func (r *Router) GetQueuedBytes(destination ident.NodeID) int {
	if r.config.GetQueuedBytes == nil {
		return 0
	}
	return r.config.GetQueuedBytes(r.getFirstHop(destination))
}

// WithdrawRelay makes the neighbours of a node that will stop take other paths. It reports whether the node is a relay,
// or the third node of a detour.
func (r *Router) WithdrawRelay() (isRelay bool) {
	r.isWithdrawn = len(r.partners) > 0 || r.config.GetElapsed() < r.forwardedUntil
	return r.isWithdrawn
}

func (r *Router) isDenylisted(peer ident.NodeID) bool {
	return r.config.IsDenylisted != nil && r.config.IsDenylisted(peer)
}

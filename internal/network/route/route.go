// Package route finds the leaders of groups, and tracks the messages that wait for a leader or for
// its answer. Routes are hints: a wrong one costs time, never safety.
package route

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/pairtimer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// probeInterval separates the queries for one group's leader.
	probeInterval = 50 * time.Millisecond
	// unreachableProbeInterval replaces it once an election is overdue, because the queries may pile up in a stalled link.
	unreachableProbeInterval = 200 * time.Millisecond
	// silenceTimeout is how long a former leader that owes an answer may be silent.
	silenceTimeout = 250 * time.Millisecond
	// supersededTimeout is how long a former leader that is not silent has to answer.
	supersededTimeout = 500 * time.Millisecond
	// predecessorTimeout is how long a leader that has handed over, and may be slow, can be silent.
	predecessorTimeout = time.Second
	// unsentTimeout is how long a message waits for a leader. It covers an election.
	unsentTimeout = 1500 * time.Millisecond
	// isolationTimeout is how long a node hears nobody before it fails all its messages, so that its clients go elsewhere.
	isolationTimeout = 500 * time.Millisecond
)

// Owner is the sender of a Delivery.
type Owner interface {
	// Transmit sends the message to node.
	Transmit(node ident.NodeID)
	// HandleLoss reports that no answer is expected, although the message may have arrived if it was sent.
	HandleLoss()
}

// Delivery tracks one message to a group's leader. It is embedded in its Owner.
type Delivery struct {
	link  container.Link[*Delivery]
	owner Owner
	// ChangedAt is the local time at which the message was sent or, while it is unsent, dispatched.
	ChangedAt time.Duration
	group     ident.GroupID
	// Node and Incarnation identify the process to which the message was sent. Node is 0 while it is unsent.
	Node        ident.NodeID
	Incarnation link.Incarnation
}

// Finish stops the tracking.
func (d *Delivery) Finish() { d.link.Remove() }

type route struct {
	group  *topology.Group
	leader ident.NodeID
	term   uint64
	// predecessor, unless 0, is the last leader that handed over. It answers every message.
	predecessor ident.NodeID
	// isRefusing reports that leader refused a message, and that no accepting leader is known since.
	isRefusing               bool
	unsent, sent, superseded container.List[*Delivery]
	busySince, changedAt     time.Duration
	// unreachableAt, unless 0, is when the leader had been silent for unsentTimeout without a successor.
	unreachableAt                  time.Duration
	probeTicker, predecessorTicker timer.Ticker
	active                         container.Link[*route]
	// backoffs has the relayed replicas that were probed.
	backoffs map[ident.NodeID]*pairtimer.Backoff
}

// Table has a route for every group.
type Table struct {
	topology      *topology.Topology
	links         *link.Outbox
	clock         *clock.Clock
	routes        []*route
	active        container.List[*route]
	ticker        timer.Ticker
	probeThrottle timer.Throttle
	hasRelays     bool
	// isSiteConnected is indexed by site, and reports a call of connectSite.
	isSiteConnected []bool
}

// NewTable returns a table that expects each group's leader at its home node.
func NewTable(cluster *topology.Topology, links *link.Outbox, fenceClock *clock.Clock) *Table {
	return &Table{topology: cluster, links: links, clock: fenceClock, routes: make([]*route, len(cluster.Groups)+1)}
}

// SetTopology makes probes go to the replicas of a later version. The known leaders stay.
func (t *Table) SetTopology(cluster *topology.Topology) {
	t.topology, t.routes = cluster, container.Extend(t.routes, len(cluster.Groups)+1)
	for _, r := range t.routes {
		if r != nil {
			r.group = cluster.GetGroup(r.group.ID)
		}
	}
}

// SetHasRelays states whether the node reaches any site through relays.
func (t *Table) SetHasRelays(hasRelays bool) { t.hasRelays = hasRelays }

func (t *Table) getRoute(group ident.GroupID) *route {
	if t.routes[group] == nil {
		description := t.topology.GetGroup(group)
		t.routes[group] = &route{group: description, leader: description.Replicas[0]}
	}
	return t.routes[group]
}

// GetLeader returns the last known leader of group.
func (t *Table) GetLeader(group ident.GroupID) ident.NodeID { return t.getRoute(group).leader }

// GetUnsentCount returns the number of messages that wait for a leader of group.
func (t *Table) GetUnsentCount(group ident.GroupID) int { return t.getRoute(group).unsent.GetLength() }

// Dispatch transmits a message to the leader of group, now or once one is known and connected.
func (t *Table) Dispatch(delivery *Delivery, group ident.GroupID, owner Owner) {
	r := t.getRoute(group)
	if !r.active.IsLinked() {
		t.active.PushBack(&r.active, r)
	}
	delivery.owner, delivery.group, delivery.Node, delivery.ChangedAt = owner, group, 0, t.clock.GetElapsed()
	if incarnation := t.links.Connect(r.leader); incarnation != 0 && !r.isRefusing && r.unsent.GetLength() == 0 {
		t.transmitDelivery(r, delivery, incarnation)
		return
	}
	r.unsent.PushBack(&delivery.link, delivery)
	if t.hasRelays && r.group.Role == topology.RoleShard && r.group.Site != t.topology.GetNode(t.links.GetSelf()).Site {
		t.connectSite(r.group.Site)
	}
	t.transmitUnsent(r)
}

// connectSite opens the links to the leaders of all shards of site, once. Keys are hashed over those shards, so a caller of
// one soon calls the others, and each first call would wait for a handshake through the relays.
func (t *Table) connectSite(site int) {
	if t.isSiteConnected = container.Extend(t.isSiteConnected, site+1); t.isSiteConnected[site] {
		return
	}
	t.isSiteConnected[site] = true
	for _, shard := range t.topology.Sites[site].Shards {
		t.links.Connect(t.GetLeader(shard))
	}
}

// IsAcceptedBy reports whether Dispatch would transmit a message for group to node at once.
func (t *Table) IsAcceptedBy(group ident.GroupID, node ident.NodeID) bool {
	r := t.getRoute(group)
	return r.leader == node && !r.isRefusing && t.links.Connect(node) != 0
}

// IsRefusing reports that the leader of group has refused a message, and that no accepting one is known since.
func (t *Table) IsRefusing(group ident.GroupID) bool { return t.getRoute(group).isRefusing }

// RecordRefusal handles the refusal of a message by a node that does not lead.
func (t *Table) RecordRefusal(delivery *Delivery) {
	if r := t.getRoute(delivery.group); r.leader == delivery.Node {
		r.isRefusing = true
	}
}

// Redispatch is RecordRefusal, and transmits the message again.
func (t *Table) Redispatch(delivery *Delivery) {
	t.RecordRefusal(delivery)
	t.Dispatch(delivery, delivery.group, delivery.owner)
}

func (t *Table) transmitUnsent(r *route) {
	if r.unsent.GetLength() == 0 {
		return
	}
	incarnation := t.links.Connect(r.leader)
	if incarnation == 0 || r.isRefusing {
		return
	}
	for r.unsent.GetLength() > 0 {
		t.transmitDelivery(r, r.unsent.GetFront(), incarnation)
	}
}

func (t *Table) transmitDelivery(r *route, delivery *Delivery, incarnation link.Incarnation) {
	delivery.Node, delivery.Incarnation, delivery.ChangedAt = r.leader, incarnation, t.clock.GetElapsed()
	if r.sent.GetLength() == 0 {
		r.busySince = delivery.ChangedAt
	}
	r.sent.PushBack(&delivery.link, delivery)
	delivery.owner.Transmit(r.leader)
}

// Update applies what a replica says about its group.
func (t *Table) Update(info *protocol.RouteInfo) {
	r := t.getRoute(info.Group)
	r.predecessor = cmp.Or(info.Predecessor, r.predecessor)
	if info.Leader == 0 || info.Term < r.term || (info.Term == r.term && !info.IsAccepting && info.Predecessor == 0) {
		return
	}
	if info.Leader == r.predecessor {
		r.predecessor = 0
	}
	if info.Leader != r.leader {
		r.changedAt, r.unreachableAt = t.clock.GetElapsed(), 0
		for delivery := range r.sent.Iterate() {
			r.superseded.PushBack(&delivery.link, delivery)
		}
	}
	r.leader, r.term, r.isRefusing = info.Leader, info.Term, false
	t.transmitUnsent(r)
}

// IsUnreachable reports that the leader of group has been silent for longer than an election takes, and
// that no successor is known. It probes such a group, because callers then send it nothing else.
func (t *Table) IsUnreachable(group ident.GroupID) bool {
	r := t.getRoute(group)
	if r.unreachableAt == 0 || t.links.GetLastHeard(r.leader) >= r.unreachableAt {
		return false
	}
	t.Probe(group)
	return true
}

// Probe asks the replicas of group for its leader, at most once per probeInterval.
func (t *Table) Probe(group ident.GroupID) {
	r := t.getRoute(group)
	now, interval := t.clock.GetElapsed(), probeInterval
	if r.unreachableAt != 0 && t.links.GetLastHeard(r.leader) < r.unreachableAt {
		interval = unreachableProbeInterval
	}
	isDue := t.probeThrottle.Fire(&r.probeTicker, now, interval)
	if isDue {
		for _, replica := range r.group.Replicas {
			if !t.links.IsRelayed(replica) || r.getBackoff(replica).TryProbe(now, t.links.GetLastHeard(replica)) {
				t.links.Send(replica, &protocol.RouteQuery{Group: group})
			}
		}
	}
}

func (r *route) getBackoff(replica ident.NodeID) *pairtimer.Backoff {
	if r.backoffs == nil {
		r.backoffs = map[ident.NodeID]*pairtimer.Backoff{}
	}
	if r.backoffs[replica] == nil {
		r.backoffs[replica] = &pairtimer.Backoff{}
	}
	return r.backoffs[replica]
}

// HandleConnect transmits the messages that waited for the link to peer.
func (t *Table) HandleConnect(peer ident.NodeID) {
	for r := range t.active.Iterate() {
		if r.leader == peer {
			t.transmitUnsent(r)
		}
	}
}

// HandleLoss fails the messages that were sent to peer.
func (t *Table) HandleLoss(peer ident.NodeID) {
	var lost container.List[*Delivery]
	for r := range t.active.Iterate() {
		isSentToPeer := func(delivery *Delivery) bool { return delivery.Node == peer }
		if r.leader == peer {
			moveDeliveries(&r.sent, &lost, isSentToPeer)
		}
		moveDeliveries(&r.superseded, &lost, isSentToPeer)
	}
	reportLosses(&lost)
}

func moveDeliveries(from, to *container.List[*Delivery], isSelected func(*Delivery) bool) {
	for delivery := range from.Iterate() {
		if isSelected(delivery) {
			to.PushBack(&delivery.link, delivery)
		}
	}
}

// reportLosses tolerates owners that finish other deliveries in lost.
func reportLosses(lost *container.List[*Delivery]) {
	for lost.GetLength() > 0 {
		lost.PopFront().owner.HandleLoss()
	}
}

// expireSuperseded moves to lost the messages to former leaders for which no answer can be expected.
func (t *Table) expireSuperseded(r *route, lost *container.List[*Delivery]) {
	now, needsProbe := t.clock.GetElapsed(), false
	moveDeliveries(&r.superseded, lost, func(delivery *Delivery) bool {
		lastHeard := t.links.GetLastHeard(delivery.Node)
		if delivery.Node != r.predecessor {
			return now-r.changedAt > supersededTimeout || now-max(lastHeard, min(r.busySince, r.changedAt)) > silenceTimeout
		}
		needsProbe = now-lastHeard > silenceTimeout
		return now-lastHeard > predecessorTimeout
	})
	if needsProbe && t.probeThrottle.Fire(&r.predecessorTicker, now, probeInterval) {
		t.links.Send(r.predecessor, &protocol.RouteQuery{Group: r.group.ID})
	}
}

// isFirstContact reports that the unsent messages of r only wait for a new link. In a cluster with relays that takes
// a long round trip, and probes would open links to the followers too.
func (t *Table) isFirstContact(r *route, now time.Duration) bool {
	return t.hasRelays && !r.isRefusing && t.links.GetLastHeard(r.leader) == 0 &&
		now-r.unsent.GetFront().ChangedAt < pairtimer.GetTimers(true).RouteProbeDelay
}

// Advance probes the groups that owe an answer, and fails the messages for which none can be expected.
func (t *Table) Advance() {
	now := t.clock.GetElapsed()
	if !t.ticker.Fire(now, probeInterval/4) {
		return
	}
	var lost container.List[*Delivery]
	isIsolated := t.links.IsIsolated(isolationTimeout)
	for r := range t.active.Iterate() {
		for r.unsent.GetLength() > 0 && (isIsolated || now-r.unsent.GetFront().ChangedAt > unsentTimeout) {
			lost.PushBack(&r.unsent.GetFront().link, r.unsent.GetFront())
			t.Probe(r.group.ID)
		}
		if isIsolated {
			moveDeliveries(&r.sent, &lost, func(*Delivery) bool { return true })
		}
		t.expireSuperseded(r, &lost)
		switch {
		case r.unsent.GetLength() > 0:
			isConnecting := t.isFirstContact(r, now)
			if t.transmitUnsent(r); !isConnecting {
				t.Probe(r.group.ID)
			}
		case r.sent.GetLength() > 0:
			silence := now - max(t.links.GetLastHeard(r.leader), r.busySince)
			if silence > pairtimer.GetTimers(t.links.IsRelayed(r.leader)).RouteProbeDelay {
				t.Probe(r.group.ID)
			}
			if silence > unsentTimeout {
				r.unreachableAt = now
			}
		case r.superseded.GetLength() == 0:
			r.active.Remove()
		}
	}
	reportLosses(&lost)
}

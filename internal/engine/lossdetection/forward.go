package lossdetection

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// In a large cluster, a link from each leader to each witness would cost the square of the node count. So a query to
// all nodes passes a forwarder of the leader's site and one of the witness's, in the frames of their own links, and the
// answer returns on the same path (journal/forwarded-evidence.md). Each witness still answers for itself, after the
// election, and a forwarder only queues messages.

const (
	// maxSweepStep bounds the nodes that one leader asks in one call of Tracker.RunTimers.
	maxSweepStep = 256
	// sweepPause separates two passes. It covers the six hops of a query and its answer.
	sweepPause = time.Second
	// maxForwardingFrames bounds the frames that one call of Tracker.RunTimers sends for forwarded messages. A frame for
	// each message would saturate a relay on a slow core, and the repeats would keep it so.
	maxForwardingFrames = 32
	forwardersPerSite   = siteplan.RelaysPerSite + siteplan.StandbysPerSite
)

// forwardingState is the part of a Tracker that forwards messages.
type forwardingState struct {
	// forwarders caches listForwarders, or is nil.
	forwarders [][]ident.NodeID
	// forwardingQueues has the encoded messages for each of nextHops.
	forwardingQueues map[ident.NodeID]*wire.Writer
	nextHops         container.Queue[ident.NodeID]
}

// The kinds of forwarded messages. Their fields are a forwardedMessage.
const (
	messageForwardedQuery byte = iota + 20
	messageForwardedEvidence
)

// forwardingPath is the origin of a message, two forwarders and the destination. Adjacent elements may be equal.
type forwardingPath [4]ident.NodeID

type forwardedMessage struct {
	path  forwardingPath
	nonce uint32
	// version is that of the leader's descriptor in a query, and that of the witness's topology in an answer.
	version uint64
	// Only an answer has returnedNodes, absentNodes and evidence, which is not empty.
	evidence                   []Evidence
	returnedNodes, absentNodes []ident.NodeID
}

func putForwardedMessage(w *wire.Writer, kind byte, m *forwardedMessage) {
	for _, node := range m.path {
		w.PutUint32(uint32(node))
	}
	w.PutUint32(m.nonce)
	w.PutUint(m.version)
	if kind == messageForwardedEvidence {
		wire.PutList(w, m.evidence, putEvidence)
		topology.PutNodes(w, m.returnedNodes)
		topology.PutNodes(w, m.absentNodes)
	}
}

func readForwardedMessage(r *wire.Reader, kind byte) (m forwardedMessage) {
	for index := range m.path {
		m.path[index] = ident.NodeID(r.GetUint32())
	}
	m.nonce, m.version = r.GetUint32(), r.GetUint()
	if kind == messageForwardedEvidence {
		m.evidence, m.returnedNodes, m.absentNodes = wire.GetList(r, readEvidence), topology.GetNodes(r), topology.GetNodes(r)
	}
	return m
}

// listForwarders returns the relays and then the standbys of site, whose connections exist anyway. It replaces those that a forced recovery
// has declared lost, because the leader does not wait for them.
func (t *Tracker) listForwarders(site int) []ident.NodeID {
	layout := t.config.Topology
	if t.forwarders == nil {
		plan := siteplan.New(layout, 0)
		for index := range layout.Sites {
			var forwarders []ident.NodeID
			for _, node := range slices.Concat(plan.GetRelays(index), plan.GetStandbys(index), layout.Sites[index].Nodes) {
				if len(forwarders) < forwardersPerSite && !t.isLost(node) && !slices.Contains(forwarders, node) {
					forwarders = append(forwarders, node)
				}
			}
			t.forwarders = append(t.forwarders, forwarders)
		}
	}
	return t.forwarders[site]
}

// selectForwarder returns node itself if its site has no forwarder.
func (t *Tracker) selectForwarder(node ident.NodeID, pathIndex int) ident.NodeID {
	forwarders := t.listForwarders(t.config.Topology.GetNode(node).Site)
	if len(forwarders) == 0 {
		return node
	}
	return forwarders[pathIndex%len(forwarders)]
}

// isLinked allocates no link for a node that has never had one.
func (t *Tracker) isLinked(node ident.NodeID) bool {
	return t.peers[node].incarnation != 0 && t.links.GetPeerState(node).Incarnation != 0
}

// querySweep is a leader's pass through the nodes that have not answered.
type querySweep struct {
	// nextWitness is the lowest node that the pass has not asked yet.
	nextWitness ident.NodeID
	// startsAt is the local time from which the pass may run.
	startsAt time.Duration
	// passCount is the number of finished passes.
	passCount int
	// hasSearchedNodes reports that searchLostNodes has drawn its nodes since the last pass.
	hasSearchedNodes bool
}

// needsForwarding reports whether the leader asks all nodes of a large cluster, so that unanswered is in ascending order.
func (g *Guard) needsForwarding() bool {
	return g.hasAskedAll && len(g.tracker.members) > g.tracker.config.MaxWitnessCount
}

// advanceSweep asks the next nodes, each on its link if it has one.
func (g *Guard) advanceSweep() {
	t, now := g.tracker, g.tracker.config.Clock.GetElapsed()
	if now < g.sweep.startsAt {
		return
	}
	start, _ := slices.BinarySearch(g.unanswered, g.sweep.nextWitness)
	end := min(start+maxSweepStep, len(g.unanswered))
	for _, witness := range g.unanswered[start:end] {
		if t.isLinked(witness) {
			g.sendDirectQuery(witness)
		} else {
			g.sendForwardedQuery(witness)
		}
	}
	if end < len(g.unanswered) {
		g.sweep.nextWitness = g.unanswered[end]
	} else {
		g.sweep = querySweep{startsAt: now + sweepPause, passCount: g.sweep.passCount + 1}
	}
}

// sendForwardedQuery takes each relay in turn and then each standby, so that a failed forwarder hides a witness for only one pass.
func (g *Guard) sendForwardedQuery(witness ident.NodeID) {
	t := g.tracker
	self, pathIndex := t.config.Self, g.sweep.passCount%forwardersPerSite
	if pathIndex < siteplan.RelaysPerSite {
		pathIndex = (pathIndex + int(witness) + int(g.group)) % siteplan.RelaysPerSite
	}
	t.sendToNextHop(messageForwardedQuery, g.group, &forwardedMessage{
		path:  forwardingPath{self, t.selectForwarder(self, pathIndex), t.selectForwarder(witness, pathIndex), witness},
		nonce: g.nonce, version: t.host.GetDescriptor(g.group).GetVersion(),
	})
}

// sendToNextHop continues after the node's last position in the path, so that no path is a cycle.
func (t *Tracker) sendToNextHop(kind byte, group ident.GroupID, m *forwardedMessage) {
	for index := len(m.path) - 2; index >= 0; index-- {
		if m.path[index] == t.config.Self {
			t.queueForwardedMessage(m.path[index+1], kind, group, m)
			return
		}
	}
}

// queueForwardedMessage drops the message if the queue for the node to is full.
func (t *Tracker) queueForwardedMessage(to ident.NodeID, kind byte, group ident.GroupID, m *forwardedMessage) {
	queue := t.forwardingQueues[to]
	if queue == nil {
		queue = &wire.Writer{}
		t.forwardingQueues[to] = queue
		t.nextHops.Push(to)
	}
	if len(queue.Data) <= maxUnsentBytes {
		putHeader(queue, kind, group)
		putForwardedMessage(queue, kind, m)
	}
}

// flushForwardingQueues sends one frame to each of the hops that have waited longest. A queue outlasts the connection
// of its link, unless the node is removed or declared lost.
func (t *Tracker) flushForwardingQueues() {
	for range min(t.nextHops.GetLength(), maxForwardingFrames) {
		to := t.nextHops.Pop()
		switch unsent := &t.peers[to].unsent; {
		case t.isLinked(to) && len(unsent.Data) <= maxUnsentBytes:
			unsent.Data = append(unsent.Data, t.forwardingQueues[to].Data...)
			t.links.SendHello(to)
		case !t.config.Topology.GetNode(to).IsRemoved && !t.isLost(to):
			t.links.Connect(to)
			t.nextHops.Push(to)
			continue
		}
		delete(t.forwardingQueues, to)
	}
}

func (t *Tracker) handleForwardedMessage(kind byte, group ident.GroupID, m *forwardedMessage) {
	isUntrusted := func(node ident.NodeID) bool { return !t.config.Topology.HasNode(node) || t.links.IsDenylisted(node) }
	switch {
	case slices.ContainsFunc(m.path[:], isUntrusted):
	case m.path[len(m.path)-1] != t.config.Self:
		t.sendToNextHop(kind, group, m)
	case kind == messageForwardedQuery:
		t.answerForwardedQuery(group, m)
	default:
		t.handleForwardedEvidence(group, m)
	}
}

func (t *Tracker) answerForwardedQuery(group ident.GroupID, query *forwardedMessage) {
	d := t.host.GetDescriptor(group)
	hasLaterDescriptor := d != nil && d.Epoch > 0 && d.GetVersion() > query.version
	if hasLaterDescriptor || t.findGuard(group) != nil {
		// Only a link carries the rest of this node's answer. The leader repeats its query on it.
		t.links.SendHello(query.path[0])
		return
	}
	t.collectUnappliedMarks()
	held := t.getEvidence(group)
	answer := forwardedMessage{path: query.path, nonce: query.nonce, version: uint64(t.config.Topology.GetVersion()),
		evidence: append(slices.Clone(held.pending), held.Evidence), returnedNodes: t.returnedNodes, absentNodes: t.absentNodes}
	slices.Reverse(answer.path[:])
	t.sendToNextHop(messageForwardedEvidence, group, &answer)
}

func (t *Tracker) handleForwardedEvidence(group ident.GroupID, answer *forwardedMessage) {
	// The witness may know of further witnesses. The hops carry its topology too, so a repeat will count.
	if answer.version > uint64(t.config.Topology.GetVersion()) {
		return
	}
	for _, node := range answer.returnedNodes {
		t.recordReturn(node)
	}
	if g := t.findGuard(group); g != nil {
		g.intersectAbsences(answer.absentNodes)
		for index, evidence := range answer.evidence {
			g.handleEvidence(answer.path[0], answer.nonce, evidence, index == len(answer.evidence)-1)
		}
	}
}

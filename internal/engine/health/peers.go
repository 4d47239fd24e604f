package health

import (
	"slices"
	"sort"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// A node's neighbours are its Raft peers and the nearestCount nearest nodes.
	nearestCount = 10
	// reportLifetime is how long the report of a silent peer counts in comparisons.
	reportLifetime = time.Second
)

// peer is the state of one other node. Its times are values of Monitor.now.
type peer struct {
	report         Report
	hasReport      bool
	lastReceivedAt time.Duration
	// sentWindow is the Monitor.windowCount of the last report that was sent to the peer.
	sentWindow uint64
	// roundTrip is the lowest of the last window with a frame. roundTripSum is over the frameCount frames of the current one.
	roundTrip, roundTripSum time.Duration
	frameCount              int
	// meanRoundTrip is that of the last window with a frame.
	meanRoundTrip time.Duration
	baseline
	shareLimiter
}

type neighbour struct {
	id ident.NodeID
	// coordinator is one that prefers the node as its leader, or 0.
	coordinator ident.GroupID
	// isRemote reports that the node is at another site.
	isRemote            bool
	configuredRoundTrip time.Duration
}

// SetTopology selects the neighbours.
func (m *Monitor) SetTopology(layout *topology.Topology) {
	self, nodeCount := layout.GetNode(m.config.Self), len(layout.Nodes)
	m.peers = container.Extend(m.peers, nodeCount+1)
	isRaftPeer, coordinators := map[ident.NodeID]bool{}, map[ident.NodeID]ident.GroupID{}
	for index := range layout.Groups {
		group := &layout.Groups[index]
		if group.Role == topology.RoleCoordinator {
			coordinators[group.Replicas[0]] = group.ID
		}
		if slices.Contains(group.Replicas, self.ID) {
			for _, node := range group.Replicas {
				isRaftPeer[node] = true
			}
		}
	}
	// Equally near nodes are ordered from this one on, so that the nodes of a large site have different neighbours.
	roundTrips := make([]time.Duration, len(layout.Sites))
	for site := range roundTrips {
		roundTrips[site] = layout.GetRoundTrip(self.Site, site)
	}
	getRoundTrip := func(node *topology.Node) time.Duration { return roundTrips[node.Site] }
	// Each move of a replica repeats this on every node, so it sorts only the Raft peers and the nearest nodes.
	var nodes []*topology.Node
	for offset := 1; offset < nodeCount; offset++ {
		node := &layout.Nodes[(int(self.ID)-1+offset)%nodeCount]
		isNear := len(nodes) < nearestCount || getRoundTrip(node) < getRoundTrip(nodes[nearestCount-1])
		if !node.IsRemoved && (isNear || isRaftPeer[node.ID]) {
			index := sort.Search(len(nodes), func(index int) bool { return getRoundTrip(nodes[index]) > getRoundTrip(node) })
			nodes = slices.Insert(nodes, index, node)
		}
	}
	m.neighbours = nil
	for _, node := range nodes {
		if len(m.neighbours) < nearestCount || isRaftPeer[node.ID] {
			m.getOrCreatePeer(node.ID)
			m.neighbours = append(m.neighbours, neighbour{id: node.ID, coordinator: coordinators[node.ID], isRemote: node.Site != self.Site,
				configuredRoundTrip: getRoundTrip(node)})
		}
	}
}

func (m *Monitor) getOrCreatePeer(node ident.NodeID) *peer {
	if m.peers[node] == nil {
		m.peers[node] = &peer{}
	}
	return m.peers[node]
}

// EncodeSection implements link.Section. It sends each report once.
func (m *Monitor) EncodeSection(w *wire.Writer, to ident.NodeID) {
	p := m.getOrCreatePeer(to)
	isNew := p.sentWindow != m.windowCount
	w.PutBool(isNew)
	if isNew {
		p.sentWindow = m.windowCount
		m.report.encodeFields(w)
	}
}

// MergeSection implements link.Section.
func (m *Monitor) MergeSection(r *wire.Reader, from ident.NodeID) {
	p := m.getOrCreatePeer(from)
	p.lastReceivedAt = m.now + m.measureGap()
	if roundTrip, isMeasured := m.config.Clock.GetRoundTrip(from); isMeasured {
		p.recordFrame(roundTrip)
	}
	if !r.GetBool() {
		return
	}
	if report := decodeReport(r); r.Err == nil {
		p.report, p.hasReport = report, true
	}
}

// findReport returns nil unless node is this one or was heard within maxAge.
func (m *Monitor) findReport(node ident.NodeID, maxAge time.Duration) *Report {
	if node == m.config.Self {
		return &m.report
	}
	if int(node) >= len(m.peers) || m.peers[node] == nil || !m.peers[node].hasReport || m.now-m.peers[node].lastReceivedAt > maxAge {
		return nil
	}
	return &m.peers[node].report
}

// computeMedian sorts values and returns their lower median, or 0 if there is none.
func computeMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// computeTypicalDelay returns the median of one delay of the neighbours' reports or, if there is none, the node's own.
func (m *Monitor) computeTypicalDelay(getDelay func(*Report) time.Duration) time.Duration {
	m.samples = m.samples[:0]
	for _, n := range m.neighbours {
		if report := m.findReport(n.id, reportLifetime); report != nil {
			m.samples = append(m.samples, getDelay(report))
		}
	}
	if len(m.samples) == 0 {
		return getDelay(&m.report)
	}
	return computeMedian(m.samples)
}

func (p *peer) recordFrame(roundTrip time.Duration) {
	if p.frameCount == 0 || roundTrip < p.roundTrip {
		p.roundTrip = roundTrip
	}
	p.roundTripSum += roundTrip
	p.frameCount++
}

// computeCommonDelay returns the excess over their bases that most of the neighbours' round trips have. With one
// neighbour, the delay could be that one's.
func (m *Monitor) computeCommonDelay(getRoundTrip func(*peer) time.Duration) time.Duration {
	m.samples = m.samples[:0]
	for _, n := range m.neighbours {
		p := m.peers[n.id]
		if p.roundTripCount > 0 && m.now-p.lastReceivedAt <= reportLifetime && m.config.IsDirect(n.id) {
			m.samples = append(m.samples, max(getRoundTrip(p)-p.baseRoundTrip, 0))
		}
	}
	if len(m.samples) < 2 {
		return 0
	}
	return computeMedian(m.samples)
}

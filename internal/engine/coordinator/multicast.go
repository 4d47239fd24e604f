package coordinator

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// closingPeriod is how long after its last use the stream to a relayed shard gets the closed timestamp of each entry.
const closingPeriod = time.Second

// multicast is one Outcomes without commits for several shards. Their leaders are at one site, whose relay copies it.
type multicast struct {
	// message has no ShardMask until a shard is added.
	message protocol.Outcomes
	leaders []ident.NodeID
	// lowestClosed is the lowest stream.sentClosed of the shards. One of them would take a higher From for a loss.
	lowestClosed clock.Timestamp
}

// sendClosedTimestamps sends the closed timestamp on each recent stream that is not dirty (rule N14). A sparse stream
// would otherwise keep snapshots waiting for its next commit, and hide a lost element for as long.
func (l *Leader) sendClosedTimestamps() {
	now := l.env.Clock.GetElapsed()
	if now >= l.recentUntil {
		return
	}
	for _, s := range l.streams {
		if s == nil || now >= s.recentUntil || s.dirtyLink.IsLinked() {
			continue
		}
		leader := l.env.Routes.GetLeader(s.shard)
		if now-s.closedAt >= l.env.Gate.GetPeriodicInterval(leader) {
			l.addToMulticast(s, leader)
			s.closedAt = now
		}
	}
	for site := range l.multicasts {
		l.sendMulticast(&l.multicasts[site])
	}
}

// addToMulticast first sends the multicast for the site of leader if the shard of s cannot share it. The ID of that
// shard is above those of the others.
func (l *Leader) addToMulticast(s *stream, leader ident.NodeID) {
	site := l.env.Topology.GetNode(leader).Site
	l.multicasts = container.Extend(l.multicasts, site+1)
	m, from := &l.multicasts[site], l.replica.getLastCommitBound(s.shard)
	if s.shard-m.message.Shard >= protocol.MaxMaskedShardCount || max(from, m.message.From) > min(s.sentClosed, m.lowestClosed) {
		l.sendMulticast(m)
	}
	if m.message.ShardMask == 0 {
		*m = multicast{message: l.replica.newOutcomes(s.shard), leaders: m.leaders[:0], lowestClosed: s.sentClosed}
		m.message.Batching = protocol.BatchingOnly
	}
	m.message.ShardMask |= 1 << (s.shard - m.message.Shard)
	m.message.From, m.lowestClosed = max(m.message.From, from), min(m.lowestClosed, s.sentClosed)
	s.sentClosed = m.message.Closed
	if !slices.Contains(m.leaders, leader) {
		m.leaders = append(m.leaders, leader)
	}
}

func (l *Leader) sendMulticast(m *multicast) {
	for _, leader := range m.leaders {
		l.env.Links.Send(leader, &m.message)
	}
	m.message.ShardMask, m.leaders = 0, m.leaders[:0]
}

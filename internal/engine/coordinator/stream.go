package coordinator

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// stream is the leader's state for one shard. Nothing is resent unasked: a later message shows the
// shard a gap, and it asks for what it lacks.
type stream struct {
	leader *Leader
	shard  ident.GroupID
	// sentThrough is the timestamp up to which the commits have been sent.
	sentThrough clock.Timestamp
	acked       clock.Timestamp
	// progressAt is the local time at which the shard last had nothing to acknowledge, or did so.
	progressAt   time.Duration
	promptTicker timer.Ticker
	releases     []uint64
	cohort       cohort
	// sentClosed is the closed timestamp of the last message to a relayed shard, and closedAt is the local time of that message.
	sentClosed clock.Timestamp
	closedAt   time.Duration
	// recentUntil is the local time until which sendClosedTimestamps covers the stream.
	recentUntil time.Duration
	// isRepairing reports that the next message answers an inquiry or prompts the shard, so hop batches may have failed.
	isRepairing             bool
	dirtyLink, unclosedLink container.Link[*stream]
}

func (l *Leader) getStream(shard ident.GroupID) *stream {
	// A leader that has stepped down gets no later topology.
	if int(shard) >= len(l.streams) {
		l.streams = container.Extend(l.streams, int(shard)+1)
	}
	if l.streams[shard] == nil {
		s := &stream{leader: l, shard: shard, progressAt: l.env.Clock.GetElapsed()}
		s.cohort.stream = s
		l.streams[shard], l.streamList = s, append(l.streamList, s)
	}
	return l.streams[shard]
}

// restartStreams tells every shard the term, and repeats what an earlier leadership may have lost.
func (l *Leader) restartStreams() {
	for _, s := range l.streamList {
		s.sentThrough, s.acked, s.cohort.needsFull = 0, 0, true
	}
	for index := range l.env.Topology.Groups {
		if group := &l.env.Topology.Groups[index]; group.Role == topology.RoleShard && l.replica.closed != 0 {
			l.getStream(group.ID).markDirty()
		}
	}
}

func (s *stream) markDirty() {
	if !s.dirtyLink.IsLinked() {
		s.leader.dirty.PushBack(&s.dirtyLink, s)
	}
}

func (s *stream) queueRelease(sequence uint64) {
	s.releases = append(s.releases, sequence)
	s.markDirty()
}

func (s *stream) sendOutcomes() {
	message := s.leader.replica.buildOutcomes(s.shard, s.sentThrough)
	s.sentThrough = max(s.sentThrough, message.Closed)
	if message.Term == 0 {
		s.markDirty()
	} else {
		message.Releases, s.releases = s.releases, s.releases[:0]
	}
	if !s.isRepairing {
		message.Batching = protocol.BatchingPreferred
	}
	env := s.leader.env
	leader := env.Routes.GetLeader(s.shard)
	env.Links.Send(leader, message)
	s.isRepairing = s.isRepairing && message.Term == 0
	if env.Links.IsRelayed(leader) {
		s.sentClosed, s.closedAt = message.Closed, env.Clock.GetElapsed()
		s.recentUntil = s.closedAt + closingPeriod
		s.leader.recentUntil = s.recentUntil
	}
}

func (s *stream) requestRepair() {
	s.isRepairing = true
	s.markDirty()
}

func (s *stream) sendDueOutcomes(now time.Duration) {
	if s.leader.replica.getUndelivered(s.shard).GetLength() == 0 {
		s.progressAt = now
		return
	}
	env := s.leader.env
	ackTimeout := env.GetLeaderTimers(s.shard).AckTimeout
	if now-s.progressAt > ackTimeout && s.leader.promptThrottle.Fire(&s.promptTicker, now, ackTimeout/2) {
		env.Routes.Probe(s.shard)
		s.requestRepair()
	}
}

// HandleAck lets the replicas forget the commits that a shard has logged.
func (l *Leader) HandleAck(ack *protocol.OutcomeAck) {
	if s := l.getStream(ack.Shard); ack.Closed > s.acked {
		s.acked, s.progressAt = ack.Closed, l.env.Clock.GetElapsed()
		w := l.batcher.BeginRecord(recordAck)
		protocol.PutGroup(w, ack.Shard)
		protocol.PutTimestamp(w, ack.Closed)
	}
}

func (l *Leader) handleInquiry(inquiry *protocol.Inquiry) {
	s := l.getStream(inquiry.Shard)
	if inquiry.HasGap {
		s.sentThrough = inquiry.Closed
	}
	// Questions about earlier terms are answered by the term in the message.
	for _, question := range inquiry.Questions {
		if question.Term != l.term {
			continue
		}
		if entry := l.entries[question.Sequence]; entry != nil && question.Urgency == protocol.UrgencyMoved {
			entry.root.HandleSplitTarget(inquiry.Shard)
		} else if entry != nil {
			entry.root.HandleLockInquiry(question.Urgency)
			if question.Urgency == protocol.UrgencyFloor {
				entry.root.HandleFloorRaise()
			}
		} else {
			s.queueRelease(question.Sequence)
		}
	}
	s.requestRepair()
	// The shard may need a later closed timestamp than the log has, also while it has questions about other transactions.
	if l.batcher.IsIdle() {
		l.batcher.BeginRecord(recordTick)
	}
	l.unclosed.PushBack(&s.unclosedLink, s)
}

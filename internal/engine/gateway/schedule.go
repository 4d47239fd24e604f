package gateway

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container/timer"
)

// roundSchedule decides when a round of queries leaves. A loaded node's frames leave at its commits, so a round that
// leaves at another time would wait twice (journal/frame-slots.md). Its times are local.
type roundSchedule struct {
	pacer timer.Pacer
	// interval is the mean time between rounds, and commitInterval that between the commits of a loaded node.
	interval, commitInterval time.Duration
	sentAt, committedAt      time.Duration
	// isCommitting reports that the last two commits were in consecutive proposal rounds.
	isCommitting bool
}

func (s *roundSchedule) recordCommit(now time.Duration) {
	if now > s.committedAt {
		s.isCommitting = now-s.committedAt < 2*s.commitInterval
		s.committedAt = now
	}
}

func (s *roundSchedule) recordRound(now, interval time.Duration) {
	s.sentAt, s.interval = now, interval
	s.pacer.Record(now, interval)
}

// followsCommits is false unless both commits and rounds are frequent.
func (s *roundSchedule) followsCommits(now time.Duration) bool {
	return s.isCommitting && now-s.committedAt <= s.commitInterval*3/2 && now-s.sentAt <= 2*s.commitInterval
}

func (s *roundSchedule) isDue(now time.Duration) bool {
	delay := s.pacer.GetDelay(now, s.interval)
	if s.followsCommits(now) {
		return now == s.committedAt && delay <= s.commitInterval/2
	}
	return delay == 0
}

// predictDelay returns the expected time until the next round.
func (s *roundSchedule) predictDelay(now time.Duration) time.Duration {
	delay := s.pacer.GetDelay(now, s.interval)
	if s.followsCommits(now) && delay <= s.commitInterval {
		return max(s.sentAt+s.commitInterval-now, 0)
	}
	return delay
}

package link

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

const (
	// While a node sends less than one frame per idleFrameInterval, in bursts of up to idleFrameBurst,
	// frames cost it little and none waits.
	idleFrameInterval, idleFrameBurst = 2 * time.Millisecond, 64
	// A node sends at most one frame per expeditedFrameInterval early for a nested call, in bursts of up to expeditedFrameBurst.
	expeditedFrameInterval, expeditedFrameBurst = 2500 * time.Microsecond, 16
)

func (s *Set) applyPacingHints(l *link, hints protocol.PacingHints) {
	now := s.config.Clock.GetElapsed()
	if hints&protocol.HintCommitted != 0 {
		s.committedAt, s.hasNewCommit = now, true
	}
	l.hasForwarded = l.hasForwarded || hints&protocol.HintForwarded != 0
	if hints&protocol.HintNested != 0 && !l.isUrgent && s.expeditedPacer.GetBurstDelay(now, expeditedFrameInterval, expeditedFrameBurst) == 0 {
		s.expeditedPacer.RecordBurst(now, expeditedFrameInterval, expeditedFrameBurst)
		l.isUrgent = true
		if s.config.ExpediteFrame != nil {
			s.config.ExpediteFrame(l.peer)
		}
	}
}

func (s *Set) isLoaded(now time.Duration) bool {
	return s.pacer.GetBurstDelay(now, idleFrameInterval, idleFrameBurst*3/4) > 0
}

// getFrameDelay returns the time until a loaded node sends the messages of l. While entries commit regularly, it
// moves each frame to the nearest commit, so that the replies of that entry do not wait.
func (s *Set) getFrameDelay(l *link, now time.Duration) time.Duration {
	if l.isUrgent || l.needsHello || l.unsent.hasBacklog() {
		return 0
	}
	shortest := l.interval
	if s.config.GetCommitInterval != nil {
		shortest = min(shortest, s.config.GetCommitInterval())
	}
	if l.hasForwarded {
		return max(l.sentAt+shortest-now, 0)
	}
	delay, margin := l.pacer.GetDelay(now, l.interval), shortest/2
	switch {
	case now-s.committedAt > 3*margin:
		return delay
	case s.hasNewCommit && delay <= margin && now >= l.sentAt+l.interval-margin:
		return 0
	default:
		return max(delay, min(l.sentAt+l.interval+margin, s.committedAt+3*margin)-now)
	}
}

func (s *Set) recordFrame(l *link, now time.Duration) {
	l.sentAt, l.hasForwarded = now, false
	if s.config.ScaleInterval != nil {
		l.interval = s.config.ScaleInterval(l.peer, l.baseInterval)
	}
	l.pacer.Record(now, l.interval)
	s.pacer.RecordBurst(now, idleFrameInterval, idleFrameBurst)
}

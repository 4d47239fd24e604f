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

// pacingHints say how a message affects the time at which frames leave (journal/batching.md).
type pacingHints uint8

const (
	// hintCommitted marks a reply that waited for a log entry. All replies of one entry appear together.
	hintCommitted pacingHints = 1 << iota
	// hintNested marks a message of a chain of calls, which is the slowest part of its transaction.
	hintNested
	// hintForwarded marks a client's request or response, which has no slack although its peer is near.
	hintForwarded
)

func getPacingHints(message protocol.Message) (hints pacingHints) {
	switch m := message.(type) {
	case *protocol.Call:
		if len(m.Ancestors) > 0 {
			hints = hintNested
		}
	case *protocol.Forward, *protocol.ForwardResult:
		hints = hintForwarded
	case *protocol.Reply:
		if len(m.Participants) > 1 {
			return hintNested
		}
		if len(m.Participants) == 1 {
			hints = hintCommitted
		}
		if m.Activity.Path.GetDepth() > 1 {
			hints |= hintNested
		}
	}
	return hints
}

func (s *Set) applyPacingHints(l *link, hints pacingHints) {
	now := s.config.Clock.GetElapsed()
	if hints&hintCommitted != 0 {
		s.committedAt, s.hasNewCommit = now, true
	}
	l.hasForwarded = l.hasForwarded || hints&hintForwarded != 0
	if hints&hintNested != 0 && !l.isUrgent && s.expeditedPacer.GetBurstDelay(now, expeditedFrameInterval, expeditedFrameBurst) == 0 {
		s.expeditedPacer.RecordBurst(now, expeditedFrameInterval, expeditedFrameBurst)
		l.isUrgent = true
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
	if l.hasForwarded {
		return max(l.sentAt+min(s.config.CommitInterval, l.interval)-now, 0)
	}
	delay, margin := l.pacer.GetDelay(now, l.interval), min(s.config.CommitInterval, l.interval)/2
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
	l.pacer.Record(now, l.interval)
	s.pacer.RecordBurst(now, idleFrameInterval, idleFrameBurst)
}

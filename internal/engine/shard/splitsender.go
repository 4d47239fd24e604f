package shard

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// pageWindow is the number of pages in flight.
	pageWindow = 4
	// pageTimeout is how long the target may acknowledge nothing before the window is sent again. It doubles
	// maxPageTimeoutShift times.
	pageTimeout         = 250 * time.Millisecond
	maxPageTimeoutShift = 3
)

// pageSender delivers the pages of one attempt in order, by go-back-N.
type pageSender struct {
	target  ident.GroupID
	attempt protocol.SplitAttempt
	// unacked has the pages from ackedCount on. The first sentCount of them have been sent to node.
	unacked    container.Queue[[]byte]
	ackedCount uint64
	sentCount  int
	node       ident.NodeID
	// ackedAt is the local time of the last acknowledged page, and sentAt that of the last change of the window.
	ackedAt, sentAt time.Duration
	// timeoutCount counts the timeouts since ackedAt.
	timeoutCount int
}

func (s *pageSender) isIdle() bool { return s.unacked.GetLength() == 0 }

func (s *pageSender) sendDuePages(env *environment.Environment) {
	if s.isIdle() {
		return
	}
	now := env.Clock.GetElapsed()
	if s.sentCount > 0 && now-s.sentAt > pageTimeout<<min(s.timeoutCount, maxPageTimeoutShift) {
		s.sentCount, s.timeoutCount = 0, s.timeoutCount+1
		env.Routes.Probe(s.target)
	}
	if leader := env.Routes.GetLeader(s.target); leader != s.node {
		s.node, s.sentCount = leader, 0
	}
	for ; s.sentCount < min(s.unacked.GetLength(), pageWindow); s.sentCount++ {
		s.sentAt = now
		data := *s.unacked.Get(s.sentCount)
		// The timeout repeats a page that a congested link has no room for.
		if env.Links.CanSend(s.node, data, env.Settings.MaxBulkBytes) {
			env.Links.Send(s.node, &protocol.SplitPage{Target: s.target, Attempt: s.attempt, Index: s.ackedCount + uint64(s.sentCount),
				AckedCount: s.ackedCount, Data: data})
		}
	}
}

// acknowledgePages drops the pages below pageCount.
func (s *pageSender) acknowledgePages(pageCount uint64, now time.Duration) {
	for ; s.ackedCount < pageCount && !s.isIdle(); s.ackedCount++ {
		s.unacked.Pop()
		s.sentCount, s.timeoutCount, s.ackedAt, s.sentAt = max(s.sentCount-1, 0), 0, now, now
	}
}

package link

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
)

// regroupInterval bounds the wait for the bundle of a hop that a link's path has left.
const regroupInterval = 10 * time.Millisecond

// bundleWaiters has the relayed links whose messages wait for the next bundle to one hop, through their link.pending.
// A coordinator has hundreds of them, so Flush checks only one for each hop.
type bundleWaiters struct {
	links container.List[*link]
	hop   container.Link[*bundleWaiters]
}

// waitingHops is the part of a Set that has each bundleWaiters which may have a link.
type waitingHops struct {
	list          container.List[*bundleWaiters]
	regroupTicker timer.Ticker
}

// getBundleDelay keeps the messages of a relayed link until its bundle leaves, so that they share one frame.
func (s *Set) getBundleDelay(l *link) time.Duration {
	if l.interval != 0 || s.config.GetBundleDelay == nil || l.unsent.hasBacklog() {
		return 0
	}
	return s.config.GetBundleDelay(l.peer)
}

// addBundleWaiter takes l out of Set.pending until its bundle is due, or until the next scheduleFlush.
func (s *Set) addBundleWaiter(l *link) {
	next, _ := s.config.Hops.GetHops(l.peer)
	waiters := &s.getLink(next).bundleWaiters
	waiters.links.PushBack(&l.pending, l)
	if !waiters.hop.IsLinked() {
		s.waitingHops.list.PushBack(&waiters.hop, waiters)
	}
	l.isBundleWaiter = true
}

// resumeBundleWaiters returns the links whose bundles are due to Set.pending. It returns the time until the next such
// bundle, at most limit.
func (s *Set) resumeBundleWaiters(now, limit time.Duration) time.Duration {
	isRegroupDue := s.waitingHops.regroupTicker.Fire(now, regroupInterval)
	for waiters := range s.waitingHops.list.Iterate() {
		if waiters.links.GetLength() > 0 && !isRegroupDue {
			if delay := s.getBundleDelay(waiters.links.GetFront()); delay > 0 {
				limit = min(limit, delay)
				continue
			}
		}
		for l := range waiters.links.Iterate() {
			s.scheduleFlush(l)
		}
		waiters.hop.Remove()
	}
	return limit
}

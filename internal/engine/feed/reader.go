package feed

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxPageBytes bounds a page that has more than one change.
	maxPageBytes = 1 << 20
	// pollInterval separates the rounds of a reader that finds no change, each of which makes an idle coordinator write an entry.
	pollInterval = 100 * time.Millisecond
	// After pageTimeout a round returns the progress that it has made, and after roundTimeout it fails.
	pageTimeout, roundTimeout = time.Second, 5 * time.Second
	// idleTimeout is how long a reader waits for its next request.
	idleTimeout = 5 * time.Second
	// maxStartLead is how far a timestamp that the cluster has issued may be ahead of every coordinator's clock.
	maxStartLead = time.Second
)

// reader merges the changes of all coordinators for one consumer.
//
// A round ends when every coordinator has answered a fetch of that round up to its last change, and the reader has
// passed the highest of those. The consumer then has every change that was acknowledged before the round.
type reader struct {
	merger *Merger
	filter changefeed.Filter
	readerKey
	// isStartOpen reports that position may still rise to the start of a coordinator's retention period.
	isStartOpen bool
	sources     []*source
	hasSource   map[ident.GroupID]bool
	round       uint64
	roundEnd    clock.Timestamp
	// fetchAt is the local time before which no fetch is sent.
	fetchAt       time.Duration
	reservedBytes int
	// err is the first error of a fetch.
	err *txerror.Error
	// request is nil while the reader is idle.
	request       *PageRequest
	timer         timer.Timer
	link, dueLink container.Link[*reader]
}

func newReader(merger *Merger, filter *changefeed.Filter, key readerKey) *reader {
	r := &reader{merger: merger, filter: *filter, readerKey: key, isStartOpen: key.position.Timestamp == 0,
		hasSource: map[ident.GroupID]bool{}}
	for _, group := range merger.env.Topology.Groups {
		if group.Role == topology.RoleCoordinator && !group.IsAdded {
			r.addSources([]ident.GroupID{group.ID})
		}
	}
	return r
}

func (r *reader) setTimer(delay time.Duration) {
	env := r.merger.env
	env.Timers.Set(&r.timer, env.Clock.GetNow().Add(delay), r)
}

func (r *reader) markDue() { r.merger.due.PushBack(&r.dueLink, r) }

// HandleTimer closes an idle reader, and lets an active one check its timeouts.
func (r *reader) HandleTimer() {
	if r.request == nil {
		r.closeReader(nil)
		return
	}
	r.setTimer(pollInterval / 4)
	r.markDue()
}

func (r *reader) startRequest(request *PageRequest) {
	r.request = request
	r.merger.active.PushBack(&r.link, r)
	r.startRound()
	r.updateReservation()
	r.HandleTimer()
}

func (r *reader) startRound() {
	r.round++
	r.request.roundStartedAt = r.merger.env.Clock.GetElapsed()
}

// closeReader fails the request, if there is one, with cause.
func (r *reader) closeReader(cause *txerror.Error) {
	r.timer.Stop()
	r.link.Remove()
	r.dueLink.Remove()
	r.merger.reservedBytes -= r.reservedBytes
	request := r.request
	r.request = nil
	if request == nil {
		delete(r.merger.idleByKey, r.readerKey)
	} else {
		request.done(protocol.Response{Err: cause})
	}
}

// advanceRequest returns the number of bytes that it has added to the page.
func (r *reader) advanceRequest() (byteCount int) {
	request, env := r.request, r.merger.env
	slowest := slices.MinFunc(r.sources, func(a, b *source) int { return cmp.Compare(a.through, b.through) })
	resolved := slowest.through
	r.isStartOpen = r.isStartOpen && resolved == 0
	previousBytes := len(request.changes)
	isFull := r.mergeChanges(resolved)

	now := env.Clock.GetElapsed()
	isRoundFinished := resolved >= r.roundEnd && !slices.ContainsFunc(r.sources, r.isUnfinished)
	mayRespond := len(request.changes) > 0 || now >= request.waitUntil
	hasProgress := !r.isStartOpen && r.position != request.start
	switch {
	case isFull, mayRespond && hasProgress && !isRoundFinished && now-request.roundStartedAt >= pageTimeout:
		r.sendPage(true)
	case r.err != nil && len(request.changes) > 0:
		r.sendPage(true)
	case r.err != nil:
		r.closeReader(r.err)
	case isRoundFinished && request.start.Timestamp > env.Clock.GetNow().Add(maxStartLead):
		// The clock has merged that of every coordinator, so later commits could precede the start.
		r.closeReader(changefeed.NewCursorError(changefeed.ReasonCursorInvalid, "the request starts after timestamp %d, and the "+
			"cluster has only reached %d, so that timestamp is of another cluster or precedes a restore", request.start.Timestamp, env.Clock.GetNow()))
	case isRoundFinished && len(request.changes) > 0:
		r.sendPage(false)
	case isRoundFinished:
		r.fetchAt = now + pollInterval
		r.startRound()
		if mayRespond {
			r.sendPage(false)
		}
	case now-max(request.roundStartedAt, slowest.answeredAt) >= roundTimeout && !hasProgress:
		r.closeReader(r.newStallError(slowest, "it has not answered for "+roundTimeout.String()))
	default:
		r.sendFetches()
	}
	return len(request.changes) - previousBytes
}

// mergeChanges moves the changes up to resolved to the page, and reports whether one did not fit.
func (r *reader) mergeChanges(resolved clock.Timestamp) (isFull bool) {
	request := r.request
	var heads sourceHeap
	for _, s := range r.sources {
		if s.hasChangeUpTo(resolved) {
			heads = append(heads, s)
		}
	}
	for heap.Init(&heads); len(heads) > 0; {
		s := heads[0]
		input, position := wire.Reader{Data: s.changes}, s.getPosition()
		change := changefeed.ReadChange(&input)
		if position.Compare(r.position) > 0 {
			eventCount := request.eventCount + change.CountEvents()
			if request.eventCount > 0 && (eventCount > request.limit || len(request.changes)+len(change.Events) > maxPageBytes) {
				return true
			}
			output := wire.Writer{Data: request.changes}
			protocol.PutGroup(&output, s.coordinator)
			changefeed.PutChange(&output, change)
			request.changes, request.eventCount, r.position = output.Data, eventCount, position
		}
		s.changes = input.Data
		if s.hasChangeUpTo(resolved) {
			heap.Fix(&heads, 0)
		} else {
			heap.Pop(&heads)
		}
	}
	if resolved >= r.position.Timestamp {
		r.position = changefeed.GetPositionAfter(resolved)
	}
	return false
}

func (r *reader) sendPage(hasMore bool) {
	m, request := r.merger, r.request
	// Every coordinator has answered, and so has accepted the cursor.
	r.generation = m.env.Generation
	if hasMore && r.err == nil {
		// The next batches arrive while the consumer handles this page.
		r.sendFetches()
	}
	if other := m.idleByKey[r.readerKey]; other != nil {
		other.closeReader(nil)
	}
	r.request, m.idleByKey[r.readerKey] = nil, r
	m.idle.PushBack(&r.link, r)
	r.setTimer(idleTimeout)
	r.updateReservation()
	if r.err != nil {
		r.closeReader(nil)
	}
	m.env.Counters.FeedEvents += uint64(request.eventCount)
	page := changefeed.Page{Generation: r.generation, Next: r.position, HasMore: hasMore, Changes: request.changes}
	request.done(protocol.Response{Result: page.Encode()})
}

func (r *reader) updateReservation() {
	byteCount := 0
	for _, s := range r.sources {
		byteCount += len(s.changes)
		if s.isFetching {
			byteCount += s.batchBytes
		}
	}
	if r.request != nil {
		// The first fetches follow only in the next step.
		byteCount = max(byteCount, r.request.getPollBytes()) + len(r.request.changes)
	}
	r.merger.reservedBytes += byteCount - r.reservedBytes
	r.reservedBytes = byteCount
}

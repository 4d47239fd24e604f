package feed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// A reader asks each coordinator for its share of pollBytes, so that maxReaderCount waiting readers fit maxReservedBytes.
	pollBytes = maxReservedBytes / maxReaderCount / 2
	// typicalEventBytes sizes the batch after a coordinator's first truncated one. Each further one doubles it, up to
	// maxBatchBytes or its share of maxRoundBytes.
	typicalEventBytes = 512
	maxBatchBytes     = 512 << 10
	maxRoundBytes     = 8 << 20
)

// source is a reader's state for one coordinator.
type source struct {
	coordinator ident.GroupID
	// changes has every selected change up to through that is in no page yet.
	changes    []byte
	through    clock.Timestamp
	batchBytes int
	isFetching bool
	// isTruncated describes the last batch, which arrived at the local time answeredAt.
	isTruncated bool
	answeredAt  time.Duration
	// finishedRound is the round of the last fetch whose batch was not truncated.
	finishedRound uint64
}

// getPosition returns that of the first change.
func (s *source) getPosition() changefeed.Position {
	return changefeed.Position{Timestamp: protocol.GetTimestamp(&wire.Reader{Data: s.changes}), Coordinator: s.coordinator}
}

func (s *source) hasChangeUpTo(timestamp clock.Timestamp) bool {
	return len(s.changes) > 0 && s.getPosition().Timestamp <= timestamp
}

// sourceHeap implements heap.Interface in the order of the first changes.
type sourceHeap []*source

func (h *sourceHeap) Len() int { return len(*h) }
func (h *sourceHeap) Less(i, j int) bool {
	return (*h)[i].getPosition().Compare((*h)[j].getPosition()) < 0
}
func (h *sourceHeap) Swap(i, j int)  { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *sourceHeap) Push(value any) { *h = append(*h, value.(*source)) }

func (h *sourceHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (r *reader) addSources(coordinators []ident.GroupID) {
	for _, coordinator := range coordinators {
		if !r.hasSource[coordinator] {
			r.hasSource[coordinator] = true
			r.sources = append(r.sources, &source{coordinator: coordinator})
		}
	}
}

func (r *reader) isUnfinished(s *source) bool { return s.finishedRound != r.round }

// sendFetches asks the coordinators that have not finished the round. Once those have answered, it asks the
// others for the closed timestamps that their changes wait for.
func (r *reader) sendFetches() {
	required, isAnswerPending := r.roundEnd, false
	mayFetch := r.merger.env.Clock.GetElapsed() >= r.fetchAt
	for _, s := range r.sources {
		if mayFetch && r.isUnfinished(s) {
			r.sendFetch(s)
			required, isAnswerPending = max(required, s.through), isAnswerPending || s.isFetching
		}
	}
	for _, s := range r.sources {
		if mayFetch && !isAnswerPending && s.through < required {
			r.sendFetch(s)
		}
	}
	r.updateReservation()
}

// sendFetch does nothing while s has a fetch in flight or a whole batch unread.
func (r *reader) sendFetch(s *source) {
	if s.isFetching || len(s.changes) > s.batchBytes {
		return
	}
	sourceCount := len(r.sources)
	if s.isTruncated && s.batchBytes > 0 && !r.merger.isFull() {
		s.batchBytes = max(2*s.batchBytes, r.request.estimateBytes()/sourceCount)
	}
	s.batchBytes = min(max(s.batchBytes, r.request.getPollBytes()/sourceCount, 1), maxBatchBytes, maxRoundBytes/sourceCount)
	s.isFetching = true
	round := r.round
	fetch := changefeed.Fetch{Filter: r.filter, After: max(s.through, r.position.GetLastTimestamp(s.coordinator)),
		MaySkipExpired: r.isStartOpen && s.through == 0, MaxBytes: s.batchBytes}
	if fetch.Generation = r.generation; s.through != 0 {
		fetch.Generation = r.merger.env.Generation
	}
	request := &protocol.Request{Kind: protocol.RequestFetchChanges, Arguments: fetch.Encode()}
	r.merger.submit(s.coordinator, request, func(response protocol.Response) {
		if !r.link.IsLinked() {
			return
		}
		r.err = cmp.Or(r.err, r.addBatch(s, round, fetch.After, &response))
		if r.request != nil {
			r.markDue()
		} else if r.err != nil {
			r.closeReader(nil)
		}
	})
}

// addBatch handles the response to a fetch of round for the changes above after.
func (r *reader) addBatch(s *source, round uint64, after clock.Timestamp, response *protocol.Response) *txerror.Error {
	if err := response.Err; err != nil {
		if err.Reason == changefeed.ReasonCursorExpired || err.Reason == changefeed.ReasonCursorInvalid {
			return err
		}
		return r.newStallError(s, err.Message)
	}
	input := wire.Reader{Data: response.Result}
	batch := changefeed.ReadBatch(&input)
	if input.Err != nil {
		return r.newStallError(s, "its response is malformed")
	}
	if batch.After > max(after, r.position.Timestamp) {
		r.position = changefeed.GetPositionAfter(batch.After)
	}
	if len(batch.Changes) == 0 {
		s.batchBytes = 0
	}
	if len(s.changes) > 0 {
		batch.Changes = slices.Concat(s.changes, batch.Changes)
	}
	s.changes, s.through, s.isTruncated = batch.Changes, batch.Through, batch.Through < batch.LastChange
	s.isFetching, s.answeredAt = false, r.merger.env.Clock.GetElapsed()
	if !s.isTruncated && s.finishedRound != round {
		s.finishedRound, r.roundEnd = round, max(r.roundEnd, batch.LastChange)
	}
	r.addSources(batch.Announced)
	return nil
}

func (r *reader) newStallError(s *source, cause string) *txerror.Error {
	name := fmt.Sprint(s.coordinator)
	if group := r.merger.env.Topology.GetGroup(s.coordinator); group != nil {
		name = group.Name
	}
	return txerror.New(txerror.Unavailable, "the change feed waits for coordinator %s: %s", name, cause)
}

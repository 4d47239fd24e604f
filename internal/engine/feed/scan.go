package feed

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxScanBytes bounds the changes that one fetch examines, and those of one Server.Advance.
	maxScanBytes = 1 << 20
	// cachedSegmentCount bounds the segments that a leader keeps after it has read them from the store.
	cachedSegmentCount = 16
)

// findNextSegment returns the number of the segment with the first change that request has not examined.
func (s *Server) findNextSegment(request *serverRequest) uint64 {
	return s.log.findSegment(func(candidate *segment) bool { return candidate.last > request.through })
}

// answerRequest reports false if request needs a segment that is not in memory.
func (s *Server) answerRequest(request *serverRequest, closed clock.Timestamp) (isAnswered bool) {
	log, fetch := s.log, &request.fetch
	if request.isAnnouncement {
		request.done(protocol.Response{})
		return true
	}
	if err := s.checkGeneration(fetch); err != nil {
		request.done(protocol.Response{Err: err})
		return true
	}
	if fetch.MaySkipExpired && request.scannedBytes == 0 {
		fetch.After = max(fetch.After, log.getLastBefore(s.findRetained(s.env.Settings.FeedRetention, s.env.Settings.FeedRetentionBytes)))
		request.through = fetch.After
	}
	if request.through < log.lastTrimmed {
		request.done(protocol.Response{Err: changefeed.NewCursorError(changefeed.ReasonCursorExpired,
			"the cursor has expired: coordinator %s retains only the changes after timestamp %d, and those after %d are needed; "+
				"see feed-retention and feed-retention-bytes", s.getName(), log.lastTrimmed, request.through)})
		return true
	}
	for request.through < log.lastChange && len(request.changes.Data) <= fetch.MaxBytes && request.scannedBytes < maxScanBytes {
		data := log.open
		if number := s.findNextSegment(request); number < log.getEndNumber() {
			data = log.getSegment(number).data
			if data == nil {
				data = s.cache.Get(number)
			}
		}
		if data == nil {
			return false
		}
		s.scanSegment(request, data)
	}
	if request.through >= log.lastChange {
		request.through = max(request.through, closed)
	}
	batch := changefeed.Batch{After: fetch.After, Through: request.through, LastChange: log.lastChange, Announced: s.listAnnounced(),
		Changes: request.changes.Data}
	request.done(protocol.Response{Result: batch.Encode()})
	return true
}

func (s *Server) scanSegment(request *serverRequest, data []byte) {
	r := wire.Reader{Data: data}
	for r.HasMore() && len(request.changes.Data) <= request.fetch.MaxBytes {
		change := changefeed.ReadChange(&r)
		if change.Timestamp <= request.through {
			continue
		}
		request.through = change.Timestamp
		s.selected = request.fetch.AppendSelected(s.selected[:0], change.Events)
		if len(s.selected) > 0 {
			change.Events = s.selected
			changefeed.PutChange(&request.changes, change)
		}
	}
	request.scannedBytes += len(data) - len(r.Data)
	s.budget -= len(data) - len(r.Data)
}

// advanceColdRequest keeps one read in flight, because the shards' reads of cold records queue behind it.
func (s *Server) advanceColdRequest(closed clock.Timestamp) (hasMore bool) {
	if s.cold.GetLength() == 0 || s.read != nil && !s.read.IsFinished() {
		return false
	}
	request := *s.cold.Get(0)
	if s.read != nil {
		err := s.finishRead()
		if err != nil {
			s.cold.Pop().done(protocol.Response{Err: err})
			return true
		}
	}
	isAnswered := s.answerRequest(request, closed)
	if isAnswered {
		s.cold.Pop()
		return true
	}
	s.readNumber = s.findNextSegment(request)
	s.read = s.log.records.BeginGet(getSegmentKey(s.readNumber))
	if s.read == nil {
		s.read = &storage.Read{}
		s.read.Finish(s.log.records.Get(getSegmentKey(s.readNumber)))
	}
	return s.read.IsFinished()
}

// finishRead caches the segment of the finished s.read, unless it has been trimmed meanwhile.
func (s *Server) finishRead() *txerror.Error {
	data, err := s.read.Value, s.read.Err
	s.read = nil
	if s.readNumber < s.log.firstNumber {
		return nil
	}
	if err != nil {
		// Only Get reports damage to the group, which then repairs the replica.
		data, err = s.log.records.Get(getSegmentKey(s.readNumber))
	}
	if storage.IsFatal(err) {
		s.env.Fail(fmt.Errorf("read feed segment %d of coordinator %s: %w", s.readNumber, s.getName(), err))
	}
	if err != nil {
		return txerror.New(txerror.Unavailable, "coordinator %s cannot read feed segment %d: %v", s.getName(), s.readNumber, err)
	}
	var last clock.Timestamp
	r := wire.Reader{Data: data}
	for r.HasMore() {
		last = changefeed.ReadChange(&r).Timestamp
	}
	if expected := s.log.getSegment(s.readNumber).last; last != expected || r.Err != nil {
		return changefeed.NewCursorError(changefeed.ReasonCursorExpired,
			"the cursor has expired: coordinator %s has lost stored changes up to timestamp %d", s.getName(), expected)
	}
	s.cache.Put(s.readNumber, data, cachedSegmentCount)
	return nil
}

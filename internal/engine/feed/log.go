// Package feed implements the change feed (rule N10). Each replica of a coordinator keeps that coordinator's changes in
// a Log, its leader reads them in a Server, and the Merger of the node that a client contacts orders those of all.
//
// Invariant: a Merger returns a change only at or below the closed timestamp of every initial or announced
// coordinator, and a coordinator that is neither commits no change.
package feed

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The kinds of the feed's records in a coordinator's log and checkpoint. Package coordinator has the lower ones.
const (
	// recordChange is a changefeed.Change. It follows its decision in the same entry.
	recordChange byte = iota + 32
	// recordSeal ends the open segment.
	recordSeal
	// recordTrim is the number of the first segment that is retained.
	recordTrim
	// recordAnnouncement is an added coordinator that the anchor has announced.
	recordAnnouncement
	// recordSegments has a checkpoint's index of segments and its open segment.
	recordSegments
	// recordGeneration is a generationStart.
	recordGeneration
	// recordFirstReading is the generationStart.firstReading of each generation that lacks one.
	recordFirstReading
)

const (
	// segmentBytes is the size at which a segment is sealed. All replicas must use the same value.
	segmentBytes = 128 << 10
	// residentSegmentCount is the number of the newest stored segments that stay in memory.
	residentSegmentCount = 8
)

// segment is a sealed sequence of changes, and one record of the store.
type segment struct {
	last clock.Timestamp
	// startOffset is the size of all earlier segments, with an arbitrary origin.
	startOffset int64
	// data is nil if only the store has it.
	data []byte
}

// Log has the retained changes of one coordinator. Its content depends only on the applied records, so the
// replicas' stores are equal.
type Log struct {
	records consensus.Records
	// segments are numbered from firstNumber, and sealedBytes is the startOffset of the next one.
	segments    container.Queue[segment]
	firstNumber uint64
	sealedBytes int64
	// open has the changes after the last segment, the first of which has the timestamp openedAt.
	open     []byte
	openedAt clock.Timestamp
	// lastChange and lastTrimmed are the timestamps of the last change and of the last one that was deleted.
	lastChange, lastTrimmed clock.Timestamp
	// The last checkpoint that has begun has the segments in [storedStart, storedEnd).
	storedStart, storedEnd uint64
	announced              []ident.GroupID
	// generations has those after generation 0 in which the coordinator has had a leader, oldest first.
	generations []generationStart
}

// NewLog returns an empty log whose checkpointed segments are in records.
func NewLog(records consensus.Records) *Log { return &Log{records: records} }

// getAnchor returns the coordinator whose log announces the added ones.
func getAnchor(layout *topology.Topology) ident.GroupID { return layout.Sites[0].Coordinators[0] }

func getSegmentKey(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func (l *Log) getEndNumber() uint64 { return l.firstNumber + uint64(l.segments.GetLength()) }

func (l *Log) getSegment(number uint64) *segment { return l.segments.Get(int(number - l.firstNumber)) }

// findSegment returns the number of the first segment that satisfies the monotonic isMatch, or getEndNumber.
func (l *Log) findSegment(isMatch func(*segment) bool) uint64 {
	return l.firstNumber + uint64(sort.Search(l.segments.GetLength(), func(index int) bool { return isMatch(l.segments.Get(index)) }))
}

// getLastBefore returns the timestamp of the last change that precedes the segment with number.
func (l *Log) getLastBefore(number uint64) clock.Timestamp {
	if number == l.firstNumber {
		return l.lastTrimmed
	}
	return l.getSegment(number - 1).last
}

// GetRetainedBytes returns the size of the changes, without compression.
func (l *Log) GetRetainedBytes() int64 {
	if l.segments.GetLength() == 0 {
		return int64(len(l.open))
	}
	return l.sealedBytes - l.segments.Get(0).startOffset + int64(len(l.open))
}

// ApplyRecord applies a record of an entry or a checkpoint. It fails r if kind is not one of the feed's.
func (l *Log) ApplyRecord(kind byte, r *wire.Reader) {
	switch kind {
	case recordChange:
		l.appendChange(r)
	case recordSeal:
		l.sealSegment()
	case recordTrim:
		for end := min(r.GetUint(), l.getEndNumber()); l.firstNumber < end; l.firstNumber++ {
			l.lastTrimmed = l.segments.Pop().last
		}
	case recordAnnouncement:
		coordinator := protocol.GetGroup(r)
		if !slices.Contains(l.announced, coordinator) {
			l.announced = append(l.announced, coordinator)
		}
	case recordGeneration:
		l.generations = append(l.generations, generationStart{nonce: r.GetFixed(), timestamp: protocol.GetTimestamp(r)})
	case recordFirstReading:
		l.applyFirstReading(protocol.GetTimestamp(r))
	case recordSegments:
		l.restoreSegments(r)
	default:
		r.Fail()
	}
}

func (l *Log) appendChange(r *wire.Reader) {
	start := r.Data
	l.lastChange = changefeed.ReadChange(r).Timestamp
	if len(l.open) == 0 {
		l.openedAt = l.lastChange
	}
	l.open = append(l.open, start[:len(start)-len(r.Data)]...)
	if len(l.open) >= segmentBytes {
		l.sealSegment()
		// The next segment is likely to fill too, and its growth would allocate five times its size.
		l.open = make([]byte, 0, segmentBytes+segmentBytes/16)
	}
}

func (l *Log) sealSegment() {
	if len(l.open) > 0 {
		l.segments.Push(segment{last: l.lastChange, startOffset: l.sealedBytes, data: l.open})
		l.sealedBytes += int64(len(l.open))
		l.open = nil
	}
}

// BeginCheckpoint appends the log's records to w, and returns the changes of the store, or nil.
func (l *Log) BeginCheckpoint(w *wire.Writer) iter.Seq[storage.Write] {
	for _, coordinator := range l.announced {
		w.PutByte(recordAnnouncement)
		protocol.PutGroup(w, coordinator)
	}
	for _, start := range l.generations {
		w.PutByte(recordGeneration)
		putGenerationStart(w, start)
		w.PutByte(recordFirstReading)
		protocol.PutTimestamp(w, start.firstReading)
	}
	if l.lastChange == 0 {
		return nil
	}
	l.putSegments(w)
	var writes []storage.Write
	for number := l.storedStart; number < min(l.firstNumber, l.storedEnd); number++ {
		writes = append(writes, storage.Write{Key: getSegmentKey(number)})
	}
	for number := max(l.firstNumber, l.storedEnd); number < l.getEndNumber(); number++ {
		writes = append(writes, storage.Write{Key: getSegmentKey(number), Value: l.getSegment(number).data})
	}
	l.storedStart, l.storedEnd = l.firstNumber, l.getEndNumber()
	return slices.Values(writes)
}

// EndCheckpoint frees the memory of the segments that the store now has.
func (l *Log) EndCheckpoint() {
	for end := l.storedEnd - min(l.storedEnd, residentSegmentCount); end > l.firstNumber && l.getSegment(end-1).data != nil; end-- {
		l.getSegment(end - 1).data = nil
	}
}

func (l *Log) putSegments(w *wire.Writer) {
	w.PutByte(recordSegments)
	w.PutUint(l.firstNumber)
	w.PutInt(l.sealedBytes)
	protocol.PutTimestamp(w, l.lastTrimmed)
	protocol.PutTimestamp(w, l.openedAt)
	protocol.PutTimestamp(w, l.lastChange)
	w.PutBytes(l.open)
	w.PutCount(l.segments.GetLength())
	previous := &segment{}
	for index := range l.segments.GetLength() {
		current := l.segments.Get(index)
		w.PutInt(int64(current.last - previous.last))
		w.PutInt(current.startOffset - previous.startOffset)
		previous = current
	}
}

func (l *Log) restoreSegments(r *wire.Reader) {
	l.firstNumber, l.sealedBytes = r.GetUint(), r.GetInt()
	l.lastTrimmed, l.openedAt, l.lastChange = protocol.GetTimestamp(r), protocol.GetTimestamp(r), protocol.GetTimestamp(r)
	l.open = append([]byte(nil), r.GetBytes()...)
	var current segment
	for range r.GetCount() {
		current.last += clock.Timestamp(r.GetInt())
		current.startOffset += r.GetInt()
		l.segments.Push(current)
	}
	l.storedStart, l.storedEnd = l.firstNumber, l.getEndNumber()
}

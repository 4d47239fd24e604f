// Package retransmit repeats the frames that a relayed path has lost or reordered, by go-back-N from end to end
// (journal/source-selected-paths.md).
//
// Invariant: it delivers only unchanged frames, trailers included. Package link above it therefore sees nothing but a
// network that delays, repeats or loses frames, and all its fences hold. Between two processes that keep running, frames
// arrive once and in order, and one is missing only if it stayed unacknowledged for its retention or exceeded maxRetainedBytes.
package retransmit

import (
	"bytes"
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// An acknowledgement waits up to acknowledgementDelay for a frame in its direction.
	acknowledgementDelay = 150 * time.Millisecond
	// A stream times out once no frame has been acknowledged for its round trip and timeoutMargin.
	timeoutMargin = 320 * time.Millisecond
	// maxRetention lets a frame try three paths and a standby path with round trips of up to nearRoundTrip. For a more distant
	// peer it grows by the excess for each of those attempts, up to maxDistantRetention.
	maxRetention, maxDistantRetention = 1500 * time.Millisecond, 5 * time.Second
	nearRoundTrip, attemptCount       = 80 * time.Millisecond, 5
	// maxRetainedBytes bounds the frames of all streams.
	maxRetainedBytes = 64 << 20
	// checkInterval separates the checks of the streams' timers.
	checkInterval = 10 * time.Millisecond
)

// Config configures a Set.
type Config struct {
	// Process differs in each run of the node.
	Process uint32
	// GetElapsed returns the local time.
	GetElapsed func() time.Duration
	// GetRoundTrip returns the expected round trip to peer.
	GetRoundTrip func(peer ident.NodeID) time.Duration
	// Transmit sends a segment, which it copies. Only Send, Flush, HandlePathChange and EndStream call it.
	Transmit func(peer ident.NodeID, segment []byte)
	// SelectNextPath reports a timeout. Later segments to peer may take another path.
	SelectNextPath func(peer ident.NodeID)
}

type retainedFrame struct {
	data   []byte
	sentAt time.Duration
}

// stream is both directions between this process and one peer. Its times are local.
type stream struct {
	peer ident.NodeID
	// retained has the frames from the sequence number oldestRetained on.
	retained              container.Queue[retainedFrame]
	oldestRetained, round uint64
	retainedBytes         int
	// waitingSince is the time of the last progress, repeat or first retained frame.
	waitingSince time.Duration
	needsRepeat  bool
	// lastRepeated is the sequence number of the last frame that HandlePathChange has repeated.
	lastRepeated uint64
	// sentBase is that of the next frame to the peer, and receivedBase that of the next one from it.
	sentBase, receivedBase trailerBase

	// delivered is the sequence number of the last frame that the process peerProcess need not repeat.
	peerProcess         uint32
	delivered, gapRound uint64
	// acknowledgeAt, unless 0, is when an acknowledgement leaves without a frame.
	acknowledgeAt time.Duration
	active        container.Link[*stream]
}

// Set is a node's streams to its relayed peers.
type Set struct {
	config  Config
	streams map[ident.NodeID]*stream
	// active has the streams with a retained frame or an unsent acknowledgement.
	active        container.List[*stream]
	retainedBytes int
	ticker        timer.Ticker
	// segment, delta and frame are buffers.
	segment, delta, frame []byte
}

// NewSet returns a Set without streams.
func NewSet(config Config) *Set { return &Set{config: config, streams: map[ident.NodeID]*stream{}} }

func (s *Set) activateStream(peer ident.NodeID) *stream {
	st := s.streams[peer]
	if st == nil {
		st = &stream{peer: peer, oldestRetained: 1, round: 1}
		s.streams[peer] = st
	}
	if !st.active.IsLinked() {
		s.active.PushBack(&st.active, st)
	}
	return st
}

// Send transmits frame, which is not empty, and retains a copy.
func (s *Set) Send(peer ident.NodeID, frame []byte) {
	st, now := s.activateStream(peer), s.config.GetElapsed()
	if st.retained.GetLength() == 0 {
		st.waitingSince = now
	}
	st.retained.Push(retainedFrame{data: bytes.Clone(frame), sentAt: now})
	s.retainedBytes += len(frame)
	st.retainedBytes += len(frame)
	h := header{sequence: st.oldestRetained + uint64(st.retained.GetLength()-1)}
	body, trailer := splitFrame(frame)
	if h.isDelta = trailer != nil && len(body) <= maxDeltaBodyBytes && st.sentBase.precedes(h.sequence); h.isDelta {
		s.delta = st.sentBase.appendDelta(s.delta[:0], body, trailer)
		frame = s.delta
	} else {
		st.sentBase.setTrailer(h.sequence, trailer)
	}
	s.transmitSegment(st, h, frame)
	if s.retainedBytes > maxRetainedBytes {
		s.trimLargestStreams()
	}
}

// trimLargestStreams keeps one stalled peer from taking the retransmission of all others.
func (s *Set) trimLargestStreams() {
	for s.retainedBytes > maxRetainedBytes {
		var largest *stream
		for st := range s.active.Iterate() {
			if largest == nil || st.retainedBytes > largest.retainedBytes {
				largest = st
			}
		}
		s.abandonOldest(largest)
	}
}

func (s *Set) releaseOldest(st *stream) {
	byteCount := len(st.retained.Pop().data)
	s.retainedBytes -= byteCount
	st.retainedBytes -= byteCount
	st.oldestRetained++
}

// abandonOldest releases a frame that the peer may lack, so the next one is no delta.
func (s *Set) abandonOldest(st *stream) {
	s.releaseOldest(st)
	st.sentBase.sequence = 0
}

// GetRetainedBytes returns the size of the frames that HandlePathChange would repeat.
func (s *Set) GetRetainedBytes(peer ident.NodeID) int {
	if st := s.streams[peer]; st != nil {
		return st.retainedBytes
	}
	return 0
}

// transmitFrames repeats the retained frames from firstIndex on.
func (s *Set) transmitFrames(st *stream, firstIndex int) {
	for index := firstIndex; index < st.retained.GetLength(); index++ {
		s.transmitSegment(st, header{sequence: st.oldestRetained + uint64(index), isRepeat: true}, st.retained.Get(index).data)
	}
}

// transmitSegment completes h with the state of st.
func (s *Set) transmitSegment(st *stream, h header, frame []byte) {
	h.sender, h.oldestRetained, h.round = s.config.Process, st.oldestRetained, st.round
	h.receiver, h.acknowledged, h.gapRound = st.peerProcess, st.delivered, st.gapRound
	st.acknowledgeAt, st.gapRound = 0, 0
	s.segment = appendSegment(s.segment[:0], h, frame)
	s.config.Transmit(st.peer, s.segment)
}

func (s *Set) repeatFrames(st *stream) {
	st.round++
	st.needsRepeat, st.waitingSince = false, s.config.GetElapsed()
	s.transmitFrames(st, 0)
}

// HandlePathChange repeats the unacknowledged frames for peer, because later ones may overtake them. It repeats each
// frame only once, because overloaded paths change often.
func (s *Set) HandlePathChange(peer ident.NodeID) {
	switch st := s.streams[peer]; {
	case st == nil || st.retained.GetLength() == 0:
	case st.oldestRetained <= st.lastRepeated:
		s.repeatLastFrame(st)
	default:
		st.lastRepeated = st.oldestRetained + uint64(st.retained.GetLength()-1)
		s.repeatFrames(st)
	}
}

// EndStream repeats the unacknowledged frames for peer and forgets them. It precedes a plain frame on the same path, which
// would otherwise overtake those on an earlier path.
func (s *Set) EndStream(peer ident.NodeID) {
	if st := s.streams[peer]; st != nil && st.retained.GetLength() > 0 {
		s.repeatFrames(st)
		for st.retained.GetLength() > 0 {
			s.abandonOldest(st)
		}
	}
}

// Receive returns the frame of segment, for which IsSegment holds, if that is the next one from peer. Unless the frame
// exceeds wire.MaxBorrowedBytes, it is valid only until the next call.
func (s *Set) Receive(peer ident.NodeID, segment []byte) []byte {
	h, frame, err := decodeSegment(segment)
	if err != nil || h.oldestRetained == 0 {
		return nil
	}
	st, now := s.activateStream(peer), s.config.GetElapsed()
	if h.receiver == s.config.Process {
		s.handleAcknowledgement(st, h, now)
	}
	if len(frame) == 0 {
		return nil
	}
	if h.sender != st.peerProcess {
		st.peerProcess, st.delivered, st.receivedBase.sequence = h.sender, 0, 0
	}
	st.delivered = max(st.delivered, h.oldestRetained-1)
	st.acknowledgeAt = cmp.Or(st.acknowledgeAt, now+acknowledgementDelay)
	// A repeat is never a delta.
	lacksBase := h.isDelta && h.sequence > st.delivered && !st.receivedBase.precedes(h.sequence)
	if h.sequence > st.delivered+1 || lacksBase {
		st.gapRound, st.acknowledgeAt = h.round, max(now, 1)
	}
	if h.sequence != st.delivered+1 || lacksBase {
		return nil
	}
	st.delivered++
	if h.isDelta {
		s.frame = st.receivedBase.appendFrame(s.frame[:0], frame)
		return s.frame
	}
	_, trailer := splitFrame(frame)
	st.receivedBase.setTrailer(h.sequence, trailer)
	return frame
}

func (s *Set) handleAcknowledgement(st *stream, h header, now time.Duration) {
	for st.retained.GetLength() > 0 && st.oldestRetained <= h.acknowledged {
		s.releaseOldest(st)
		st.waitingSince = now
	}
	// A repeat has already followed the frames of an earlier round.
	st.needsRepeat = st.needsRepeat || h.gapRound == st.round
}

// Flush transmits the repeats and acknowledgements that are due.
func (s *Set) Flush() {
	now := s.config.GetElapsed()
	isDue := s.ticker.Fire(now, checkInterval)
	if !isDue {
		return
	}
	for st := range s.active.Iterate() {
		for st.retained.GetLength() > 0 && s.hasExpired(st, now-st.retained.Get(0).sentAt) {
			s.abandonOldest(st)
		}
		if st.needsRepeat {
			s.repeatFrames(st)
		}
		if s.hasTimedOut(st, now) {
			s.config.SelectNextPath(st.peer)
			s.repeatLastFrame(st)
		}
		if st.acknowledgeAt != 0 && now >= st.acknowledgeAt {
			s.transmitSegment(st, header{}, nil)
		}
		if st.acknowledgeAt == 0 && st.retained.GetLength() == 0 {
			st.active.Remove()
		}
	}
}

func (s *Set) hasExpired(st *stream, age time.Duration) bool {
	return age >= maxRetention && age >= min(maxRetention+attemptCount*(s.config.GetRoundTrip(st.peer)-nearRoundTrip), maxDistantRetention)
}

func (s *Set) hasTimedOut(st *stream, now time.Duration) bool {
	excess := now - st.waitingSince - timeoutMargin
	return st.retained.GetLength() > 0 && excess >= 0 && excess >= s.config.GetRoundTrip(st.peer)
}

// repeatLastFrame reveals a gap to a peer that runs, which then asks for the others. A late peer gets them only once.
func (s *Set) repeatLastFrame(st *stream) {
	st.waitingSince = s.config.GetElapsed()
	s.transmitFrames(st, st.retained.GetLength()-1)
}

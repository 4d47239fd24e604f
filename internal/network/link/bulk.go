package link

import (
	"bytes"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// laneIndex identifies a queue of bulk messages. Each has its own window, so none waits for another.
type laneIndex uint8

const (
	laneExecutors laneIndex = iota
	// laneEntries has large log entries for which a commit waits.
	laneEntries
	// laneCatchUp has snapshots and committed entries, which take only the bandwidth that others leave.
	laneCatchUp
	// laneSuccessor has the committed entries for a preferred leader, whose return relieves the link.
	laneSuccessor
	laneCount
)

const (
	// A frame has at most unpacedFactor times Config.BulkBytes of messages that could use a lane.
	unpacedFactor = 16
	// maxLaneDelay is how long the first message of laneExecutors may wait before the link refuses large payloads.
	maxLaneDelay = time.Second
	// ackProbeInterval separates the empty fragments that ask for a lost acknowledgement.
	ackProbeInterval = 250 * time.Millisecond
)

// bulkMessage consists of data and payload.
type bulkMessage struct {
	data, payload []byte
	stream        protocol.StreamID
	// expiry, unless 0, is the time from which the receiver has no use for the message.
	expiry   clock.Timestamp
	queuedAt time.Duration
}

func (m *bulkMessage) getByteCount() int { return len(m.data) + len(m.payload) }

type lane struct {
	messages container.Queue[bulkMessage]
	// The bytes before offset of the first message were sent from the frame firstSequence on.
	firstSequence uint64
	offset        int
	// byteCount is the size of messages, and copiedBytes that of their data.
	byteCount, copiedBytes int
	window                 congestionWindow
	reassembly             reassembly
}

// queuedStream describes the messages of one stream in a lane.
type queuedStream struct {
	lane      laneIndex
	byteCount int
}

// bulkState is the part of a link that only bulk messages need.
type bulkState struct {
	lanes   [laneCount]lane
	streams map[protocol.StreamID]queuedStream
	// sentAt is the local time of the last fragment.
	sentAt   time.Duration
	needsAck bool
	pending  container.Link[*link]
}

func (s *Set) getOrCreateBulkState(l *link) *bulkState {
	if l.bulk == nil {
		l.bulk = &bulkState{streams: map[protocol.StreamID]queuedStream{}}
		for index := range laneCount {
			l.bulk.lanes[index].window = newCongestionWindow(s.config.BulkBytes, index)
		}
	}
	return l.bulk
}

func (s *Set) scheduleBulk(l *link) {
	if !l.bulk.pending.IsLinked() {
		s.pendingBulk.PushBack(&l.bulk.pending, l)
	}
}

func (l *link) discardBulk() (hadMessages bool) {
	if l.bulk == nil {
		return false
	}
	hadMessages = len(l.bulk.streams) > 0
	l.bulk.pending.Remove()
	l.bulk = nil
	return hadMessages
}

// getBacklogBytes omits the lanes of Raft, which bounds its own messages.
func (l *link) getBacklogBytes() (byteCount, copiedBytes int) {
	byteCount, copiedBytes = l.unsent.getBacklogBytes(), l.unsent.copiedBytes
	if l.bulk != nil {
		byteCount += l.bulk.lanes[laneExecutors].byteCount
		copiedBytes += l.bulk.lanes[laneExecutors].copiedBytes
	}
	return byteCount, copiedBytes
}

func (l *link) isCongested(now time.Duration) bool {
	if l.bulk == nil {
		return false
	}
	messages := &l.bulk.lanes[laneExecutors].messages
	return messages.GetLength() > 0 && now-messages.Get(0).queuedAt > maxLaneDelay
}

func (l *link) findQueuedStream(stream protocol.StreamID) queuedStream {
	if l.bulk == nil || len(l.bulk.streams) == 0 {
		return queuedStream{}
	}
	return l.bulk.streams[stream]
}

// selectLane reports whether a message of byteCount bytes is bulk. It then uses preferred, unless it follows its stream
// into another lane.
func (s *Set) selectLane(l *link, stream protocol.StreamID, byteCount int, preferred laneIndex) (index laneIndex, isBulk bool) {
	if stream == 0 {
		return 0, false
	}
	if queued := l.findQueuedStream(stream); queued.byteCount > 0 {
		return queued.lane, true
	}
	isLarge := byteCount > s.config.BulkBytes && preferred != laneEntries
	return preferred, isLarge || l.unsent.hasBacklog() || l.unsent.open.getByteCount()+byteCount > unpacedFactor*s.config.BulkBytes
}

// pushBulk copies message.data.
func (s *Set) pushBulk(l *link, index laneIndex, message bulkMessage) {
	b := s.getOrCreateBulkState(l)
	target := &b.lanes[index]
	message.data, message.queuedAt = bytes.Clone(message.data), s.config.Clock.GetElapsed()
	if target.messages.GetLength() == 0 {
		target.window.resumeAfterIdle(message.queuedAt)
		if index >= laneCatchUp && s.config.GetBaseRoundTrip != nil {
			// A catch-up follows a fault, whose queues would count as part of the path.
			target.window.seedRoundTrip(s.config.GetBaseRoundTrip(l.peer), s.config.Clock.GetNow())
		}
	}
	target.messages.Push(message)
	target.byteCount += message.getByteCount()
	target.copiedBytes += len(message.data)
	b.streams[message.stream] = queuedStream{lane: index, byteCount: b.streams[message.stream].byteCount + message.getByteCount()}
	s.scheduleBulk(l)
}

func (b *bulkState) popMessage(index laneIndex) {
	source := &b.lanes[index]
	message := source.messages.Pop()
	source.offset = 0
	source.byteCount -= message.getByteCount()
	source.copiedBytes -= len(message.data)
	if remainder := b.streams[message.stream].byteCount - message.getByteCount(); remainder > 0 {
		b.streams[message.stream] = queuedStream{lane: index, byteCount: remainder}
	} else {
		delete(b.streams, message.stream)
	}
}

// dropExpired removes the first messages of a lane while they have expired.
func (b *bulkState) dropExpired(index laneIndex, now clock.Timestamp) {
	for messages := &b.lanes[index].messages; messages.GetLength() > 0 && messages.Get(0).expiry != 0 && messages.Get(0).expiry <= now; {
		b.popMessage(index)
	}
}

// GetUnsentRaftBytes returns the size of the messages of group that wait in a lane to peer.
func (s *Set) GetUnsentRaftBytes(peer ident.NodeID, group ident.GroupID) int {
	return s.getLink(peer).findQueuedStream(protocol.GetRaftStream(group)).byteCount
}

// IsSendingBulk reports that a large payload, a snapshot or committed entries wait in a lane to any peer that acknowledges them.
// It omits laneEntries, which a busy leader uses all the time.
func (s *Set) IsSendingBulk() bool {
	now := s.config.Clock.GetElapsed()
	for l := range s.pendingBulk.Iterate() {
		for _, index := range [...]laneIndex{laneExecutors, laneCatchUp, laneSuccessor} {
			if l.isConnected() && l.bulk.lanes[index].isProgressing(now) {
				return true
			}
		}
	}
	return false
}

// expediteBeforeBulk makes the earlier messages of each link leave now, so that no fragment overtakes one.
func (s *Set) expediteBeforeBulk(now time.Duration) {
	for l := range s.pendingBulk.Iterate() {
		for index := range l.bulk.lanes {
			l.isUrgent = l.isUrgent || !l.unsent.isEmpty() && l.bulk.lanes[index].canTransmit(now)
		}
	}
}

func (l *lane) isProgressing(now time.Duration) bool {
	inFlight := &l.window.inFlight
	return l.byteCount > 0 && (inFlight.GetLength() == 0 || now-inFlight.Get(0).sentAt <= maxLaneDelay)
}

func (l *lane) isReady() bool { return l.messages.GetLength() > 0 && l.window.isOpen() }

func (l *lane) canTransmit(now time.Duration) bool {
	return l.isReady() && now >= l.window.nextFragmentAt
}

// flushBulk transmits acknowledgements and fragments, and returns the time until more are due, at most limit.
func (s *Set) flushBulk(now, limit time.Duration) time.Duration {
	for l := range s.pendingBulk.Iterate() {
		b := l.bulk
		if !l.isConnected() {
			s.scheduleFlush(l)
			continue
		}
		if b.needsAck {
			s.transmitAck(l)
		}
		for index := range laneCount {
			s.transmitLane(l, index, now)
			if source := &b.lanes[index]; source.isReady() {
				limit = min(limit, max(source.window.nextFragmentAt-now, backlogInterval))
			}
		}
		switch {
		case len(b.streams) == 0:
			b.pending.Remove()
		case now-b.sentAt > ackProbeInterval:
			b.sentAt = now
			s.frameBuffer = s.transmitFrame(l, appendFragmentHeader(s.frameBuffer[:0], fragmentHeader{}))
		}
	}
	return limit
}

func (s *Set) transmitLane(l *link, index laneIndex, now time.Duration) {
	// Raft's messages overtake a backlog, but those of the executors may be in it.
	if index == laneExecutors && !l.unsent.isEmpty() {
		return
	}
	source := &l.bulk.lanes[index]
	for byteCount := 0; byteCount < stepBytes; byteCount += len(s.frameBuffer) {
		l.bulk.dropExpired(index, s.config.Clock.GetNow())
		if !source.canTransmit(now) {
			return
		}
		s.frameBuffer = s.transmitFrame(l, l.appendFragment(s.frameBuffer[:0], index))
		source.window.recordFragment(l.sequence, len(s.frameBuffer), now)
		l.bulk.sentAt = now
	}
}

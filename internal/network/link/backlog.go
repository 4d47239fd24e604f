package link

import (
	"math"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// maxBodyBytes is the size above which the next message starts a new frame.
	maxBodyBytes = 1 << 20
	// MaxCopiedBytes is the size above which a call's arguments or a reply's result is queued by reference. Its
	// memory must not be reused unless the call has succeeded.
	MaxCopiedBytes = 1 << 10
	// MaxUnlimitedBytes is the size of such a payload above which a full backlog refuses it.
	MaxUnlimitedBytes = 8 << 10
	// windowBytes bounds the part of a backlog that waits in the transport, ahead of later Raft messages.
	windowBytes = 12 << 20
	// stepBytes is how much of a backlog one Flush transmits, apart from the frame that exceeds it.
	stepBytes = 2 << 20
	// backlogInterval separates the calls of Flush while a link has a backlog.
	backlogInterval = time.Millisecond
	// maxQueuedCopyBytes bounds the copied bytes in a backlog. Above it they are lost.
	maxQueuedCopyBytes = 128 << 20
	// typicalTrailerBytes is the capacity that a frame reserves for its trailer.
	typicalTrailerBytes = 512
)

// reference is a payload that belongs at offset in the data of its chunk.
type reference struct {
	offset  int
	payload []byte
}

// chunk is the messages of one frame.
type chunk struct {
	data         wire.Writer
	references   []reference
	payloadBytes int
}

func (c *chunk) getByteCount() int { return len(c.data.Data) + c.payloadBytes }

func (c *chunk) appendMessages(buffer []byte) []byte {
	buffer = slices.Grow(buffer, c.getByteCount()+typicalTrailerBytes)
	start := 0
	for _, r := range c.references {
		buffer = append(append(buffer, c.data.Data[start:r.offset]...), r.payload...)
		start = r.offset
	}
	return append(buffer, c.data.Data[start:]...)
}

// removeMessages empties c, and keeps its memory unless a burst has made that large.
func (c *chunk) removeMessages() {
	clear(c.references)
	c.data.Data, c.references, c.payloadBytes = c.data.Data[:0], c.references[:0], 0
	if cap(c.data.Data) > maxBodyBytes {
		*c = chunk{}
	}
}

// messageQueue has the unsent messages to one node: a backlog of full frames, and then the open one.
type messageQueue struct {
	backlog container.Queue[chunk]
	// copiedBytes and payloadBytes are the sums over backlog.
	copiedBytes, payloadBytes int
	open                      chunk
}

func (q *messageQueue) hasBacklog() bool { return q.backlog.GetLength() > 0 }

func (q *messageQueue) isEmpty() bool { return q.open.getByteCount() == 0 && !q.hasBacklog() }

func (q *messageQueue) getBacklogBytes() int { return q.copiedBytes + q.payloadBytes }

// pushMessage adds the message that consists of a copy of data and of payload.
func (q *messageQueue) pushMessage(data, payload []byte) {
	c := &q.open
	c.data.Data = append(c.data.Data, data...)
	if payload != nil {
		c.references = append(c.references, reference{offset: len(c.data.Data), payload: payload})
		c.payloadBytes += len(payload)
	}
	q.closeFullFrame()
}

func (q *messageQueue) closeFullFrame() {
	if q.open.getByteCount() > maxBodyBytes {
		q.backlog.Push(q.open)
		q.copiedBytes += len(q.open.data.Data)
		q.payloadBytes += q.open.payloadBytes
		q.open = chunk{}
	}
}

// popChunk removes the first frame of the backlog and appends its messages to buffer.
func (q *messageQueue) popChunk(buffer []byte) []byte {
	c := q.backlog.Pop()
	q.copiedBytes -= len(c.data.Data)
	q.payloadBytes -= c.payloadBytes
	return c.appendMessages(buffer)
}

// transmitBacklog transmits full frames of q until they reach byteCount.
func (s *Set) transmitBacklog(l *link, q *messageQueue, byteCount int) {
	for byteCount > 0 && q.hasBacklog() {
		s.frameBuffer = s.transmitFrame(l, q.popChunk(s.frameBuffer[:0]))
		byteCount -= len(s.frameBuffer)
	}
}

func (s *Set) transmitOpen(l *link, q *messageQueue) {
	if c := &q.open; len(c.references) == 0 {
		c.data.Data = s.transmitFrame(l, c.data.Data)
	} else {
		s.frameBuffer = s.transmitFrame(l, c.appendMessages(s.frameBuffer[:0]))
	}
	q.open.removeMessages()
}

// transmitMessages transmits all Raft messages of l, and as many others as the step and the window allow.
func (s *Set) transmitMessages(l *link) {
	hasLeadingRaft := l.hasLeadingRaft
	l.hasLeadingRaft = false
	if !l.unsent.hasBacklog() {
		s.transmitOpen(l, &l.unsent)
		return
	}
	if hasLeadingRaft {
		s.transmitBacklog(l, &l.unsent, 1)
	}
	s.transmitBacklog(l, &l.overtaking, math.MaxInt)
	if !l.overtaking.isEmpty() || l.needsHello {
		s.transmitOpen(l, &l.overtaking)
	}
	byteCount := stepBytes
	if s.config.GetQueuedBytes != nil {
		byteCount = min(byteCount, windowBytes-s.config.GetQueuedBytes(l.peer))
	}
	s.transmitBacklog(l, &l.unsent, byteCount)
	if !l.unsent.hasBacklog() && !l.unsent.isEmpty() {
		s.transmitOpen(l, &l.unsent)
	}
}

// TakeLoopback returns the next messages that the node has sent to itself. Unless they exceed
// wire.MaxBorrowedBytes, they are valid only until the next call.
func (s *Set) TakeLoopback() (body []byte) {
	q := &s.loopback
	if q.hasBacklog() {
		return q.popChunk(nil)
	}
	if q.open.getByteCount() > wire.MaxBorrowedBytes {
		body = q.open.appendMessages(nil)
	} else if !q.isEmpty() {
		s.loopbackBuffer = q.open.appendMessages(s.loopbackBuffer[:0])
		body = s.loopbackBuffer
	}
	q.open.removeMessages()
	return body
}

// HasLoopback reports whether TakeLoopback would return messages.
func (s *Set) HasLoopback() bool { return !s.loopback.isEmpty() }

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
	// memory must then never be reused.
	MaxCopiedBytes = 64 << 10
	// windowBytes bounds the part of a backlog that waits in the transport, ahead of later Raft messages.
	windowBytes = 12 << 20
	// stepBytes is how much of a backlog one Flush transmits, apart from the frame that exceeds it.
	stepBytes = 2 << 20
	// backlogInterval separates the calls of Flush while a link has a backlog.
	backlogInterval = time.Millisecond
	// MaxBacklogBytes is the backlog above which Outbox.CanSend refuses large payloads.
	MaxBacklogBytes = 512 << 20
	// maxQueuedCopyBytes bounds the other messages in a backlog. Above it they are lost.
	maxQueuedCopyBytes = 128 << 20
	// typicalTrailerBytes is the capacity that a frame reserves for its trailer.
	typicalTrailerBytes = 512
)

// chunk is the messages of one frame. payload is the end of the last one.
type chunk struct{ body, payload []byte }

// messageQueue has the unsent messages to one node: a backlog of full frames, and then the open one.
type messageQueue struct {
	backlog container.Queue[chunk]
	// copiedBytes and payloadBytes are the sums over backlog.
	copiedBytes, payloadBytes int
	open                      wire.Writer
}

func (q *messageQueue) hasBacklog() bool { return q.backlog.GetLength() > 0 }

func (q *messageQueue) isEmpty() bool { return len(q.open.Data) == 0 && !q.hasBacklog() }

func (q *messageQueue) getBacklogBytes() int { return q.copiedBytes + q.payloadBytes }

// pushMessage adds the message that consists of a copy of data and of payload.
func (q *messageQueue) pushMessage(data, payload []byte) {
	q.open.Data = append(q.open.Data, data...)
	if payload != nil || len(q.open.Data) > maxBodyBytes {
		q.closeFrame(payload)
	}
}

func (q *messageQueue) closeFrame(payload []byte) {
	q.backlog.Push(chunk{body: q.open.Data, payload: payload})
	q.copiedBytes += len(q.open.Data)
	q.payloadBytes += len(payload)
	q.open.Data = nil
}

// popChunk removes the first frame of the backlog and appends its messages to buffer.
func (q *messageQueue) popChunk(buffer []byte) []byte {
	c := q.backlog.Pop()
	q.copiedBytes -= len(c.body)
	q.payloadBytes -= len(c.payload)
	buffer = slices.Grow(buffer, len(c.body)+len(c.payload)+typicalTrailerBytes)
	return append(append(buffer, c.body...), c.payload...)
}

// transmitBacklog transmits full frames of q until they reach byteCount.
func (s *Set) transmitBacklog(l *link, q *messageQueue, byteCount int) {
	for byteCount > 0 && q.hasBacklog() {
		s.frameBuffer = s.transmitFrame(l, q.popChunk(s.frameBuffer[:0]))
		byteCount -= len(s.frameBuffer)
	}
}

func (s *Set) transmitOpen(l *link, q *messageQueue) {
	q.open.Data = s.transmitFrame(l, q.open.Data)[:0]
	if cap(q.open.Data) > maxBodyBytes {
		q.open.Data = nil
	}
}

// transmitMessages transmits all Raft messages of l, and as many others as the step and the window allow.
func (s *Set) transmitMessages(l *link) {
	if !l.unsent.hasBacklog() {
		s.transmitOpen(l, &l.unsent)
		return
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

// TakeLoopback returns the next messages that the node has sent to itself.
func (s *Set) TakeLoopback() (body []byte) {
	q := &s.loopback
	if !q.hasBacklog() {
		body, q.open.Data = q.open.Data, nil
	}
	for q.hasBacklog() && len(body) < maxBodyBytes {
		body = q.popChunk(body)
	}
	return body
}

// HasLoopback reports whether TakeLoopback would return messages.
func (s *Set) HasLoopback() bool { return !s.loopback.isEmpty() }

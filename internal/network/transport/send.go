package transport

import (
	"bytes"
	"container/heap"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxChunkBytes is the largest plaintext of one write call. It bounds the ciphertext that a
	// connection retains when its socket is full.
	maxChunkBytes = 256 << 10
	// writeBufferBytes leaves room for the overhead of a chunk's TLS records.
	writeBufferBytes = maxChunkBytes + 4<<10
)

var errUnknownPeer = errors.New("node ID is not among the configured peers")

// Send queues a copy of frame for Flush, and dials peer if needed. It never blocks. A frame above
// MaxFrameBytes or a full queue breaks the link.
func (t *Transport) Send(peer ident.NodeID, frame []byte) {
	l := t.links[peer]
	switch {
	case l == nil:
		t.logger.logEvent(slog.LevelError, "frame discarded", nil, fmt.Errorf("send to node %d: %w", peer, errUnknownPeer))
		return
	case l.isDownPending:
		return
	case l.fault.DropOutbound:
		l.hasDroppedFrames = true
		return
	case len(frame) > MaxFrameBytes:
		err := newFrameSizeError(uint64(len(frame)))
		t.logger.logEvent(slog.LevelError, "frame discarded", l, err)
		t.failLink(l, err)
		return
	}
	wasEmpty := l.queue.head == nil
	l.queue.pushFrame(frame, t.getElapsed()+l.fault.ExtraDelay)
	switch {
	case l.queue.allocatedBytes > t.maxQueueBytes:
		err := fmt.Errorf("unwritten frames occupy %d bytes, limit is %d", l.queue.allocatedBytes, t.maxQueueBytes)
		t.logger.logEvent(slog.LevelWarn, "peer send queue is full", l, err)
		t.failLink(l, err)
	case wasEmpty && l.connection == nil:
		t.startDial(l)
	case wasEmpty:
		t.scheduleLink(l)
	}
}

// GetQueuedBytes returns the size of the frames for peer that are not completely written.
func (t *Transport) GetQueuedBytes(peer ident.NodeID) int {
	if l := t.links[peer]; l != nil {
		return l.queue.byteCount
	}
	return 0
}

// Flush writes every frame that is due, each with its own write call, and returns the time until the
// next frame is due for Flush or Poll, or IdleInterval. Frames that wait for a connection or for socket space do not
// count: Wait returns when they can proceed.
func (t *Transport) Flush() (next time.Duration) {
	next = t.writeDueFrames()
	return min(next, t.getHeldFrameDelay())
}

func (t *Transport) writeDueFrames() (next time.Duration) {
	if len(t.schedule) == 0 {
		return IdleInterval
	}
	now := t.getElapsed()
	for len(t.schedule) > 0 && t.egress.getStartTime(t.schedule[0].dueTime) <= now {
		l := t.schedule[0]
		chunk := l.queue.peekChunk()
		t.egress.recordChunk(t.egress.getStartTime(l.dueTime), len(chunk))
		if t.writeChunk(l, chunk) {
			l.connection.isAwaitingInput = true
			l.queue.consumeBytes(len(chunk))
			t.scheduleLink(l)
		}
	}
	if len(t.schedule) == 0 {
		return IdleInterval
	}
	return max(t.egress.getStartTime(t.schedule[0].dueTime)-t.getElapsed(), 0)
}

// scheduleLink keeps l in t.schedule exactly while it has a frame and a connection that accepts output.
func (t *Transport) scheduleLink(l *link) {
	if l.queue.head == nil || l.connection == nil || l.connection.isBlocked {
		if l.heapIndex != notScheduled {
			heap.Remove(&t.schedule, l.heapIndex)
		}
		return
	}
	l.dueTime = l.queue.head.dueTime
	if l.heapIndex == notScheduled {
		heap.Push(&t.schedule, l)
	} else {
		heap.Fix(&t.schedule, l.heapIndex)
	}
}

// writeChunk passes the connection's retained ciphertext and the encryption of plaintext to one write
// call, and retains what the socket does not accept. It returns false if the link failed.
func (t *Transport) writeChunk(l *link, plaintext []byte) bool {
	c := l.connection
	c.hasUnansweredInput = false
	c.socket.output = append(t.writeBuffer, c.socket.output...)
	_, err := c.session.Write(plaintext)
	ciphertext := c.socket.output
	c.socket.output = nil
	var writtenCount int
	if err == nil {
		writtenCount, err = t.network.writeSocket(c.socket.descriptor, ciphertext)
	}
	if err == unix.EAGAIN || err == unix.EINTR {
		writtenCount, err = 0, nil
	}
	if err == nil {
		isBlocked := writtenCount < len(ciphertext)
		if isBlocked {
			c.socket.output = bytes.Clone(ciphertext[writtenCount:])
		}
		if isBlocked != c.isBlocked {
			c.isBlocked = isBlocked
			err = t.network.setWriteInterest(c.socket.descriptor, isBlocked)
		}
	}
	if err != nil {
		t.failLink(l, fmt.Errorf("write: %w", err))
	}
	return err == nil
}

func newFrameSizeError(byteCount uint64) error {
	return fmt.Errorf("frame has %d bytes, limit is %d", byteCount, MaxFrameBytes)
}

package transport

import (
	"fmt"
	"log/slog"
	"time"
)

// holdFrame keeps a copy of a received frame until the emulated delay has passed since its arrival. The receiver
// emulates the delay, so that a frame waits for one iteration of a loop, as on a real link (journal/emulated-delay.md).
func (t *Transport) holdFrame(l *link, frame []byte) {
	dueTime := l.connection.arrivalTime + l.peer.Delay
	l.heldFrames.pushFrame(frame, dueTime)
	if l.heldFrames.allocatedBytes > t.maxQueueBytes {
		err := fmt.Errorf("delayed frames occupy %d bytes, limit is %d", l.heldFrames.allocatedBytes, t.maxQueueBytes)
		t.logger.logEvent(slog.LevelWarn, "peer receive queue is full", l, err)
		t.failLink(l, err)
		return
	}
	t.heldLinks.Push(dueTime, l)
}

// releaseHeldFrames delivers the held frames that are due. Those of a closed connection are lost.
func (t *Transport) releaseHeldFrames(handler Handler, now time.Duration) {
	for t.heldLinks.HasKeyUpTo(now) {
		l := t.heldLinks.Pop()
		if l.heldFrames.head == nil || l.heldFrames.head.dueTime > now {
			continue
		}
		// A Send from handler can close the connection, which recycles the frames in the queue.
		held := l.heldFrames.takeFrame()
		isBorrowed := deliverFrame(l, held.data[frameHeaderBytes:], handler)
		if isBorrowed {
			recycleFrame(held)
		}
	}
}

// getHeldFrameDelay returns the time until the next held frame is due, or IdleInterval.
func (t *Transport) getHeldFrameDelay() time.Duration {
	dueTime, exists := t.heldLinks.GetMinKey()
	if !exists {
		return IdleInterval
	}
	return max(dueTime-t.getElapsed(), 0)
}

// readInput reads the socket of l into t.readBuffer. Under an emulated delay it also sets the connection's arrivalTime.
func (t *Transport) readInput(l *link) (int, error) {
	c := l.connection
	if l.peer.Delay == 0 {
		return c.socket.network.readSocket(c.socket.descriptor, t.readBuffer)
	}
	readCount, age, err := c.socket.network.readSocketWithAge(c.socket.descriptor, t.readBuffer)
	if readCount > 0 {
		// The age is from the wall clock, which may step.
		c.arrivalTime = max(c.arrivalTime, t.getElapsed()-max(age, 0))
	}
	return readCount, err
}

package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	readBufferBytes = 256 << 10
	// maxReadsPerPoll keeps one fast sender from holding Poll. The socket stays readable for the next call.
	maxReadsPerPoll = 16
)

// receiveFrames reads the socket of l. A short read has emptied it, so no second call confirms that.
func (t *Transport) receiveFrames(l *link, handler Handler) {
	c := l.connection
	for range maxReadsPerPoll {
		readCount, err := t.readInput(l)
		if err == unix.EAGAIN || err == unix.EINTR {
			return
		}
		if err == nil && readCount == 0 {
			err = io.EOF
		}
		if err != nil {
			t.failLink(l, fmt.Errorf("read: %w", err))
			return
		}
		c.isAwaitingInput, c.silentCheckCount = false, 0
		c.socket.input = t.readBuffer[:readCount]
		t.deliverFrames(l, c, handler)
		if readCount < len(t.readBuffer) || l.connection != c {
			return
		}
	}
}

// deliverFrames consumes all input of c, unless the link fails first, which a Send from handler can cause.
func (t *Transport) deliverFrames(l *link, c *connection, handler Handler) {
	for l.connection == c {
		err := c.fillBuffer(c.header[:], &c.headerOffset)
		if err == nil && c.frame == nil {
			byteCount := binary.BigEndian.Uint32(c.header[:])
			if byteCount == keepaliveLength {
				c.headerOffset = 0
				continue
			}
			if byteCount > MaxFrameBytes {
				err = newFrameSizeError(uint64(byteCount))
				t.logger.logEvent(slog.LevelWarn, "peer frame refused", l, err)
			} else {
				c.frame = t.takeFrameBuffer(int(byteCount))
			}
		}
		if err == nil {
			c.hasUnansweredInput = true
			err = c.fillBuffer(c.frame, &c.frameOffset)
		}
		if err == errInputEmpty {
			return
		}
		if err != nil {
			t.failLink(l, fmt.Errorf("read: %w", err))
			return
		}
		frame := c.frame
		c.frame, c.frameOffset, c.headerOffset = nil, 0, 0
		isBorrowed := len(frame) <= wire.MaxBorrowedBytes
		if l.peer.Delay > 0 {
			t.holdFrame(l, frame)
		} else {
			isBorrowed = deliverFrame(l, frame, handler)
		}
		if isBorrowed && cap(frame) > cap(t.frameBuffer) {
			t.frameBuffer = frame
		}
	}
}

// deliverFrame reports whether the caller may reuse the memory of frame.
func deliverFrame(l *link, frame []byte, handler Handler) (isBorrowed bool) {
	if l.fault.DropInbound {
		l.hasDroppedFrames = true
	} else {
		handler.HandleFrame(l.id, frame)
	}
	if len(frame) > wire.MaxBorrowedBytes {
		return false
	}
	container.PoisonBytes(frame)
	return true
}

// takeFrameBuffer returns a slice of byteCount bytes, which is never nil.
func (t *Transport) takeFrameBuffer(byteCount int) (frame []byte) {
	if byteCount == 0 || byteCount > cap(t.frameBuffer) {
		return make([]byte, byteCount)
	}
	frame, t.frameBuffer = t.frameBuffer[:byteCount], nil
	return frame
}

// fillBuffer decrypts into buffer[*offset:] until it is full. After errInputEmpty it can be called again.
func (c *connection) fillBuffer(buffer []byte, offset *int) error {
	for *offset < len(buffer) {
		readCount, err := c.session.Read(buffer[*offset:])
		// crypto/tls repeats an error that accompanies the last bytes on the next call.
		if *offset += readCount; err != nil && *offset < len(buffer) {
			return err
		}
	}
	return nil
}

package grpcport

import (
	"errors"
	"math"
	"net"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// readFrames returns the error that ends the connection.
func (c *connection) readFrames() error {
	reader := http2.NewFramer(nil, limit.NewStreamGate(c.transport, c.account, c.startCalls))
	reader.SetReuseFrames()
	reader.SetMaxReadFrameSize(maxFrameBytes)
	reader.MaxHeaderListSize, reader.ReadMetaHeaders = c.server.config.MaxHeaderBytes, hpack.NewDecoder(headerTableBytes, nil)
	for {
		if err := c.handleReadResult(reader.ReadFrame()); err != nil {
			return err
		}
	}
}

// startCalls follows a batch of frames, so that the handler of a unary call finds its whole request.
func (c *connection) startCalls() {
	c.server.pendingCallCount.Add(int64(len(c.unstartedCalls)))
	for _, unstarted := range c.unstartedCalls {
		c.server.workers.startCall(unstarted)
	}
	clear(c.unstartedCalls)
	c.unstartedCalls = c.unstartedCalls[:0]
}

// handleReadResult locks mutex, which the other handle methods require.
func (c *connection) handleReadResult(frame http2.Frame, err error) error {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	// Many frames require an answer, so a client that does not read must not be read.
	for err == nil && len(c.output) > maxOutputBytes && c.state != stateClosing {
		changed := c.watchCapacity()
		c.unlockAndFlush()
		<-changed
		c.mutex.Lock()
	}
	if c.state == stateClosing {
		return net.ErrClosed
	}
	if err == nil {
		return c.handleFrame(frame)
	}
	violation, isStreamError := errors.AsType[http2.StreamError](err)
	if !isStreamError {
		return err
	}
	// The invalid frame may be the HEADERS that opens the stream.
	c.lastStreamID = max(c.lastStreamID, violation.StreamID)
	c.resetStream(violation.StreamID, violation.Code)
	return nil
}

func (c *connection) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.RSTStreamFrame:
		if open := c.calls[frame.StreamID]; open != nil {
			open.closeStream()
		}
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = c.frameWriter.WritePing(true, frame.Data)
		} else if frame.Data == drainPing {
			c.refuseNewStreams()
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	if frame.StreamID%2 == 0 {
		return errProtocol
	}
	if frame.StreamID <= c.lastStreamID {
		return c.handleTrailers(frame)
	}
	c.lastStreamID = frame.StreamID
	maxCount := int(c.server.config.MaxConcurrentStreams)
	if c.state >= stateDraining || len(c.calls) >= maxCount || c.handlerCount >= 2*maxCount {
		c.resetStream(frame.StreamID, http2.ErrCodeRefusedStream)
		return nil
	}
	opened := newCall(c, frame)
	c.calls[frame.StreamID] = opened
	c.handlerCount++
	c.unstartedCalls = append(c.unstartedCalls, opened)
	return nil
}

// handleTrailers ends a request's body. gRPC gives the fields no meaning.
func (c *connection) handleTrailers(frame *http2.MetaHeadersFrame) error {
	isValid := frame.StreamEnded() && len(frame.PseudoFields()) == 0
	switch receiver := c.calls[frame.StreamID]; {
	case receiver == nil && !isValid:
		return errProtocol
	case receiver == nil:
	case !isValid:
		c.resetStream(frame.StreamID, http2.ErrCodeProtocol)
	case receiver.body.isComplete:
		c.resetStream(frame.StreamID, http2.ErrCodeStreamClosed)
	default:
		receiver.body.isComplete = true
		sendSignal(receiver.body.signals)
	}
	return nil
}

func (c *connection) handleData(frame *http2.DataFrame) error {
	if frame.StreamID > c.lastStreamID {
		return errProtocol
	}
	// The connection's window is renewed on arrival, so that one slow handler delays no other.
	c.consumedBytes += frame.Length
	if c.consumedBytes >= connectionWindowBytes/4 {
		_ = c.frameWriter.WriteWindowUpdate(0, c.consumedBytes)
		c.consumedBytes = 0
	}
	switch receiver := c.calls[frame.StreamID]; {
	case receiver == nil:
	case receiver.body.isComplete:
		c.resetStream(frame.StreamID, http2.ErrCodeStreamClosed)
	case receiver.body.windowUsedBytes+int(frame.Length) > streamWindowBytes:
		c.resetStream(frame.StreamID, http2.ErrCodeFlowControl)
	default:
		receiver.body.appendFrame(frame)
		c.awaitAdmission(&receiver.body)
	}
	return nil
}

// awaitAdmission stops the reader while body has more data than an anonymous call may keep. A handler admits, reads or
// discards that data without waiting for the client.
func (c *connection) awaitAdmission(body *requestBody) {
	for !body.isAdmitted && len(body.unread) > unchargedBytes {
		changed := make(chan struct{}, 1)
		body.readerSignals = changed
		c.unlockAndFlush()
		c.startCalls()
		<-changed
		c.mutex.Lock()
	}
}

func (c *connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		c.sendWindow += int64(frame.Increment)
		if c.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
		c.signalCapacity()
	} else if sender := c.calls[frame.StreamID]; sender != nil {
		sender.sendWindowOffset += int64(frame.Increment)
		if sender.getSendWindow() > math.MaxInt32 {
			c.resetStream(frame.StreamID, http2.ErrCodeFlowControl)
		}
		sendSignal(sender.windowSignals)
	}
	return nil
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	previousWindow := c.initialStreamWindow
	for index := range frame.NumSettings() {
		setting := frame.Setting(index)
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.initialStreamWindow = int64(setting.Val)
		case http2.SettingHeaderTableSize:
			c.headerEncoder.SetMaxDynamicTableSize(setting.Val)
		default:
		}
	}
	if c.initialStreamWindow > previousWindow {
		for _, sender := range c.calls {
			sendSignal(sender.windowSignals)
		}
	}
	return c.frameWriter.WriteSettingsAck()
}

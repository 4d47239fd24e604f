package grpcport

import (
	"context"
	"crypto/tls"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Handlers wait while a connection's output exceeds maxResponseOutputBytes, and its reader above maxOutputBytes.
const maxResponseOutputBytes, maxOutputBytes = 32 << 10, 64 << 10

// outputBuffer has encoded frames.
type outputBuffer []byte

func (b *outputBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	return len(data), nil
}

// unlockAndFlush unlocks mutex, and schedules the writer for what the holder has changed.
func (c *connection) unlockAndFlush() {
	if c.state == stateDraining && len(c.calls) == 0 {
		c.state = stateClosing
	}
	isUrgent := c.state == stateClosing || len(c.output) >= fullBatchBytes
	isNewBatch := len(c.output) > 0 && !c.isWriteScheduled
	c.isWriteScheduled = len(c.output) > 0
	c.mutex.Unlock()
	if isUrgent || isNewBatch && !c.writePacer.isLoaded() {
		sendSignal(c.writePacer.signals)
	} else if isNewBatch {
		c.writePacer.scheduleBatch()
	}
}

func (c *connection) runWriter() {
	var batch outputBuffer
	for isLast := false; !isLast; {
		<-c.writePacer.signals
		c.mutex.Lock()
		batch, c.output = c.output, batch[:0]
		c.isWriteScheduled, isLast = false, c.state == stateClosing
		c.signalCapacity()
		written := c.outputWritten
		c.outputWritten = nil
		c.mutex.Unlock()
		if err := c.writeBatch(batch); err != nil {
			c.closeSocket()
			c.abortCalls(err)
		}
		if written != nil {
			close(written)
		}
	}
	// These fail only if the connection is broken, which ends the reader too.
	if session, isTLS := c.transport.(*tls.Conn); isTLS {
		_ = session.CloseWrite()
	}
	_ = c.account.CloseWrite()
	_ = c.account.SetReadDeadline(time.Now().Add(closeTimeout))
}

// awaitOutput returns once all encoded frames are in the socket, or ctx ends.
func (c *connection) awaitOutput(ctx context.Context) {
	c.mutex.Lock()
	if c.outputWritten == nil {
		c.outputWritten = make(chan struct{})
	}
	written := c.outputWritten
	if len(c.output) == 0 {
		// The writer has taken the frames, and its next batch follows their write.
		sendSignal(c.writePacer.signals)
	}
	c.mutex.Unlock()
	select {
	case <-written:
	case <-ctx.Done():
	}
}

func (c *connection) writeBatch(batch []byte) error {
	if len(batch) == 0 {
		return nil
	}
	if err := c.account.SetWriteDeadline(time.Now().Add(c.server.config.IOTimeout)); err != nil {
		return err
	}
	if c.account.IsAuthenticated() {
		// The next batch fills during a write that blocks.
		unsentBytes := int64(len(batch) + maxResponseOutputBytes)
		c.account.AddUnsentBytes(unsentBytes)
		defer c.account.AddUnsentBytes(-unsentBytes)
	}
	_, err := c.transport.Write(batch)
	return err
}

// watchCapacity and the methods below require mutex.
func (c *connection) watchCapacity() chan struct{} {
	if c.capacityChanged == nil {
		c.capacityChanged = make(chan struct{})
	}
	return c.capacityChanged
}

func (c *connection) signalCapacity() {
	if c.capacityChanged != nil {
		close(c.capacityChanged)
		c.capacityChanged = nil
	}
}

func (c *connection) resetStream(streamID uint32, code http2.ErrCode) {
	_ = c.frameWriter.WriteRSTStream(streamID, code)
	if open := c.calls[streamID]; open != nil {
		open.closeStream()
	}
}

// encodeField adds a field to headerBlock. writeHeaderBlock must follow before mutex is unlocked.
func (c *connection) encodeField(name, value string) {
	_ = c.headerEncoder.WriteField(hpack.HeaderField{Name: name, Value: value})
}

func (c *connection) writeHeaderBlock(streamID uint32, endsStream bool) {
	fragment := c.headerBlock.Next(maxFrameBytes)
	_ = c.frameWriter.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment,
		EndStream: endsStream, EndHeaders: c.headerBlock.Len() == 0})
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(maxFrameBytes)
		_ = c.frameWriter.WriteContinuation(streamID, c.headerBlock.Len() == 0, fragment)
	}
	c.headerBlock.Reset()
}

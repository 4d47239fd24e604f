package grpcport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"maps"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

// The layout of an HTTP/2 frame (RFC 9113, section 4.1).
const (
	// prefaceBytes precede the first frame. connection treats them as the payload of a frame of stream 0.
	prefaceBytes     = 24
	frameHeaderBytes = 9
	frameTypeData    = 0
	flagEndStream    = 1
	streamIDMask     = 1<<31 - 1
)

// handshaker gives grpc-go a *connection for each *pacedSocket.
type handshaker struct {
	credentials.TransportCredentials
	server *Server
}

func (h handshaker) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	c := &connection{Conn: socket, server: h.server, account: socket.(*pacedSocket).Conn.(*limit.Connection),
		remoteAddress: socket.RemoteAddr().String(), calls: map[uint32]*call{}, writePacer: h.server.newPacer(),
		headerByteCount: frameHeaderBytes, remainingPayloadBytes: prefaceBytes}
	if config := h.server.config.TLS; config != nil {
		session := tls.Server(socket, config)
		if err := session.Handshake(); err != nil {
			return nil, nil, err
		}
		c.Conn, c.tlsState = session, new(session.ConnectionState())
	}
	return c, c, nil
}

// connection is a client's connection above TLS. grpc-go reports neither an incomplete request nor an unsent
// response, so connection finds the first in the frame headers, and the second as the pool of the responses' buffers.
type connection struct {
	net.Conn
	server        *Server
	writePacer    *pacer
	account       *limit.Connection
	tlsState      *tls.ConnectionState
	remoteAddress string

	// These fields describe the frame that grpc-go is reading or has just read. Only its reader goroutine uses them.
	frameHeader           [frameHeaderBytes]byte
	headerByteCount       int
	remainingPayloadBytes int

	mutex sync.Mutex
	// calls has the calls with an incomplete request, by stream ID.
	calls               map[uint32]*call
	unsentResponseCount int
	// progressTime is when a response last left, or unsentResponseCount last rose from 0.
	progressTime  time.Time
	progressTimer *time.Timer
}

// AuthType implements credentials.AuthInfo, by which a call finds its connection.
func (c *connection) AuthType() string { return "fencetx" }

// Read stops at the end of each frame, so that frameHeader is that of the frame which grpc-go handles.
func (c *connection) Read(buffer []byte) (count int, err error) {
	if c.headerByteCount < frameHeaderBytes {
		count, err = c.Conn.Read(buffer[:min(len(buffer), frameHeaderBytes-c.headerByteCount)])
		c.headerByteCount += copy(c.frameHeader[c.headerByteCount:], buffer[:count])
		c.remainingPayloadBytes = c.getPayloadLength()
	} else {
		count, err = c.Conn.Read(buffer[:min(len(buffer), c.remainingPayloadBytes)])
		c.remainingPayloadBytes -= count
	}
	if c.headerByteCount == frameHeaderBytes && c.remainingPayloadBytes == 0 {
		c.headerByteCount = 0
		c.observeFrame()
	}
	return count, err
}

func (c *connection) getPayloadLength() int {
	return int(binary.BigEndian.Uint32(c.frameHeader[:]) >> 8)
}

func (c *connection) getStreamID() uint32 {
	return binary.BigEndian.Uint32(c.frameHeader[5:]) & streamIDMask
}

func (c *connection) observeFrame() {
	frameType, flags := c.frameHeader[3], c.frameHeader[4]
	if frameType != frameTypeData {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	receiver := c.calls[c.getStreamID()]
	if receiver == nil || receiver.Err() != nil {
		return
	}
	if flags&flagEndStream != 0 {
		receiver.isReceived.Store(true)
		delete(c.calls, receiver.streamID)
		return
	}
	byteCount := int64(c.getPayloadLength())
	if err := c.account.AcquireReceivingBytes(byteCount); err != nil {
		delete(c.calls, receiver.streamID)
		receiver.getOrCreateRefusals() <- err
		return
	}
	receiver.bufferedBytes += byteCount
}

// registerRequest runs on the reader goroutine, directly after the frames with a request's headers.
func registerRequest(ctx context.Context, info *tap.Info) (context.Context, error) {
	client, _ := peer.FromContext(ctx)
	c := client.AuthInfo.(*connection)
	started := &call{Context: ctx, connection: c, streamID: c.getStreamID(), method: info.FullMethodName, metadata: info.Header}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.calls) > 2*int(c.server.config.MaxConcurrentStreams) {
		// grpc-go starts no handler for a request whose deadline has already passed.
		maps.DeleteFunc(c.calls, func(_ uint32, other *call) bool { return other.Err() != nil })
	}
	c.calls[started.streamID] = started
	return started, nil
}

// Write delays grpc-go's writer after a partial batch, during which it collects the next one.
func (c *connection) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.server.config.IOTimeout)); err != nil {
		return 0, err
	}
	count, err := c.Conn.Write(data)
	if err != nil {
		_ = c.account.Close() // grpc-go ends a connection only when a read fails.
	} else if count < fullBatchBytes && c.writePacer.isLoaded() {
		c.writePacer.awaitBatch()
	}
	return count, err
}

// Close also stops progressTimer, which would keep c in memory.
func (c *connection) Close() error {
	c.mutex.Lock()
	if c.progressTimer != nil {
		c.progressTimer.Stop()
	}
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *connection) addUnsentResponse(byteCount int) {
	c.account.AddUnsentBytes(int64(byteCount))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unsentResponseCount == 0 {
		c.progressTime = time.Now()
	}
	c.unsentResponseCount++
	if c.progressTimer == nil {
		c.progressTimer = time.AfterFunc(c.server.config.IOTimeout, c.checkProgress)
	}
}

func (c *connection) removeUnsentResponse(byteCount int) {
	c.account.AddUnsentBytes(-int64(byteCount))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsentResponseCount--
	c.progressTime = time.Now()
}

// checkProgress closes the connection of a client that has accepted no waiting response for IOTimeout.
func (c *connection) checkProgress() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remainingTime := c.server.config.IOTimeout - time.Since(c.progressTime)
	switch {
	case c.unsentResponseCount == 0:
		c.progressTimer = nil
	case remainingTime > 0:
		c.progressTimer.Reset(remainingTime)
	default:
		_ = c.account.Close() // The failing read releases the rest.
	}
}

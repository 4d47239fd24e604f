package grpcport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

const (
	// These are the initial settings of RFC 9113, section 6.5.2. The port keeps the last two.
	initialWindowBytes = 1<<16 - 1
	maxFrameBytes      = 16 << 10
	headerTableBytes   = 4 << 10
	// The receive windows are static. Each is renewed once a quarter of it is consumed.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
	// closeTimeout bounds each of two waits for a client: for its answer to drainPing, and for its end of the connection.
	closeTimeout = time.Second
)

// drainPing follows the first GOAWAY. Its acknowledgement proves that no new request is in transit.
var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n'}

// connectionState only increases.
type connectionState uint8

const (
	stateOpen connectionState = iota
	// stateDrainAnnounced still accepts streams.
	stateDrainAnnounced
	stateDraining
	// stateClosing has no calls, and sends only what is already in the output.
	stateClosing
)

// connection has one goroutine that reads and one that writes. Handlers encode their own frames into output.
type connection struct {
	server  *Server
	account *limit.Connection
	// transport is above TLS.
	transport     net.Conn
	tlsState      *tls.ConnectionState
	remoteAddress string
	// baseContext never ends, so the context of a call registers with no parent.
	baseContext context.Context
	writePacer  *pacer

	// Only the reader uses these fields.
	unstartedCalls []*call
	consumedBytes  uint32

	mutex sync.Mutex
	state connectionState
	// calls has the open streams. handlerCount also counts the handlers that outlast theirs.
	calls        map[uint32]*call
	handlerCount int
	lastStreamID uint32
	idleSince    time.Time
	// timer ends stateOpen after IdleTimeout, and stateDrainAnnounced after closeTimeout.
	timer                           *time.Timer
	sendWindow, initialStreamWindow int64
	output                          outputBuffer
	// frameWriter writes to output, and headerEncoder to headerBlock, so neither fails.
	frameWriter      *http2.Framer
	headerEncoder    *hpack.Encoder
	headerBlock      bytes.Buffer
	isWriteScheduled bool
	// completedWriteCount counts the writes of handlers.
	completedWriteCount uint64
	// capacityChanged is closed when sendWindow grows or output shrinks. It is nil without a waiter.
	capacityChanged chan struct{}
	// outputWritten is closed once the present output is in the socket. It is nil without a waiter.
	outputWritten chan struct{}
}

func newConnection(server *Server, socket *limit.Connection) *connection {
	c := &connection{server: server, account: socket, remoteAddress: socket.RemoteAddr().String(),
		baseContext: limit.WithConnection(context.Background(), socket), writePacer: server.newPacer(), calls: map[uint32]*call{},
		idleSince: time.Now(), sendWindow: initialWindowBytes, initialStreamWindow: initialWindowBytes}
	c.transport = &pacedSocket{Connection: socket, pacer: server.newPacer(), finishBatch: c.startCalls, buffer: make([]byte, fullBatchBytes)}
	c.frameWriter, c.headerEncoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	return c
}

func (c *connection) serveClient() {
	defer c.closeSocket()
	cancelClose := context.AfterFunc(c.server.closeContext, c.closeSocket)
	defer cancelClose()
	if err := c.runHandshake(); err != nil {
		c.server.config.Logger.Debug("a gRPC client's handshake failed", "client", c.remoteAddress, "error", err)
		return
	}
	c.timer = time.AfterFunc(math.MaxInt64, c.handleTimer)
	defer c.timer.Stop()
	if timeout := c.server.config.IdleTimeout; timeout > 0 {
		c.timer.Reset(timeout)
	}
	cancelDrain := context.AfterFunc(c.server.drainContext, func() {
		c.mutex.Lock()
		defer c.unlockAndFlush()
		c.announceDrain()
	})
	defer cancelDrain()
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(c.runWriter)
	c.abortCalls(c.readFrames())
	c.startCalls()
	// Closing a socket with unread input resets it, and the client could lose the last frames. The writer sets the deadline.
	_, _ = io.Copy(io.Discard, c.account)
}

// closeSocket ends the reader, which releases the rest.
func (c *connection) closeSocket() { _ = c.account.Close() }

func (c *connection) runHandshake() error {
	config := &c.server.config
	if err := c.account.SetDeadline(time.Now().Add(config.HandshakeTimeout)); err != nil {
		return err
	}
	if config.TLS != nil {
		session := tls.Server(c.transport, config.TLS)
		if err := session.Handshake(); err != nil {
			return err
		}
		c.transport, c.tlsState = session, new(session.ConnectionState())
	}
	_ = c.frameWriter.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: config.MaxConcurrentStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: config.MaxHeaderBytes})
	_ = c.frameWriter.WriteWindowUpdate(0, connectionWindowBytes-initialWindowBytes)
	if _, err := c.transport.Write(c.output); err != nil {
		return err
	}
	c.output = c.output[:0]
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.transport, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return errors.New("the connection does not start with the HTTP/2 preface")
	}
	return c.account.SetDeadline(time.Time{})
}

// abortCalls ends the connection after the reader's error.
func (c *connection) abortCalls(err error) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if code, isViolation := errors.AsType[http2.ConnectionError](err); isViolation && c.state < stateDraining {
		_ = c.frameWriter.WriteGoAway(c.lastStreamID, http2.ErrCode(code), nil)
	}
	c.state = stateClosing
	for _, open := range c.calls {
		open.closeStream()
	}
}

func (c *connection) handleTimer() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	remainingTime := c.server.config.IdleTimeout
	if len(c.calls) == 0 {
		remainingTime -= time.Since(c.idleSince)
	}
	switch {
	case c.state != stateOpen:
		c.refuseNewStreams()
	case remainingTime > 0:
		c.timer.Reset(remainingTime)
	default:
		c.announceDrain()
	}
}

// announceDrain starts the graceful shutdown of RFC 9113, section 6.8. It requires mutex.
func (c *connection) announceDrain() {
	if c.state == stateOpen {
		c.state = stateDrainAnnounced
		_ = c.frameWriter.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		_ = c.frameWriter.WritePing(false, drainPing)
		c.timer.Reset(closeTimeout)
	}
}

// refuseNewStreams requires mutex.
func (c *connection) refuseNewStreams() {
	if c.state == stateDrainAnnounced {
		c.state = stateDraining
		_ = c.frameWriter.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
	}
}

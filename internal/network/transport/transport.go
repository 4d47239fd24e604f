// Package transport carries length-prefixed frames between nodes, over one mutual-TLS TCP connection
// per pair. Either side dials when it has something to send.
//
// Invariant: the frames sent to a peer between two HandleLinkDown calls for that peer are delivered in
// order, at most once and without gaps; only a suffix can be lost. The receiver gets its own
// HandleLinkDown before any frame of a later connection. Injected faults keep this invariant.
//
// One goroutine, the node's loop, must call Poll, Send, Flush and Wait, and finally Close. It must call
// Flush between Poll or Send and the next Wait. Wake and SetFault are safe on any goroutine, also after
// Close. Other goroutines exist only to accept, dial and run handshakes; an established connection has
// none, and its input wakes no thread unless the loop is inside Wait.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Values of Transport.waitState.
const (
	stateRunning int32 = iota
	stateWaiting
	stateWoken
)

// Transport is the local end of all links of one node.
type Transport struct {
	self          ident.NodeID
	fingerprint   string
	processID     uint64
	timers        RaftTimers
	maxQueueBytes int
	credentials   Credentials
	tlsConfig     *tls.Config
	listener      net.Listener
	logger        *limitedLogger
	startTime     time.Time

	// Only the loop writes links, and so it alone reads them without linksMutex.
	linksMutex sync.Mutex
	links      map[ident.NodeID]*link

	// Only the loop uses these fields, except for network.interruptWait.
	network  network
	schedule linkHeap
	// heldLinks has an element for each held frame, by its due time.
	heldLinks  container.Heap[time.Duration, *link]
	readBuffer []byte
	// frameBuffer is the memory of the next received frame. It is nil while an incomplete frame uses it.
	frameBuffer []byte
	writeBuffer []byte
	checkTicker timer.Ticker

	egress egress

	waitState        atomic.Int32
	isIssuerCheckDue atomic.Bool
	failure          atomic.Pointer[error]

	introducer Introducer
	unknown    unknownPeers

	// updatedLinks holds the links whose update Poll has yet to apply.
	updateMutex  sync.Mutex
	updatedLinks []*link

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// New starts to listen. It dials no peer before the first Send.
func New(config Config) (*Transport, error) {
	if err := config.validateFields(); err != nil {
		return nil, err
	}
	t := &Transport{
		self:          config.Self,
		fingerprint:   config.Fingerprint,
		processID:     rand.Uint64() | 1,
		timers:        config.Timers,
		maxQueueBytes: config.MaxQueueBytes,
		credentials:   config.Credentials,
		tlsConfig:     config.Credentials.NewPeerTLSConfig(),
		listener:      config.Listener,
		links:         make(map[ident.NodeID]*link, len(config.Peers)),
		introducer:    config.Introducer,
		unknown:       unknownPeers{dials: map[ident.NodeID]unknownDial{}},
		startTime:     time.Now(),
		readBuffer:    make([]byte, readBufferBytes),
		writeBuffer:   make([]byte, 0, writeBufferBytes),
	}
	// Small initial records would only add per-record cost: a frame is useless until it is complete.
	t.tlsConfig.DynamicRecordSizingDisabled = true
	if t.maxQueueBytes == 0 {
		t.maxQueueBytes = DefaultMaxQueueBytes
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	t.logger = newLimitedLogger(config.Logger)
	for id, peer := range config.Peers {
		_ = t.AddPeer(id, peer) // The IDs are distinct.
	}
	var err error
	if t.network, err = newNetwork(); err != nil {
		return nil, fmt.Errorf("transport: create poller: %w", err)
	}
	if t.listener == nil {
		if t.listener, err = t.network.openListener(config.ListenAddress); err != nil {
			return nil, errors.Join(fmt.Errorf("transport: %w", err), t.network.Close())
		}
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	return t, nil
}

// AddPeer adds an element to Config.Peers, unless that has id. It fails if id has another name or address. Only the
// loop may call it, also from a Handler.
func (t *Transport) AddPeer(id ident.NodeID, peer Peer) error {
	t.linksMutex.Lock()
	defer t.linksMutex.Unlock()
	switch known := t.links[id]; {
	case id == t.self:
	case known == nil:
		t.links[id] = &link{id: id, peer: peer, heapIndex: notScheduled}
	case known.peer.Name != peer.Name || known.peer.Address != peer.Address:
		return fmt.Errorf("node ID %d is %s at %s, and was %s at %s", id, peer.Name, peer.Address, known.peer.Name, known.peer.Address)
	}
	return nil
}

// findLink returns nil for an unknown peer. It is safe on any goroutine.
func (t *Transport) findLink(peer ident.NodeID) *link {
	t.linksMutex.Lock()
	defer t.linksMutex.Unlock()
	return t.links[peer]
}

// Poll delivers link events and received frames to handler. It never blocks.
func (t *Transport) Poll(handler Handler) {
	for _, event := range t.network.collectEvents() {
		l := event.link
		if event.isReadable && l.connection != nil {
			t.receiveFrames(l, handler)
		}
		if event.isWritable && l.connection != nil {
			t.writeChunk(l, nil)
			t.scheduleLink(l)
		}
	}
	t.deliverIntroductions()
	now := t.getElapsed()
	t.releaseHeldFrames(handler, now)
	isCheckDue := t.checkTicker.Fire(now, checkInterval)
	if isCheckDue {
		t.checkConnections()
	}
	// Updates come last, so that a failure found above is reported by this call, and a replaced
	// connection is read once more before it is closed.
	t.updateMutex.Lock()
	updatedLinks := t.updatedLinks
	t.updatedLinks = nil
	t.updateMutex.Unlock()
	for _, l := range updatedLinks {
		t.applyUpdate(l, handler)
	}
}

// Wait blocks until Poll has work, Wake is called or timeout passes. It may also return early.
func (t *Transport) Wait(timeout time.Duration) {
	if timeout > 0 && t.waitState.Load() == stateRunning {
		// The deadline is set before stateWaiting is published, or it could overwrite an interrupt.
		t.network.setDeadline(time.Now().Add(timeout))
		if t.waitState.CompareAndSwap(stateRunning, stateWaiting) {
			t.network.waitForEvents()
		}
	}
	t.waitState.Store(stateRunning)
}

// Wake makes the current Wait, or else the next one, return. Outside Wait it costs one atomic operation.
func (t *Transport) Wake() {
	if t.waitState.Swap(stateWoken) == stateWaiting {
		t.network.interruptWait()
	}
}

// SetFault replaces the injected fault of the link to peer, at the end of the next Poll. Neither node is told
// about dropped frames while the fault drops them. Changing the drop flags after a loss resets the
// connection, as the end of a real partition does. An unknown peer is ignored.
func (t *Transport) SetFault(peer ident.NodeID, fault Fault) {
	if l := t.findLink(peer); l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.update.fault = fault
		t.postUpdate(l)
	}
}

// GetFault returns the argument of the last SetFault for peer.
func (t *Transport) GetFault(peer ident.NodeID) Fault {
	l := t.findLink(peer)
	if l == nil {
		return Fault{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.update.fault
}

// Close closes the listener and all connections, discards unwritten frames and waits for the handshake
// goroutines. Later calls do nothing.
func (t *Transport) Close() error {
	if t.ctx.Err() != nil {
		return nil
	}
	t.cancel()
	err := t.listener.Close()
	t.goroutines.Wait()
	for _, l := range t.links {
		t.closeConnection(l)
		if pending := l.takeUpdate().connection; pending != nil {
			pending.socket.closeDescriptor()
		}
	}
	return errors.Join(err, t.network.Close())
}

func (t *Transport) getElapsed() time.Duration {
	return time.Since(t.startTime)
}

package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/resource"
)

func (t *Transport) acceptConnections() {
	slots := &handshakeSlots{semaphore: make(chan struct{}, resource.GetDescriptorLimit().GetHandshakes())}
	for {
		slots.acquireSlot()
		netConn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// The usual cause is the descriptor limit, which ends when other connections close.
			t.logger.logEvent(slog.LevelWarn, "peer accept failed", nil, err)
			sleepWithContext(t.ctx, maxBackoff)
			slots.releaseSlot()
			continue
		}
		if isAbandoned(netConn) {
			_ = netConn.Close() // The peer has closed its end.
			slots.releaseSlot()
			continue
		}
		handshake := slots.trackConnection(netConn)
		t.goroutines.Go(func() {
			defer slots.releaseSlot()
			defer handshake.markAnswered()
			if err := t.runHandshake(t.ctx, netConn, handshake.newSession, t.answerHello); err != nil {
				t.logHandshakeError(slog.LevelDebug, "inbound handshake failed", nil, fmt.Errorf("connection from %s: %w", netConn.RemoteAddr(), err))
			}
		})
		// A backlog of handshakes then waits in the kernel, and not in the run queue ahead of the loop.
		runtime.Gosched()
	}
}

// answerHello is the acceptor's half of the hello exchange.
//
// No frame is written before the exchange ends, so the loser of a simultaneous dial carries none. If
// both hellos are sent, the dial of the lower node ID wins; otherwise the first hello wins. Any other
// hello that passes checkProcess replaces the current connection, which the peer has evidently lost.
func (t *Transport) answerHello(c *connection, peer ident.NodeID) error {
	request, err := readHello(c.session)
	if err != nil {
		return err
	}
	if err := t.checkCompatibility(c, peer, request); err != nil {
		return errors.Join(err, writeHello(c.session, t.newHello(statusIncompatible, 0)))
	}
	l := t.findLink(peer)
	if l == nil {
		return t.refuseUnknownPeer(c, peer)
	}
	if request.status == statusProbe {
		return writeHello(c.session, t.newHello(statusProbe, 0))
	}
	if err := t.checkProcess(l, c, request); err != nil {
		return errors.Join(err, writeHello(c.session, t.newHello(statusIdentityInUse, 0)))
	}

	// The mutex is held across the reply so that no dial starts between the decision and its effect.
	// The reply fits the empty send buffer, so the write does not block.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isOwnHelloSent := l.dial != nil && l.dial.helloID != 0
	if isOwnHelloSent && t.self < peer || request.dialID == l.cancelledDialID {
		return writeHello(c.session, t.newHello(statusDuplicate, 0))
	}
	reply := t.newHello(statusAccepted, 0)
	if isOwnHelloSent {
		reply.dialID = l.dial.helloID
	}
	if err := writeHello(c.session, reply); err != nil {
		return err
	}
	if err := c.socket.detachDescriptor(); err != nil {
		return err
	}
	t.postConnection(l, c)
	return nil
}

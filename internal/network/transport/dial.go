package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
	// connectTimeout equals TCP's first SYN retransmission interval, so that a new dial replaces
	// the kernel's exponential backoff.
	connectTimeout = time.Second
	// duplicateBackoff gives the peer's own dial time to arrive.
	duplicateBackoff = 100 * time.Millisecond
)

var errDuplicate = errors.New("peer's own dial takes precedence")

// dialAttempt is a running dial goroutine. It may post a result only while it is its link's dial.
type dialAttempt struct {
	cancel context.CancelFunc
	// helloID is the dial ID of the hello that awaits its reply, or 0. link.mutex guards it.
	helloID uint64
}

// startDial starts a dial unless one is running or its result is waiting for Poll.
func (t *Transport) startDial(l *link) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.dial != nil || l.update.connection != nil || l.update.hasFailed {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	attempt := &dialAttempt{cancel: cancel}
	l.dial = attempt
	delay := time.Until(l.nextDialTime)
	t.goroutines.Go(func() { t.runDial(ctx, l, attempt, delay) })
}

// cancelDial ends the running dial, if any. The caller holds l.mutex.
func (l *link) cancelDial() {
	if l.dial != nil {
		l.dial.cancel()
		l.dial = nil
	}
}

func (t *Transport) runDial(ctx context.Context, l *link, attempt *dialAttempt, delay time.Duration) {
	err := errDuplicate
	for ; err == errDuplicate && sleepWithContext(ctx, delay); delay = duplicateBackoff {
		err = t.dialPeer(ctx, l, func(c *connection) error { return t.requestLink(l, attempt, c) })
	}
	l.mutex.Lock()
	// Success, an accepted connection and Close all cancel ctx.
	hasFailed := ctx.Err() == nil
	if hasFailed {
		l.cancelDial()
		l.backoff = min(max(2*l.backoff, minBackoff), maxBackoff)
		// Jitter spreads the handshakes that a restarted node receives from all its peers.
		l.nextDialTime = time.Now().Add(l.backoff - rand.N(l.backoff/4))
		l.addressIndex = (l.addressIndex + 1) % (1 + len(l.peer.PreviousAddresses))
		l.update.hasFailed, l.isPortClosed = true, errors.Is(err, syscall.ECONNREFUSED)
		t.postUpdate(l)
	}
	l.mutex.Unlock()
	if hasFailed {
		t.logHandshakeError(slog.LevelInfo, "peer dial failed", l, err)
	}
}

// IsPortClosed reports that the machine of peer has refused the last dial, so that no process of peer listens there.
// It is safe on any goroutine.
func (t *Transport) IsPortClosed(peer ident.NodeID) bool {
	l := t.findLink(peer)
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isPortClosed
}

func (l *link) getAddress() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.addressIndex == 0 {
		return l.peer.Address
	}
	return l.peer.PreviousAddresses[l.addressIndex-1]
}

// dialPeer calls exchangeHellos with a TLS session in which the peer of l is authenticated.
func (t *Transport) dialPeer(ctx context.Context, l *link, exchangeHellos func(*connection) error) error {
	peerAddress := l.getAddress()
	// Dialer.Timeout would include name resolution, which may take longer than connectTimeout.
	host, port, err := net.SplitHostPort(peerAddress)
	if err != nil {
		return err
	}
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return err
	}
	var netConn net.Conn
	for _, address := range addresses {
		if netConn, err = t.network.dialAddress(ctx, net.JoinHostPort(address, port)); err == nil {
			return t.runHandshake(ctx, netConn, tls.Client, func(c *connection, peer ident.NodeID) error {
				if peer != l.id {
					return fmt.Errorf("%w: certificate at %s names node %d, expected node %d", errRefused, peerAddress, peer, l.id)
				}
				return exchangeHellos(c)
			})
		}
	}
	return err
}

// sendHello returns the reply of a compatible peer.
func (t *Transport) sendHello(l *link, c *connection, status helloStatus, dialID uint64) (hello, error) {
	if err := writeHello(c.session, t.newHello(status, dialID)); err != nil {
		return hello{}, err
	}
	reply, err := readHello(c.session)
	if err != nil {
		return hello{}, err
	}
	return reply, t.checkCompatibility(c, l.id, reply)
}

// requestLink is the dialler's half of the hello exchange.
func (t *Transport) requestLink(l *link, attempt *dialAttempt, c *connection) error {
	helloID := rand.Uint64() | 1
	l.mutex.Lock()
	isCancelled := l.dial != attempt
	attempt.helloID = helloID
	l.mutex.Unlock()
	if isCancelled {
		return context.Canceled
	}
	reply, err := t.sendHello(l, c, statusRequest, helloID)
	if err != nil {
		return err
	}
	if reply.status == statusUnknownNode {
		// The peer may dial as soon as it has the introduction, and that dial must not lose against this one.
		l.mutex.Lock()
		attempt.helloID = 0
		l.mutex.Unlock()
		return t.introduceSelf(c, l.id)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	attempt.helloID = 0
	switch {
	case l.dial != attempt:
		return context.Canceled
	case reply.status == statusDuplicate:
		return errDuplicate
	case reply.status == statusIdentityInUse:
		return t.reportDuplicate(l)
	case reply.status != statusAccepted:
		return fmt.Errorf("%w: reply has status %d, expected %d", errRefused, reply.status, statusAccepted)
	}
	if err := c.socket.detachDescriptor(); err != nil {
		return err
	}
	l.cancelledDialID = reply.dialID
	t.postConnection(l, c)
	return nil
}

// sleepWithContext returns false if ctx ends before duration has passed.
func sleepWithContext(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		// Concurrent receives from expired timers can crash the race detector in virtual time (journal/virtual-time-tests.md).
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

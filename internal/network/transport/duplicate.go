package transport

import (
	"context"
	"errors"
	"fmt"
)

// probeTimeout leaves time to answer the hello that waits for the probe.
const probeTimeout = handshakeTimeout / 2

// ErrIdentityInUse reports that two processes run as one node, as after a machine was cloned.
var ErrIdentityInUse = errors.New("duplicate node identity")

// checkProcess returns an error if request would take l from the process that listens at the peer's configured
// address. A restarted peer passes, because it is that process.
func (t *Transport) checkProcess(l *link, c *connection, request hello) error {
	l.mutex.Lock()
	connectedID := l.connectedProcessID
	l.mutex.Unlock()
	if connectedID == 0 || connectedID == request.ProcessID {
		return nil
	}
	listeningID := t.probeProcess(l)
	if listeningID == 0 || listeningID == request.ProcessID {
		return nil
	}
	return fmt.Errorf("%w: %w: a second process connects from %s as node %s, which is running at %s",
		errRefused, ErrIdentityInUse, c.socket.RemoteAddr(), l.peer.Name, l.peer.Address)
}

// probeProcess returns the process ID of the peer at the address of l, or 0 if it does not answer.
func (t *Transport) probeProcess(l *link) (processID uint64) {
	ctx, cancel := context.WithTimeout(t.ctx, probeTimeout)
	defer cancel()
	// A failure leaves processID at 0.
	_ = t.dialPeer(ctx, l, func(c *connection) error {
		reply, err := t.sendHello(l, c, statusProbe, 0)
		processID = reply.ProcessID
		return err
	})
	return processID
}

// reportDuplicate records that the peer of l has found another process at this node's address.
func (t *Transport) reportDuplicate(l *link) error {
	err := fmt.Errorf("%w: node %s reaches another process at the peer address of this node; "+
		"stop one of the two, and add a cloned machine as a new node", ErrIdentityInUse, l.peer.Name)
	t.failure.Store(&err)
	t.Wake()
	return fmt.Errorf("%w: %w", errRefused, err)
}

// GetFailure returns an error that wraps ErrIdentityInUse once this process must stop, and otherwise nil.
func (t *Transport) GetFailure() error {
	if err := t.failure.Load(); err != nil {
		return *err
	}
	return nil
}

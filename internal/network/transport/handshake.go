package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/certs"
)

const handshakeTimeout = 5 * time.Second

// errRefused marks a handshake failure that a configuration change must fix.
var errRefused = errors.New("handshake refused")

// checkCompatibility refuses the hello of an incompatible peer, and otherwise records it in c.
func (t *Transport) checkCompatibility(c *connection, peer ident.NodeID, message hello) error {
	switch {
	case message.version != version.Current:
		return fmt.Errorf("%w: the binary of node %d has cluster version %d, but this node's has %d; "+
			"stop all nodes, then start each with the newer binary", errRefused, peer, message.version, version.Current)
	case message.Fingerprint != t.fingerprint:
		return fmt.Errorf("%w: cluster configuration %q of node %d differs from this node's %q",
			errRefused, message.Fingerprint, peer, t.fingerprint)
	}
	c.peerHello = message.helloBody
	return nil
}

// GetPeerTimers returns the timers of a connected peer, or else zeros. Only the loop may call it, also from a Handler.
func (t *Transport) GetPeerTimers(peer ident.NodeID) RaftTimers {
	if l := t.links[peer]; l != nil && l.connection != nil {
		return l.connection.peerHello.Timers
	}
	return RaftTimers{}
}

// runHandshake authenticates the peer and calls exchangeHellos, which keeps the connection by detaching
// its descriptor. It always closes netConn, at once if ctx ends. newSession is tls.Client or tls.Server.
func (t *Transport) runHandshake(ctx context.Context, netConn net.Conn, newSession func(net.Conn, *tls.Config) *tls.Conn,
	exchangeHellos func(c *connection, peer ident.NodeID) error) error {
	closeConn := func() { _ = netConn.Close() }
	defer closeConn()
	defer context.AfterFunc(ctx, closeConn)()
	if err := errors.Join(t.network.limitRetransmission(netConn), netConn.SetDeadline(time.Now().Add(handshakeTimeout))); err != nil {
		return fmt.Errorf("set socket options: %w", err)
	}
	c := &connection{socket: socket{Conn: netConn, network: t.network}}
	c.session = newSession(&c.socket, t.tlsConfig)
	if err := c.session.Handshake(); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	identity, err := certs.GetIdentity(c.session.ConnectionState().PeerCertificates[0])
	if err != nil {
		return err
	}
	return exchangeHellos(c, identity.NodeID)
}

// logHandshakeError warns about a refusal by either side. Any other failure is normal while a peer is
// down or a simultaneous dial is cancelled, and is logged at defaultLevel.
func (t *Transport) logHandshakeError(defaultLevel slog.Level, message string, l *link, err error) {
	var operationErr *net.OpError
	var recordErr tls.RecordHeaderError
	switch {
	case errors.As(err, &operationErr) && operationErr.Op == "remote error":
		t.logger.logEvent(slog.LevelWarn, "handshake refused by peer", l, fmt.Errorf("%w (check that both nodes have the same cluster ID and CA)", err))
	case errors.Is(err, errRefused), errors.Is(err, certs.ErrRefused), errors.As(err, &recordErr):
		t.logger.logEvent(slog.LevelWarn, "peer refused", l, err)
	default:
		t.logger.logEvent(defaultLevel, message, l, err)
	}
}

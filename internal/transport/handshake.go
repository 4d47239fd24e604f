package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/certs"
)

const (
	// WireVersion must be equal on both ends. Raise it with any incompatible change to the content of frames.
	WireVersion = 3

	helloMagic       = "FNTX"
	helloHeaderBytes = 18
	handshakeTimeout = 5 * time.Second
)

type helloStatus uint16

const (
	statusRequest helloStatus = iota
	statusAccepted
	// statusDuplicate tells the dialler that a connection in the other direction takes precedence.
	statusDuplicate
	statusUnknownNode
	// statusIncompatible refuses another wire version or fingerprint.
	statusIncompatible
)

// errRefused marks a handshake failure that a configuration change must fix.
var errRefused = errors.New("handshake refused")

// hello is the dialler's first message inside TLS, and the acceptor's reply. The certificates carry the
// cluster and node IDs. Its layout is the same in every wire version:
//
//	magic [4]byte | version uint16 | status uint16 | dialID uint64 | length uint16 | fingerprint    (big-endian)
type hello struct {
	version uint16
	status  helloStatus
	// dialID identifies the sender's dial. In a reply it is the dial that the acceptor cancelled, or 0.
	dialID      uint64
	fingerprint string
}

func (t *Transport) newHello(status helloStatus, dialID uint64) hello {
	return hello{version: WireVersion, status: status, dialID: dialID, fingerprint: t.fingerprint}
}

func writeHello(writer io.Writer, message hello) error {
	data := binary.BigEndian.AppendUint16([]byte(helloMagic), message.version)
	data = binary.BigEndian.AppendUint16(data, uint16(message.status))
	data = binary.BigEndian.AppendUint64(data, message.dialID)
	data = binary.BigEndian.AppendUint16(data, uint16(len(message.fingerprint)))
	_, err := writer.Write(append(data, message.fingerprint...))
	return err
}

func readHello(reader io.Reader) (hello, error) {
	var header [helloHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if magic := string(header[:4]); magic != helloMagic {
		return hello{}, fmt.Errorf("%w: hello starts with %q, expected %q", errRefused, magic, helloMagic)
	}
	fingerprint := make([]byte, binary.BigEndian.Uint16(header[16:]))
	if _, err := io.ReadFull(reader, fingerprint); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	return hello{
		version:     binary.BigEndian.Uint16(header[4:]),
		status:      helloStatus(binary.BigEndian.Uint16(header[6:])),
		dialID:      binary.BigEndian.Uint64(header[8:]),
		fingerprint: string(fingerprint),
	}, nil
}

func (t *Transport) checkCompatibility(peer ident.NodeID, message hello) error {
	switch {
	case message.version != WireVersion:
		return fmt.Errorf("%w: node %d uses wire version %d, expected %d", errRefused, peer, message.version, WireVersion)
	case message.fingerprint != t.fingerprint:
		return fmt.Errorf("%w: cluster configuration %q of node %d differs from this node's %q", errRefused, message.fingerprint, peer, t.fingerprint)
	}
	return nil
}

// runHandshake authenticates the peer and calls exchangeHellos, which keeps the connection by detaching
// its descriptor. It always closes netConn, at once if ctx ends. newSession is tls.Client or tls.Server.
func (t *Transport) runHandshake(ctx context.Context, netConn net.Conn, newSession func(net.Conn, *tls.Config) *tls.Conn,
	exchangeHellos func(c *connection, peer ident.NodeID) error) error {
	closeConn := func() { _ = netConn.Close() }
	defer closeConn()
	defer context.AfterFunc(ctx, closeConn)()
	if err := errors.Join(controlDescriptor(netConn, setRetransmitTimeout), netConn.SetDeadline(time.Now().Add(handshakeTimeout))); err != nil {
		return fmt.Errorf("set socket options: %w", err)
	}
	c := &connection{socket: socket{Conn: netConn}}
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

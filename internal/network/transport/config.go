package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/certs"
)

const (
	// MaxFrameBytes is the size limit of one frame.
	MaxFrameBytes = 64 << 20
	// DefaultMaxQueueBytes is the default of Config.MaxQueueBytes.
	DefaultMaxQueueBytes = 2 * MaxFrameBytes
	// MaxFingerprintBytes is the size limit of Config.Fingerprint.
	MaxFingerprintBytes = 1 << 10
	// IdleInterval is what Flush returns when no frame is waiting for its emulated delay.
	IdleInterval = time.Hour
)

// Handler receives frames and link events, only from inside Poll. Its methods may call Send.
type Handler interface {
	// HandleFrame may keep frame only if it exceeds wire.MaxBorrowedBytes.
	HandleFrame(from ident.NodeID, frame []byte)
	// HandleLinkUp precedes the first frame of each connection.
	HandleLinkUp(peer ident.NodeID)
	// HandleLinkDown reports a broken connection, a failed dial or discarded frames, so it can repeat
	// without a HandleLinkUp in between. No frame sent before this call follows a frame sent after it.
	HandleLinkDown(peer ident.NodeID)
}

// Credentials are a certs.Credentials, or a certs.Reloader.
type Credentials interface {
	GetIdentity() certs.Identity
	NewPeerTLSConfig() *tls.Config
	HasTrustedIssuer(certificate *x509.Certificate) bool
}

// Config describes the local node and its peers.
type Config struct {
	ClusterID string
	Self      ident.NodeID
	// ListenAddress is the host:port of the peer port. It is ignored if Listener is set.
	ListenAddress string
	// Listener is an optional TCP listener that is already bound. Close closes it.
	Listener net.Listener
	// Peers lists every node that may be dialled or accepted. An entry for Self is ignored.
	Peers map[ident.NodeID]Peer
	// Introducer may be nil.
	Introducer Introducer
	// Fingerprint is readable text, at most MaxFingerprintBytes long, that describes the settings that all
	// nodes must share. A peer with another fingerprint is refused.
	Fingerprint string
	// Timers are announced to each peer.
	Timers RaftTimers
	// Credentials must name ClusterID and Self.
	Credentials Credentials
	// MaxQueueBytes bounds the memory of the unwritten frames of one peer, and that of its delayed ones; exceeding it disconnects
	// the peer. 0 means DefaultMaxQueueBytes.
	MaxQueueBytes int
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Peer describes another node.
type Peer struct {
	// Name appears in log messages.
	Name    string
	Address string
	// PreviousAddresses are dialled in turn with Address while the dials fail.
	PreviousAddresses []string
	// Delay is the emulated one-way delay of frames from this peer.
	Delay time.Duration
}

// Fault is an injected failure of the link to one peer. The zero value is a healthy link.
type Fault struct {
	DropOutbound bool
	DropInbound  bool
	// ExtraDelay holds each frame to the peer before it is written.
	ExtraDelay time.Duration
}

func (config *Config) validateFields() error {
	if len(config.Fingerprint) > MaxFingerprintBytes {
		return fmt.Errorf("transport: Config.Fingerprint has %d bytes, limit is %d", len(config.Fingerprint), MaxFingerprintBytes)
	}
	if config.Credentials == nil {
		return errors.New("transport: Config.Credentials is nil")
	}
	actual := config.Credentials.GetIdentity()
	if actual != (certs.Identity{ClusterID: config.ClusterID, Role: certs.RoleNode, NodeID: config.Self}) {
		return fmt.Errorf("transport: certificate names cluster %q, role %q and node %d, expected cluster %q, role %q and node %d",
			actual.ClusterID, actual.Role, actual.NodeID, config.ClusterID, certs.RoleNode, config.Self)
	}
	return nil
}

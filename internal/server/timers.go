package server

import (
	"log/slog"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/network/transport"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func (s *Server) getRaftTimers() transport.RaftTimers {
	settings := s.config.GetSettings()
	return transport.RaftTimers{HeartbeatInterval: settings.HeartbeatInterval, ElectionTimeout: settings.ElectionTimeout}
}

// peerHandler is the engine as a transport.Handler. It also adopts the election timeout of each peer with slower
// heartbeats, whose leaderships this node would otherwise end during a rolling change of the timers.
type peerHandler struct {
	*engine.Engine
	transport  *transport.Transport
	logger     *slog.Logger
	configured transport.RaftTimers
	// slowerPeers has the election timeout of each connected peer with slower heartbeats.
	slowerPeers     map[ident.NodeID]time.Duration
	electionTimeout time.Duration
}

func (s *Server) newPeerHandler() *peerHandler {
	timers := s.getRaftTimers()
	return &peerHandler{Engine: s.getEngine(), transport: s.transport, logger: s.logger, configured: timers,
		slowerPeers: map[ident.NodeID]time.Duration{}, electionTimeout: timers.ElectionTimeout}
}

// HandleLinkUp implements transport.Handler.
func (h *peerHandler) HandleLinkUp(peer ident.NodeID) {
	if timers := h.transport.GetPeerTimers(peer); timers.HeartbeatInterval > h.configured.HeartbeatInterval {
		h.slowerPeers[peer] = timers.ElectionTimeout
		h.updateElectionTimeout(peer)
	}
	h.Engine.HandleLinkUp(peer)
}

// HandleLinkDown implements transport.Handler.
func (h *peerHandler) HandleLinkDown(peer ident.NodeID) {
	delete(h.slowerPeers, peer)
	h.updateElectionTimeout(peer)
	h.Engine.HandleLinkDown(peer)
}

func (h *peerHandler) updateElectionTimeout(changedPeer ident.NodeID) {
	timeout := h.configured.ElectionTimeout
	for _, peerTimeout := range h.slowerPeers {
		timeout = max(timeout, peerTimeout)
	}
	if timeout == h.electionTimeout {
		return
	}
	h.electionTimeout = timeout
	h.SetElectionTimeout(timeout)
	h.logger.Warn("election-timeout follows the peers with a longer heartbeat-interval", "peer_id", changedPeer,
		"peer_count", len(h.slowerPeers), "election_timeout", timeout, "configured", h.configured.ElectionTimeout)
}

package link

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// SetTopology replaces Config.NodeCount, Config.Changes and Config.HasNoRaftPeer with those of a later
// version, and sends the new changes to every connected peer.
func (s *Set) SetTopology(nodeCount int, changes []topology.Change, hasNoRaftPeer bool) {
	if s.config.HasNoRaftPeer {
		s.lastHeard = s.config.Clock.GetElapsed()
	}
	s.config.NodeCount, s.config.Changes, s.config.HasNoRaftPeer = nodeCount, changes, hasNoRaftPeer
	s.links = container.Extend(s.links, nodeCount+1)
	s.hasOutdatedPeer = true
	s.RepeatChanges()
}

// SetDenylisted makes Receive merge nothing from the frames of peer, and report their messages to it as lost. The
// caller must not trust those messages.
func (s *Set) SetDenylisted(peer ident.NodeID, isDenylisted bool) {
	s.getLink(peer).isDenylisted = isDenylisted
}

// IsDenylisted returns the last argument of SetDenylisted for peer.
func (s *Set) IsDenylisted(peer ident.NodeID) bool {
	return s.links[peer] != nil && s.links[peer].isDenylisted
}

// RepeatChanges sends a frame to each connected peer that has not confirmed the node's topology.
func (s *Set) RepeatChanges() {
	if !s.hasOutdatedPeer {
		return
	}
	s.hasOutdatedPeer = false
	for _, l := range s.links {
		if l != nil && l.isConnected() && l.topologyVersion < len(s.config.Changes) {
			s.hasOutdatedPeer = true
			s.scheduleHello(l)
		}
	}
}

// encodeChanges writes the node's topology version and its last changes, those that the peer lacks.
func (s *Set) encodeChanges(w *wire.Writer, l *link) {
	version := len(s.config.Changes)
	w.PutUint(uint64(version))
	var missing []topology.Change
	// The version of a peer that is not connected is unknown, and its frame has no messages.
	if l.isConnected() && l.topologyVersion < version {
		missing = s.config.Changes[l.topologyVersion:]
	}
	topology.PutChanges(w, missing)
}

func (s *Set) mergeChanges(r *wire.Reader, l *link) {
	version, changes, ownVersion := int(r.GetUint32()), topology.GetChanges(r), len(s.config.Changes)
	// A frame for an earlier incarnation may omit changes which that one had.
	if newCount := version - ownVersion; r.Err == nil && newCount > 0 && newCount <= len(changes) && !l.isDenylisted {
		// SetTopology must not send the changes back.
		l.topologyVersion = version
		if s.config.Listener.HandleChanges(changes[len(changes)-newCount:]) != nil {
			r.Fail()
		}
	}
	if r.Err != nil {
		return
	}
	l.topologyVersion = version
	s.hasOutdatedPeer = s.hasOutdatedPeer || version < ownVersion
	// The reply confirms the changes, asks for them or carries them.
	if len(changes) > 0 || version != ownVersion {
		s.scheduleHello(l)
	}
}

package link

import (
	"hash/crc32"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// SetTopology replaces Config.NodeCount, Config.Changes and Config.HasNoRaftPeer with those of a later
// version, and starts to send the new changes.
func (s *Set) SetTopology(nodeCount int, changes []topology.Change, hasNoRaftPeer bool) {
	if s.config.HasNoRaftPeer {
		s.lastHeard = s.config.Clock.GetElapsed()
	}
	s.config.NodeCount, s.config.Changes, s.config.HasNoRaftPeer = nodeCount, changes, hasNoRaftPeer
	s.topologyDigests = extendDigests(s.topologyDigests, changes[len(s.topologyDigests)-1:])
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

// RepeatChanges sends a frame to each connected, direct peer that has not confirmed the node's topology. Direct links
// connect all nodes, and a relayed peer gets the changes with its next frame at the latest.
func (s *Set) RepeatChanges() {
	if !s.hasOutdatedPeer {
		return
	}
	s.hasOutdatedPeer = false
	for _, l := range s.links {
		isOutdated := l != nil && l.isConnected() && l.topologyVersion < len(s.config.Changes)
		if isOutdated && (s.config.IsDirect == nil || s.config.IsDirect(l.peer)) {
			s.hasOutdatedPeer = true
			s.scheduleHello(l)
		}
	}
}

// extendDigests returns digests with one more element for each of changes. The element at index v covers version v.
func extendDigests(digests []uint32, changes []topology.Change) []uint32 {
	digests = slices.Clip(digests)
	for index := range changes {
		var w wire.Writer
		topology.PutChanges(&w, changes[index:index+1])
		digests = append(digests, crc32.Update(digests[len(digests)-1], crc32.IEEETable, w.Data))
	}
	return digests
}

// encodeChanges writes the node's topology version, its digest, and its last changes, those that the peer lacks.
func (s *Set) encodeChanges(w *wire.Writer, l *link) {
	version := len(s.config.Changes)
	w.PutUint(uint64(version))
	if version > 0 {
		w.PutUint32(s.topologyDigests[version])
	}
	var missing []topology.Change
	// The version of a peer that is not connected is unknown, and its frame has no messages.
	if l.isConnected() && l.topologyVersion < version {
		missing = s.config.Changes[l.topologyVersion:]
	}
	topology.PutChanges(w, missing)
}

// checkDigest fails r if the peer's topology, which is the node's with newChanges, has another change under one version.
// That happens when a forced recovery has lost a change that a cluster file still has.
func (s *Set) checkDigest(r *wire.Reader, l *link, version int, digest uint32, newChanges []topology.Change) {
	digests := extendDigests(s.topologyDigests, newChanges)
	if r.Err != nil || version >= len(digests) || digests[version] == digest {
		return
	}
	r.Fail()
	if !l.hasTopologyConflict && s.config.OnTopologyConflict != nil {
		s.config.OnTopologyConflict(l.peer)
	}
	l.hasTopologyConflict = true
}

func (s *Set) mergeChanges(r *wire.Reader, l *link) {
	version, ownVersion := int(r.GetUint32()), len(s.config.Changes)
	var digest uint32
	if version > 0 {
		digest = r.GetUint32()
	}
	changes := topology.GetChanges(r)
	var newChanges []topology.Change
	// A frame for an earlier incarnation may omit changes which that one had.
	if newCount := version - ownVersion; newCount > 0 && newCount <= len(changes) && !l.isDenylisted {
		newChanges = changes[len(changes)-newCount:]
	}
	s.checkDigest(r, l, version, digest, newChanges)
	if r.Err == nil && len(newChanges) > 0 {
		// SetTopology must not send the changes back.
		l.topologyVersion = version
		if s.config.Listener.HandleChanges(newChanges) != nil {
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

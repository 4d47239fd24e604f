package link

import (
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// SetInstance replaces a Config.Instance that is not valid, and announces id to every known peer.
func (s *Set) SetInstance(id instance.ID) {
	if id == s.config.Instance {
		return
	}
	s.config.Instance = id
	for _, l := range s.links {
		if l != nil {
			l.helloTicker = timer.Ticker{}
			s.scheduleFlush(l)
		}
	}
}

// SetGeneration precedes the SetInstance of a node that joins a cluster.
func (s *Set) SetGeneration(id generation.ID) { s.config.Generation = id }

// encodeInstance omits the instance and the generation on a connected link. Its ends have compared them, an incarnation
// never changes them, and each frame names both incarnations.
func (s *Set) encodeInstance(w *wire.Writer, l *link) {
	isAnnounced := l.needsInstance || !l.isConnected()
	l.needsInstance = false
	w.PutBool(isAnnounced)
	if isAnnounced {
		instance.PutID(w, s.config.Instance)
		generation.PutID(w, s.config.Generation)
	}
}

// readInstance reports whether the sender of a frame is known to belong to this node's instance and generation.
func (s *Set) readInstance(r *wire.Reader, l *link, metadata *trailer) (isSame bool) {
	id, isAnnounced := s.config.Instance, r.GetBool()
	peerGeneration := s.config.Generation
	switch {
	case isAnnounced:
		id = instance.ReadID(r)
		peerGeneration = generation.ReadID(r)
	case metadata.sender == l.incarnation:
		return true
	case metadata.receiver != s.config.Incarnation:
		// The sender is connected to an earlier process, which may have had another data directory.
		s.scheduleAnnouncement(l)
		return false
	}
	if r.Err != nil {
		return false
	}
	isSame = id.IsValid() && id == s.config.Instance && peerGeneration == s.config.Generation
	if !isSame && metadata.needsReply {
		s.scheduleAnnouncement(l)
	}
	if s.config.OnGeneration != nil && !l.isDenylisted {
		s.config.OnGeneration(id, peerGeneration)
	}
	if s.config.OnInstance != nil && !l.isDenylisted {
		s.config.OnInstance(l.peer, id)
	}
	return isSame
}

func (s *Set) scheduleAnnouncement(l *link) {
	l.needsInstance = true
	s.scheduleHello(l)
}

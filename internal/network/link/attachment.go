package link

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Every frame has the marks of the groups that its sender leads (package lossdetection). A message that derives from a
// committed entry of any other group needs an attachment: the frames to its peer then carry that group's marks too,
// until the link has sent every queued message. So the loss of an earlier frame cannot separate the two.

// AttachMarks attaches group to the messages for peer so far. Peer 0 means every peer.
func (o *Outbox) AttachMarks(peer ident.NodeID, group ident.GroupID) {
	o.envelopes = append(o.envelopes, envelope{peer: peer, attachedGroup: group, end: len(o.data.Data)})
}

// AttachMarks is Outbox.AttachMarks for the messages that the Set has.
func (s *Set) AttachMarks(peer ident.NodeID, group ident.GroupID) {
	if s.batches.pending.GetLength() > 0 && peer != s.config.Self {
		// The node's elements for all peers share their marks.
		s.batches.attachments = addGroup(s.batches.attachments, group)
	}
	switch peer {
	case 0:
		for _, l := range s.links {
			if l != nil {
				l.attachMarks(group)
			}
		}
	case s.config.Self:
		s.loopbackAttachments = addGroup(s.loopbackAttachments, group)
	default:
		s.getLink(peer).attachMarks(group)
	}
}

func (l *link) attachMarks(group ident.GroupID) {
	if l.hasUnsentMessages() {
		l.attachments = addGroup(l.attachments, group)
	}
}

func addGroup(groups []ident.GroupID, group ident.GroupID) []ident.GroupID {
	if slices.Contains(groups, group) {
		return groups
	}
	return append(groups, group)
}

// hasUnsentMessages reports whether a message of an executor may wait for a frame.
func (l *link) hasUnsentMessages() bool {
	return !l.unsent.isEmpty() || l.bulk != nil && l.bulk.lanes[laneExecutors].messages.GetLength() > 0
}

// removeSentAttachments follows the transmission of the link's due messages.
func (l *link) removeSentAttachments() {
	if len(l.attachments) > 0 && !l.hasUnsentMessages() {
		l.attachments = l.attachments[:0]
	}
}

// ListAttachments returns the groups whose marks a frame to peer must carry. This node's own ID stands for its elements.
func (s *Set) ListAttachments(peer ident.NodeID) []ident.GroupID {
	if peer == s.config.Self {
		return s.batches.attachments
	}
	return s.getLink(peer).attachments
}

// TakeLoopbackAttachments returns the groups that were attached to the node's messages to itself since the last call.
// The result is valid until the next AttachMarks.
func (s *Set) TakeLoopbackAttachments() []ident.GroupID {
	groups := s.loopbackAttachments
	s.loopbackAttachments = groups[:0]
	return groups
}

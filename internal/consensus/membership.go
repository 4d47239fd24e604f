package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A group's membership is its descriptor, which an entry of its own log replaces (rules N3 and N4). A replica
// uses a descriptor once it knows that the entry is committed, from its own commit index or from any node.
//
// Every message of a group carries the version of its sender's descriptor, and a replica acts on no message of a
// later version than its own. A report or a vote therefore counts only in a membership at least as recent as
// its sender's.

// descriptorEntryTag is the first byte of an entry that holds a descriptor. To the library it is an ordinary entry.
const descriptorEntryTag = 0xFF

func isDescriptorEntry(data []byte) bool { return len(data) > 0 && data[0] == descriptorEntryTag }

func (g *group) isVoter() bool {
	return !g.isDetachedFromGroup() && g.descriptor.HasVoter(g.host.config.Self)
}

func (g *group) isMember() bool {
	return !g.isDetachedFromGroup() && g.descriptor.HasMember(g.host.config.Self)
}

// adoptLoggedDescriptors does not wait for the machine to apply the entries before a descriptor.
func (g *group) adoptLoggedDescriptors() {
	for g.scannedIndex = max(g.scannedIndex, g.log.Base.Index); g.scannedIndex < g.commitIndex; {
		g.scannedIndex++
		data := g.log.GetEntry(g.scannedIndex).Data
		if !isDescriptorEntry(data) {
			continue
		}
		r := wire.Reader{Data: data[1:]}
		next := topology.GetDescriptor(&r)
		if r.Err != nil {
			g.logger.Error("a committed descriptor is malformed", "index", g.scannedIndex)
		} else if next.GetVersion() > g.descriptor.GetVersion() && !g.isDetachedFromGroup() {
			g.host.adoptDescriptor(g.directoryEntry, next)
		}
	}
}

// updateMembers makes the replica use the descriptor of its directory entry.
func (g *group) updateMembers() {
	h := g.host
	g.processReady()
	previous, previousMembers := g.descriptor, g.members
	g.setDescriptor(g.directoryEntry.Descriptor)
	next := &g.descriptor
	g.logger.Info("membership changed", "epoch", next.Epoch,
		"voters", fmt.Sprint(next.Voters), "learners", fmt.Sprint(next.Learners), "placement", fmt.Sprint(next.Placement))
	for _, m := range previousMembers {
		if !next.HasMember(m.peer.id) {
			g.releaseMember(m)
			h.sendDescriptors(m.peer.id, g.directoryEntry)
		}
	}
	// The descriptor precedes the messages that carry its version.
	for _, m := range g.members {
		h.sendDescriptors(m.peer.id, g.directoryEntry)
	}
	h.removeUnusedPeers()
	g.recovery.NextRequestAt = 0
	g.trackPromotion(&previous)
	if g.node != nil {
		g.reconfigureNode(&previous)
	}
}

// setDescriptor keeps the state of each member that stays.
func (g *group) setDescriptor(next topology.Descriptor) {
	var members []*member
	ranked := slices.Clone(next.ListMembers())
	if prefersLast := g.host.config.PrefersLastVoter; len(next.Voters) > 2 && prefersLast != nil && prefersLast(g.id) {
		ranked[1], ranked[2] = ranked[2], ranked[1]
	}
	for rank, id := range ranked {
		if id == g.host.config.Self {
			g.rank = rank
			continue
		}
		m := g.findMember(uint64(id))
		if m == nil {
			m = g.newMember(id, next.GetVersion())
		}
		m.rank, m.IsVoter = rank, next.HasVoter(id)
		members = append(members, m)
	}
	g.descriptor, g.members = next, members
	g.updateBlockedNode()
}

func (g *group) newMember(id ident.NodeID, version uint64) *member {
	m := &member{peer: g.host.registerPeer(id), firstVersion: version, receivedAt: g.host.now}
	m.DiscardReport()
	if g.recovery.HasJoined() {
		// The node was no voter before this replica's restart, so no forgotten promise was made to it.
		m.ReportedAt = g.host.now
	}
	g.resetFollower(m)
	return m
}

func (g *group) releaseMember(m *member) {
	g.discardDeferred(m)
	g.stopTransfer(m)
	if s := g.inbound; s != nil && s.sender == m && s.installed == nil {
		g.discardInboundSnapshot()
	}
}

// reconfigureNode gives the library the descriptor that has replaced previous.
func (g *group) reconfigureNode(previous *topology.Descriptor) {
	next, target := &g.descriptor, g.handover.target
	hasLostTarget := target != nil && !next.HasVoter(target.peer.id)
	// A restart of the node also drops the votes that a candidate has collected.
	if !next.HasVoter(g.leader) || !g.isMember() || hasLostTarget && g.handover.isTransferring {
		g.resignLeadership()
		return
	}
	if hasLostTarget {
		g.cancelHandover()
	}
	changeTypes := [...]raftpb.ConfChangeType{
		topology.MemberAbsent:  raftpb.ConfChangeRemoveNode,
		topology.MemberLearner: raftpb.ConfChangeAddLearnerNode,
		topology.MemberVoter:   raftpb.ConfChangeAddNode,
	}
	for _, id := range slices.Concat(next.ListMembers(), previous.ListMembers()) {
		if state := next.GetMemberState(id); state != previous.GetMemberState(id) {
			g.applyConfChange(changeTypes[state], uint64(id))
		}
	}
}

func (g *group) applyConfChange(changeType raftpb.ConfChangeType, raftID uint64) {
	g.node.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &raftID})
	g.isDirty = true
}

func convertToRaftID(id ident.NodeID) uint64 { return uint64(id) }

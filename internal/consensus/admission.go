package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/incarnation"
	"github.com/galloway-freight/fencetx/internal/consensus/recovery"
	"github.com/galloway-freight/fencetx/internal/consensus/suspension"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// ErrReplaced stops a process that lacks the votes and acknowledgements of a second one. A restart recovers them.
var ErrReplaced = errors.New(
	"duplicate node identity: a second process has run as this node; stop that one, and restart this one")

// admission decides which process of each member a replica listens to, so that a node and its clone cannot be
// part of two disjoint quorums. The messages with messageKind.hasVector start with the sender's vector.
type admission struct {
	// ownID is zero until the replica's first tick or message.
	ownID  incarnation.ID
	vector incarnation.Vector
	// position is the log record with the last change of vector or of the suspension state.
	position storage.Position
	// isUnanimous reports that all other members of one descriptor have stored ownID.
	isUnanimous bool
	// promotionVersion is that of the descriptor that made the replica a voter, until the voters confirm ownID, or 0.
	promotionVersion uint64
	// isBrieflyDemoted reports that the replica has seen every descriptor since it last voted, and that none let a
	// learner omit a voter.
	isBrieflyDemoted bool
	nextRequestAt    time.Duration
}

// memberAdmission is the part of admission that concerns one member.
type memberAdmission struct {
	// admittedNonce caches the nonce of the member in the vector, or is 0.
	admittedNonce uint64
	// hasStoredOwnID reports that the member has sent a vector with admission.ownID.
	hasStoredOwnID bool
	// isReportDue reports a position request whose answer waits for the durability of the vector.
	isReportDue bool
}

func (k messageKind) hasVector() bool {
	return k == kindPositionRequest || k == kindPositionReport || k == kindIncarnations || k == kindSuspension
}

func (g *group) isVectorDurable() bool {
	return g.admission.position != 0 && g.admission.position <= g.host.wal.durablePosition
}

// beginIncarnation takes an ID above the known one of this node, and starts the recovery under that ID.
func (g *group) beginIncarnation() {
	h := g.host
	vector := h.incarnations.table.GetOrCreateVector(g.id)
	// The voters of a forced recovery may have lost IDs that a former member knows. The epochs of two generations
	// differ by more than the number of a node's starts.
	ownID := vector.AllocateID(h.config.Self, h.incarnation, g.descriptor.Generation)
	g.admission = admission{vector: vector, ownID: ownID}
	g.admission.position = h.incarnations.appendVector(&h.wal, g.id)
	g.recovery.NextRequestAt, g.suspension.storedEnds = 0, map[ident.NodeID]suspension.ID{}
	g.updateBlockedNode()
	for _, m := range g.members {
		m.hasStoredOwnID = false
		g.discardReport(m)
	}
}

func (g *group) ensureIncarnation() {
	if g.admission.vector == nil {
		g.beginIncarnation()
	}
}

func (g *group) discardReport(m *member) {
	if !g.recovery.HasJoined() {
		m.DiscardReport()
	}
}

// admitMessage consumes the vector of a message of m, and reports whether the replica may act on the rest.
func (g *group) admitMessage(m *member, kind messageKind, version uint64, r *wire.Reader) bool {
	if m.admittedNonce == m.peer.GetPeerNonce() && !kind.hasVector() {
		return g.admission.promotionVersion == 0
	}
	g.ensureIncarnation()
	if kind.hasVector() {
		received := incarnation.ReadVector(r)
		if r.Err != nil {
			return false
		}
		g.mergeVector(received)
		m.hasStoredOwnID = received[g.host.config.Self] == g.admission.ownID && version >= g.admission.promotionVersion
	}
	m.admittedNonce = g.admission.vector[m.peer.id].Nonce
	isAdmitted := m.admittedNonce == m.peer.GetPeerNonce()
	if (!isAdmitted || kind == kindIncarnations && !m.hasStoredOwnID) && g.isVectorDurable() && !g.isReplaced() {
		g.beginMessage(m, kindIncarnations)
		g.sendMessage(m, false)
	}
	if kind == kindPositionReport {
		return isAdmitted && m.hasStoredOwnID
	}
	return isAdmitted && (kind.hasVector() || g.admission.promotionVersion == 0)
}

func (g *group) mergeVector(received incarnation.Vector) {
	h, state := g.host, &g.admission
	raised := state.vector.MergeVector(received)
	if len(raised) > 0 {
		state.position = h.incarnations.appendVector(&h.wal, g.id)
		g.recovery.NextRequestAt = 0
	}
	for _, m := range g.members {
		if !slices.Contains(raised, m.peer.id) {
			continue
		}
		g.discardReport(m)
		wasAdmitted := m.peer.IsConnected() && m.admittedNonce == m.peer.GetPeerNonce()
		m.admittedNonce = state.vector[m.peer.id].Nonce
		if wasAdmitted && m.admittedNonce != m.peer.GetPeerNonce() {
			g.endSession(m)
		}
	}
	g.resolveRefusal()
}

// isReplaced reports that a member has sent a higher ID of this node.
func (g *group) isReplaced() bool { return g.admission.vector[g.host.config.Self] != g.admission.ownID }

func (g *group) resolveRefusal() {
	switch {
	case !g.isReplaced():
	case g.recovery.HasJoined() && g.admission.isUnanimous:
		g.host.reportFailure(fmt.Errorf("group %d: %w", g.id, ErrReplaced))
	default:
		// The higher ID may be that of a predecessor, which an old disk has forgotten.
		g.leaveRaft()
		g.beginIncarnation()
	}
}

// leaveRaft returns the replica to the start of its recovery.
func (g *group) leaveRaft() {
	if !g.recovery.HasJoined() {
		return
	}
	g.logger.Info("the replica recovers again, because a member may know another process of this node")
	g.stopNode()
	g.stopTransfers()
	if !g.isInstallingSnapshot() {
		g.discardInboundSnapshot()
	}
	g.deferred, g.recovery = nil, recovery.Progress{}
	for _, m := range g.members {
		g.discardReport(m)
	}
}

func (m *member) lacksOwnID() bool { return !m.hasStoredOwnID }

// advanceAdmission sends the ID of a replica that has joined as a learner to the members that lack it.
func (g *group) advanceAdmission() {
	h, state := g.host, &g.admission
	if state.isUnanimous || !g.recovery.HasJoined() || !g.isMember() {
		return
	}
	state.isUnanimous = !slices.ContainsFunc(g.members, (*member).lacksOwnID)
	if g.isConfirmedByVoters() {
		state.promotionVersion = 0
	}
	if h.now < state.nextRequestAt || !g.isVectorDurable() {
		return
	}
	state.nextRequestAt = h.now + h.config.HeartbeatInterval
	for _, m := range g.members {
		if m.lacksOwnID() {
			g.requestReport(m)
		}
	}
}

func (g *group) trackPromotion(previous *topology.Descriptor) {
	state, wasVoter := &g.admission, previous.HasVoter(g.host.config.Self)
	isContinuous := (wasVoter || state.isBrieflyDemoted) && g.descriptor.Epoch == previous.Epoch+1
	state.isBrieflyDemoted = isContinuous && !g.isVoter() && len(g.descriptor.Voters) <= minVoterCount
	hasStayedVoter := wasVoter && !mayHideDemotion(previous, &g.descriptor)
	if g.isVoter() && !hasStayedVoter && !isContinuous {
		g.beginPromotion()
	}
}

// mayHideDemotion reports that the epochs between two descriptors suffice to demote and promote a voter of both. An
// epoch moves at most one node one step, so that takes two more than the visible changes.
func mayHideDemotion(previous, next *topology.Descriptor) bool {
	stepCount := countDifferences(previous.Voters, next.Voters) + countDifferences(previous.ListMembers(), next.ListMembers())
	return next.Epoch >= previous.Epoch+stepCount+2
}

// countDifferences returns the number of nodes that are in exactly one of two sets.
func countDifferences(left, right []ident.NodeID) uint64 {
	count := len(left) + len(right)
	for _, node := range left {
		if slices.Contains(right, node) {
			count -= 2
		}
	}
	return uint64(count)
}

// beginPromotion stops the Raft messages of a former learner until isConfirmedByVoters. A clone of a learner may have
// joined without one voter, which would otherwise form a quorum with the original.
func (g *group) beginPromotion() {
	state := &g.admission
	state.promotionVersion, state.isUnanimous, state.nextRequestAt = g.descriptor.GetVersion(), false, 0
	for _, m := range g.members {
		m.hasStoredOwnID = false
		g.discardReport(m)
	}
}

// isConfirmedByVoters reports that the voters that lack the ID of this replica cannot complete a quorum with its node.
func (g *group) isConfirmedByVoters() bool {
	uninformedCount := 0
	for _, m := range g.members {
		if m.IsVoter && m.lacksOwnID() {
			uninformedCount++
		}
	}
	return uninformedCount < max(g.getRemoteQuorum(), 1)
}

// sendDueReports follows a sync of the log.
func (g *group) sendDueReports() {
	for _, m := range g.members {
		if m.isReportDue {
			g.sendPositionReport(m)
		}
	}
}

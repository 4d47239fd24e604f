package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// recovery implements rule F10. A restarted replica cannot tell whether its disk is old, so it may
// have forgotten votes and acknowledgements. Each was given to another member, which therefore has a
// term and a log at least as recent. Recovery has two phases:
//
//  1. The replica takes no part in Raft until every other voter and learner has reported its term and last
//     entry. They are those of the newest descriptor that it or any of them knows (rule N3).
//  2. It starts in the highest of those terms, with its vote spent. It votes, also for itself, only
//     for a log at least as recent as all reports, until it holds such a log from a leader.
//
// The same steps serve a single restart, a restart of all members, a new group and a new learner.
type recovery struct {
	hasJoined, isComplete bool
	nextRequestAt         time.Duration
	// finalPosition is the record whose durability completes the recovery, or 0 before the replica has caught up.
	finalPosition storage.Position
	// copied is the last entry that the replica has copied from a learner.
	copied entryID
}

type positionReport struct {
	term                              uint64
	last                              entryID
	isLogDamaged, isBarredFromLeading bool
	isBlank                           bool
}

func readPositionReport(r *wire.Reader) positionReport {
	return positionReport{term: getOrdinal(r), last: getEntryID(r),
		isLogDamaged: r.GetBool(), isBarredFromLeading: r.GetBool(), isBlank: r.GetBool()}
}

func (m *member) hasReported() bool { return m.reportedAt != distantPast }

func (g *group) handlePositionRequest(m *member, r *wire.Reader) {
	hasJoined := r.GetBool()
	g.processReady()
	if r.Err == nil && !hasJoined && g.state == raft.StateLeader && m.matchIndex > 0 {
		// After DiscardReplica, the member has an empty log in the same session.
		g.resetProgress(m)
	}
	g.sendPositionReport(m)
}

func (g *group) sendPositionReport(m *member) {
	m.isReportDue = !g.isVectorDurable()
	if m.isReportDue {
		return
	}
	// No log has a descriptor of epoch 0, so a crash could return this replica to the voters that it replaced.
	if g.descriptor.Epoch == 0 && g.directoryEntry.ticket > g.host.durableTicket {
		return
	}
	g.processReady()
	w := g.beginMessage(m, kindPositionReport)
	w.PutUint(g.term)
	putEntryID(w, g.log.getLastID())
	w.PutBool(g.isLogDamaged())
	w.PutBool(g.isBarredFromLeading())
	w.PutBool(g.isBlank)
	g.sendMessage(m, false)
}

// handlePositionReport replaces an earlier report. Each one covers all that this replica has
// forgotten, but an earlier one may name an entry that its sender has since lost in a crash.
func (g *group) handlePositionReport(m *member, r *wire.Reader) {
	report := readPositionReport(r)
	if r.Err != nil {
		return
	}
	if !m.hasReported() && g.recovery.hasJoined && !g.recovery.isComplete {
		// The replica has joined as a learner, and may have voted for m in this term.
		if g.node == nil {
			return
		}
		g.raiseTerm(report.term)
		g.resignLeadership()
	}
	m.report, m.reportedAt = report, g.host.now
	if g.recovery.isComplete {
		g.requestLogCopy()
	}
}

// mayVoteFor reports that a log that ends at last contains every committed entry that this replica
// may have acknowledged before its restart.
func (g *group) mayVoteFor(last entryID) bool {
	if g.recovery.isComplete {
		return true
	}
	if !last.isAtLeast(convertPosition(g.descriptor.MinLog)) {
		return false
	}
	for _, m := range g.members {
		if !last.isAtLeast(m.report.last) {
			return false
		}
	}
	return g.hasRequiredReports()
}

// hasRequiredReports lets a learner do without one of three or more voters, so that it can replace a silent one. If it
// has forgotten its promotion, each quorum that it was part of had two other voters, and one of those has reported.
func (g *group) hasRequiredReports() bool {
	mayOmitVoter := !g.isVoter() && len(g.descriptor.Voters) > minVoterCount
	for _, m := range g.members {
		if !m.hasReported() {
			if !m.isVoter || !mayOmitVoter {
				return false
			}
			mayOmitVoter = false
		}
	}
	return true
}

func (g *group) advanceRecovery() {
	h, state := g.host, &g.recovery
	if !state.hasJoined && !h.isDamageSaved() {
		// After a crash, a new record would make a damaged log look complete.
		return
	}
	hasAllReports := !g.descriptor.HasSoleVoter() && g.hasRequiredReports()
	// Reports stay fixed while a leader is known, so that the replica can reach them under load.
	if g.leader == 0 || !hasAllReports {
		g.requestDueReports()
	}
	// A stopped group stays unchanged until a forced recovery.
	if hasAllReports && !g.hasBlankQuorum() {
		g.saveBlankState()
		g.joinRaft()
	}
	if g.isCheckpointDamaged() {
		return
	}
	if applied := g.log.getID(g.appliedIndex); state.finalPosition == 0 && g.leader != 0 && applied.term == g.term && g.mayVoteFor(applied) {
		g.endBlankState()
		state.finalPosition = g.lastPosition
	}
	if state.finalPosition != 0 && state.finalPosition <= h.wal.durablePosition {
		state.isComplete = true
		g.logger.Debug("replica has recovered", "term", g.term, "applied_index", g.appliedIndex)
	}
}

func (g *group) requestDueReports() {
	h, state := g.host, &g.recovery
	if h.now < state.nextRequestAt || !g.isVectorDurable() {
		return
	}
	state.nextRequestAt = h.now + h.config.HeartbeatInterval
	for _, m := range g.members {
		g.requestReport(m)
	}
	g.requestLogCopy()
}

func (g *group) requestReport(m *member) {
	g.beginMessage(m, kindPositionRequest).PutBool(g.recovery.hasJoined)
	g.sendMessage(m, false)
}

func (g *group) joinRaft() {
	if g.recovery.hasJoined || !g.isBlankStateDurable() {
		return
	}
	g.recovery.hasJoined = true
	g.term = max(g.term, g.descriptor.MinTerm)
	for _, m := range g.members {
		g.term = max(g.term, m.report.term)
	}
	g.writeRecord(nil)
	g.startNode()
	// The preferred replica gets a lead of two election timeouts, so that it wins a cold start.
	if g.rank == 0 {
		g.election.campaignAt = g.host.now
	} else {
		g.election.campaignAt += g.host.config.ElectionTimeout
	}
}

// HasJoinedAll reports whether every voter on the node has heard all other members of its group since its start.
func (h *Host) HasJoinedAll() bool {
	return !slices.ContainsFunc(h.groups, func(g *group) bool { return g.isVoter() && !g.recovery.hasJoined })
}

// IsRecoveringVoter reports whether the replica of a hosted group is a voter that has not recovered.
func (h *Host) IsRecoveringVoter(group ident.GroupID) bool {
	g := h.groupsByID[group]
	return g.isVoter() && !g.recovery.isComplete
}

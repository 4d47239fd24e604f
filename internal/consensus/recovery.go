package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/consensus/recovery"
	"github.com/galloway-freight/fencetx/internal/consensus/suspension"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// This file runs the recovery of a restarted replica, which package recovery describes.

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
	if g.descriptor.Epoch == 0 && g.directoryEntry.Ticket > g.host.durableTicket {
		return
	}
	g.processReady()
	w := g.beginMessage(m, kindPositionReport)
	recovery.PutReport(w, recovery.Report{Term: g.term, Last: g.log.GetLastID(),
		IsLogDamaged: g.isLogDamaged(), IsBarredFromLeading: g.isBarredFromLeading(), IsBlank: g.isBlank})
	g.putSuspensionState(w)
	g.sendMessage(m, false)
}

// handlePositionReport replaces an earlier report. Each one covers all that this replica has
// forgotten, but an earlier one may name an entry that its sender has since lost in a crash.
func (g *group) handlePositionReport(m *member, r *wire.Reader) {
	report, suspensionState := recovery.ReadReport(r), suspension.ReadState(r)
	if r.Err != nil {
		return
	}
	report.SuspensionID = g.mergeSuspensionState(m, suspensionState)
	if !m.HasReported() && g.recovery.HasJoined() && !g.recovery.IsComplete() {
		// The replica has joined as a learner, and may have voted for m in this term.
		if g.node == nil {
			return
		}
		g.raiseTerm(report.Term)
		g.resignLeadership()
	}
	m.Report, m.ReportedAt = report, g.host.now
	if g.recovery.IsComplete() {
		g.requestLogCopy()
	}
}

// mayVoteFor reports that a log that ends at last contains every committed entry that this replica
// may have acknowledged before its restart.
func (g *group) mayVoteFor(last entrylog.ID) bool {
	if g.recovery.IsComplete() {
		return true
	}
	if !last.IsAtLeast(convertPosition(g.descriptor.MinLog)) {
		return false
	}
	return recovery.CoversReports(g.members, last) && g.hasRequiredReports()
}

// hasRequiredReports lets a learner do without one of three or more voters, so that it can replace a silent one. If it
// has forgotten its promotion, each quorum that it was part of had two other voters, and one of those has reported.
func (g *group) hasRequiredReports() bool {
	mayOmitVoter := !g.isVoter() && len(g.descriptor.Voters) > minVoterCount
	return recovery.HasRequiredReports(g.members, mayOmitVoter)
}

func (g *group) advanceRecovery() {
	h, state := g.host, &g.recovery
	if !state.HasJoined() && !h.isDamageSaved() {
		// After a crash, a new record would make a damaged log look complete.
		return
	}
	g.omitSuspendedReport()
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
	if applied := g.log.GetID(g.appliedIndex); !state.HasCaughtUp() && g.leader != 0 && applied.Term == g.term && g.mayVoteFor(applied) {
		g.endBlankState()
		state.RecordCatchUp(g.lastPosition)
	}
	if state.TryComplete(h.wal.durablePosition) {
		g.logger.Debug("replica has recovered", "term", g.term, "applied_index", g.appliedIndex)
	}
}

func (g *group) requestDueReports() {
	h, state := g.host, &g.recovery
	if h.now < state.NextRequestAt || !g.isVectorDurable() {
		return
	}
	state.NextRequestAt = h.now + h.config.HeartbeatInterval
	for _, m := range g.members {
		g.requestReport(m)
	}
	g.requestLogCopy()
}

func (g *group) requestReport(m *member) {
	g.beginMessage(m, kindPositionRequest).PutBool(g.recovery.HasJoined())
	g.sendMessage(m, false)
}

func (g *group) joinRaft() {
	if g.recovery.HasJoined() || !g.isBlankStateDurable() {
		return
	}
	g.recovery.RecordJoin()
	g.term = max(g.term, g.descriptor.MinTerm, g.host.config.Plan[g.id].StartTerm)
	for _, m := range g.members {
		g.term = max(g.term, m.Report.Term)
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
	return !slices.ContainsFunc(h.groups, func(g *group) bool { return g.isVoter() && !g.recovery.HasJoined() })
}

// IsRecoveringVoter reports whether the replica of a hosted group is a voter that has not recovered.
func (h *Host) IsRecoveringVoter(group ident.GroupID) bool {
	g := h.groupsByID[group]
	return g.isVoter() && !g.recovery.IsComplete()
}

package main

// listMembershipMutants covers rules N3 and N4.
func listMembershipMutants() []mutant {
	const (
		changeFile    = "consensus/reconfiguration.go"
		directoryFile = "consensus/directory.go"
		recoveryFile  = "consensus/recovery.go"
	)
	mutants := []mutant{
		newMutant("source-deleted-before-removal", replaceText(directoryFile, "return d.HasMember(h.config.Self) ||", "return slices.Contains(d.Placement, h.config.Self) ||")),
		newMutant("removal-in-one-entry", disableCondition(changeFile, "from != topology.MemberLearner && to != topology.MemberLearner")),
		newMutant("change-of-two-members", disableCondition(changeFile, "len(changed) > 1")),
		newMutant("second-pending-descriptor", disableCondition(changeFile, "g.proposedEpoch > g.descriptor.Epoch")),
		newMutant("single-voter-remains", disableCondition(changeFile, "len(next.Voters) < minVoterCount")),
		newMutant("promotion-before-recovery", disableCondition(changeFile, "!g.isCurrent(g.findMember(uint64(id)))")),
		newMutant("removed-member-must-report", insertBefore("consensus/membership.go", "g.descriptor, g.members = next, members",
			"for _, id := range next.Placement { if !next.HasMember(id) { members = append(members, g.newMember(id, 0)) } }; ")),
		newMutant("learner-report-waived", replaceText(recoveryFile, "return m.reportedAt != distantPast", "return m.reportedAt != distantPast || !m.isVoter")),
		newMutant("stored-descriptor-trusted", disableCondition("consensus/host.go", "version > g.descriptor.GetVersion()")),
		newMutant("learner-log-not-copied", insertAfter("consensus/logcopy.go", "func (g *group) requestLogCopy() {", " return;")),
		newMutant("commit-learned-only-from-leader", replaceText("consensus/host.go", "h.exchangeDescriptor(from, id, version)", "")),
		newMutant("removed-replica-keeps-no-tombstone", replaceText(directoryFile, "e.hasReplica = r.GetBool()",
			"if !r.GetBool() { return nil }; e.hasReplica = true")),
		newMutant("data-deleted-before-replacement-votes", disableCondition(directoryFile, "len(d.Voters) < len(d.Placement)")),
		newMutant("recorded-voters-delete-replica", disableCondition(directoryFile, "h.awaitsLoggedDescriptor(e)")),
		newMutant("log-of-removed-replica", disableCondition("consensus/sharedlog.go", "r.term == 0")),
		newMutant("replica-before-it-is-durable", disableCondition(directoryFile, "e.ticket > h.durableTicket")),
		newMutant("acknowledgement-of-deleted-replica", replaceText("consensus/host.go", " && version >= m.firstVersion", "")),
		newMutant("outdated-leader-adopts-descriptor", disableCondition(directoryFile, "g.leader == h.config.Self")),
		newMutant("learner-keeps-leader-alive", replaceText("consensus/leader.go", "m.isVoter && g.isReachable(m)", "g.isReachable(m)")),
		newMutant("restarted-learner-counts-in-quorum", replaceText("consensus/leader.go", "addition := raftpb.ConfChangeAddLearnerNode", "addition := raftpb.ConfChangeAddNode")),
		newMutant("checkpoint-precedes-descriptor", replaceText(directoryFile, "if e.hasReplica || next.HasMember(h.config.Self) {", "if false {")),
	}
	for index, m := range mutants {
		mutants[index] = m.withTestDirectory("internal/consensus")
	}
	for _, m := range []mutant{
		newMutant("old-disks-of-all-former-members", disableCondition("consensus/gossip.go", "h.gossip.startupPullCount < maxStartupPulls")),
		newMutant("ready-before-replicas-are-known", replaceText("consensus/gossip.go", "return h.gossip.hasPulled", "return true")),
		newMutant("move-before-it-is-durable", disableCondition(recoveryFile, "g.directoryEntry.ticket > g.host.durableTicket")),
	} {
		mutants = append(mutants, m.withTestDirectory("internal/simulation"))
	}
	return mutants
}

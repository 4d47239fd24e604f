package main

func listLossMutants() []mutant {
	const guard, history, evidence = "engine/progress/guard.go", "engine/progress/history.go", "engine/progress/evidence.go"
	const replicaStatus, superseded = "server/replicastatus/replicastatus.go", "consensus/superseded.go"
	inferConsent := replaceText(guard, "host.IsForcedHere(g.group)", "host.GetDescriptor(g.group).Epoch == host.GetDescriptor(g.group).Generation")
	waiveWitnesses := disableCondition(guard, "len(g.listAwaitedWitnesses()) > 0")
	return []mutant{
		newMutant("lost-entries-served", replaceText(history, "if m == (Mark{}) ||", "if true ||")),
		newMutant("reply-without-evidence",
			insertAfter("engine/progress/message.go", "current != (Mark{})", " && t.host.GetDescriptor(g.group).HasMember(to)")),
		newMutant("evidence-not-stored", replaceText(evidence, "t.host.WriteNodeRecord(w.Data)", "")),
		newMutant("leader-serves-before-evidence", replaceText("engine/progress/tracker.go", "g.needsEvidence = true", "_ = g"), replaceText(guard, " || !g.isContinuous()", "")),
		newMutant("silent-witness-waived", waiveWitnesses),
		newMutant("single-restart-awaits-all-witnesses", disableCondition("engine/progress/continuity.go", "g.hasContinuousPeer")),
		newMutant("declaration-leaves-leader-waiting", replaceText("engine/engine.go", "e.progress.DeclareCurrent(group)", "")),
		newMutant("deposed-leader-outlives-rollback", disableCondition("consensus/routing.go", "g.hasRestartedQuorum()"),
			disableCondition("engine/progress/continuity.go", "g.state == stateServing")),
		newMutant("evidence-replaced-unchecked",
			replaceText(evidence, "t.sendEvidence(leader, group, current.Nonce, *t.getEvidence(group))", "t.setEvidence(group, current)")),
		newMutant("repeated-term-hides-loss", replaceText(history, " && m.Nonce == other.Nonce", "")),
		newMutant("deposed-leader-reports-loss",
			insertBefore(guard, "w := beginEntry(entryEvidence)", "g.history.loss = Loss{Witness: witness, Evidence: evidence}; ")),
		newMutant("earlier-generation-rejoins", disableCondition(superseded, "next.Generation != e.descriptor.Generation")),
		newMutant("newest-replica-refuses-recovery", replaceText("engine/datastatus.go", " == 0 && !replica.NeedsEvidence", " == 0")),
		newMutant("recovery-prefers-longer-log", replaceText(replicaStatus, "cmp.Or(history.LoggedMark.Term, group.LastTerm)", "cmp.Or[uint64](1)")),
		newMutant("recovery-prefers-refusing-leader", replaceText(replicaStatus, "cmp.Or(history.LoggedMark.Term, ", "cmp.Or(")),
		newMutant("elected-empty-replica-counts-as-data", disableCondition(replicaStatus, "!history.HasData")),
		newMutant("recovery-prefers-emptied-store", disableCondition(replicaStatus, "group.IsCheckpointLost")),
		newMutant("forced-descriptor-announced-early", replaceText("consensus/forced.go", "e.ticket <= h.durableTicket", "true")),
		newMutant("recovery-accepts-later-loss", replaceText(guard, "host.IsForcedHere(g.group) && ", "")),
		newMutant("sole-voter-accepts-own-loss", inferConsent),
		newMutant("placement-precedes-acceptance", inferConsent, replaceText("consensus/reconfiguration.go", "g.isMachineLeading()", "g.isServing")),
		newMutant("interrupted-recovery-serves", disableCondition(guard, "!g.needsAcceptance()")),
		newMutant("later-generation-deletes-last-copy", replaceText(superseded, "g == nil ||", "true ||")),
		newMutant("old-sole-voter-leads", disableCondition("consensus/forced.go", "len(g.listUnansweredPeers()) > 0")),
		newMutant("recoveries-on-both-sides", disableCondition(superseded, "!isReplacedBy(generation, next)")),
		newMutant("repeated-recovery-hides-conflict", disableCondition(superseded, "len(next.Replaced) > 0")),
		newMutant("recovery-replaces-serving-majority", disableCondition(superseded, "g.hasServedWithout(next.Voters)")),
		newMutant("recovered-coordinator-repeats-term",
			replaceText(guard, "case g.term < g.history.minTerm:", "case false:"), replaceText(guard, " || g.term < g.history.minTerm", "")),
		newMutant("earlier-instance-rejoins", replaceText("engine/link/instance.go", "id == s.config.Instance\n\tif !isSame", "s.config.Instance.IsValid()\n\tif !isSame"),
			replaceText("engine/instance.go", "e.reportFailure(e.instance.CheckCurrent())", "")),
		newMutant("new-directory-joins-first-peer", replaceText("engine/instance/resolver.go", "2*count > len(peers)", "count > 0")),
		newMutant("instance-created-beside-existing",
			replaceText("engine/instance/resolver.go", "!r.hasCandidate && len(r.ListSilent(peers)) == 0", "!r.hasCandidate && len(r.ListSilent(peers)) <= 1")),
		newMutant("instance-created-beside-added-node",
			replaceText("transport/unknown.go", " && t.GetUnknownPeer() == 0", "")).withTestDirectory("test/deployment"),
		newMutant("leader-serves-beside-unknown-node", replaceText(guard, "g.witnessCount > 0", "false")).withTestDirectory("test/deployment"),
		newMutant("call-during-restore", replaceText("engine/shard/gate.go", "!isAllowedDuringRestore(call)", "false")),
		newMutant("transaction-outlasts-restore-start", replaceText("engine/shard/gate.go", "gate.drainedTerm != l.term", "false")),
		newMutant("snapshot-precedes-restore-end", disableCondition("engine/shard/gate.go", "call.Age < gate.incompleteUntil")),
	}
}

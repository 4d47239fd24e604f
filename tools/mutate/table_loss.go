package main

func listLossMutants() []mutant {
	const guard, history, evidence = "engine/progress/guard.go", "engine/progress/history.go", "engine/progress/evidence.go"
	const replicaStatus, superseded = "server/replicastatus/replicastatus.go", "consensus/superseded.go"
	inferConsent := replaceText(guard, "host.IsForcedHere(g.group)", "host.GetDescriptor(g.group).Epoch == host.GetDescriptor(g.group).Generation")
	waiveWitnesses := disableCondition(guard, "len(g.listAwaitedWitnesses()) > 0")
	const dating, gossip, pause = "consensus/dating.go", "consensus/gossip.go", "consensus/pause.go"
	ignoreDates := disableCondition(superseded, "forcedAt < g.appendedAt+datingMargin")
	ignoreDelay := disableCondition(superseded, "g.hasAppendedAfter(e.minForcedAt)")
	ignoreOutageGain := replaceText(gossip, "h.subtractOutageGain(voter, minForcedAt)", "minForcedAt")
	ignoreClockGain := disableCondition(gossip, "minForcedAt != 0")
	ignoreReachableNode := disableCondition(guard, "t.host.AllowsSingleCopy(g.group)")
	waivePartitionedNode := disableCondition(guard, "host.HasSecondNode(g.group)")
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
		newMutant("earlier-generation-rejoins", disableCondition(superseded, "next.Generation != e.descriptor.Generation"),
			replaceText("consensus/directory.go", "len(d.Voters) < len(d.Placement)", "slices.Contains(d.Placement, h.config.Self)")),
		newMutant("newest-replica-refuses-recovery", replaceText("engine/datastatus.go", " == 0 && !replica.NeedsEvidence", " == 0")),
		newMutant("recovery-prefers-longer-log", replaceText(replicaStatus, "cmp.Or(history.LoggedMark.Term, group.LastTerm)", "cmp.Or[uint64](1)")),
		newMutant("recovery-prefers-refusing-leader", replaceText(replicaStatus, "cmp.Or(history.LoggedMark.Term, ", "cmp.Or(")),
		newMutant("elected-empty-replica-counts-as-data", disableCondition(replicaStatus, "!history.HasData")),
		newMutant("recovery-prefers-emptied-store", disableCondition(replicaStatus, "group.IsCheckpointLost")),
		newMutant("forced-descriptor-announced-early", replaceText("consensus/forced.go", "e.ticket <= h.durableTicket", "true"),
			replaceText(superseded, "g == nil ||", "true ||")),
		newMutant("recovery-accepts-later-loss", replaceText(guard, "host.IsForcedHere(g.group) && ", "")),
		newMutant("sole-voter-accepts-own-loss", inferConsent),
		newMutant("placement-precedes-acceptance", inferConsent, replaceText("consensus/reconfiguration.go", "g.isMachineLeading()", "g.isServing")),
		newMutant("interrupted-recovery-serves", disableCondition(guard, "!g.needsAcceptance()")),
		newMutant("later-generation-deletes-last-copy", replaceText(superseded, "g == nil ||", "true ||")),
		newMutant("recovered-group-commits-one-copy", replaceText(guard, " || g.awaitsSecondVoter()", "")),
		newMutant("replacement-leaves-two-voters", replaceText("builtin/membership/reconciler.go", "lost != 0 && len(d.Voters) >", "lost != 0 && len(d.Voters) >=")),
		newMutant("lost-epoch-is-reused", waiveWitnesses),
		newMutant("second-recovery-overtakes-first", disableCondition("admin/recovery_plan.go", "recovery.GetIsPending()")),
		newMutant("restarted-leader-blocks-earlier-version", replaceText(guard, "g.yieldToContinuousPeer()", "")),
		newMutant("waiting-leader-refuses-recovery", replaceText("engine/progress/tracker.go", "isEstablished || g.state == stateWaiting", "isEstablished")),
		newMutant("restart-hides-serving-majority", ignoreDates),
		newMutant("restart-hides-serving-majority-at-version-4", replaceText(gossip, "h.sendDescriptorMessage(to, kindOptionalDescriptors, entries)", ""),
			disableCondition(superseded, "e.forcedAt == 0 && g.appendedAt != 0"), ignoreDelay),
		newMutant("restart-hides-commit-directly-after-recovery", replaceText(superseded, "g.appendedAt+datingMargin", "g.appendedAt-4*datingMargin")),
		newMutant("undated-recovery-conflicts", replaceText(gossip, "h.sendDescriptorMessage(to, kindOptionalDescriptors, entries)", "")),
		newMutant("clock-step-hides-serving-majority", disableCondition(dating, "g.appendedAt != 0"), ignoreClockGain),
		newMutant("delayed-descriptor-hides-serving-majority", replaceText(gossip, " && e.descriptor.HasVoter(from)", ""), ignoreDelay),
		newMutant("delayed-answer-hides-serving-majority", ignoreDelay),
		newMutant("buffered-append-conflicts", replaceText(dating, "contact.isUnconfirmed = mayBeLate || ", "contact.isUnconfirmed = ")),
		newMutant("service-before-pause-conflicts", replaceText(pause, "g.servedAt = distantPast", "")).
			withTestDirectory("internal/consensus"),
		newMutant("proposal-after-pause-conflicts", disableCondition(pause, "g.resumption.term != g.term")).
			withTestDirectory("internal/consensus"),
		newMutant("pause-hides-commit", replaceText("consensus/group.go", "g.dateResumedEntries()", "")).
			withTestDirectory("internal/consensus"),
		newMutant("pause-before-log-record-conflicts", replaceText(dating, "g.lastAppend.receivedAt", "now")).
			withTestDirectory("internal/consensus"),
		newMutant("buffered-descriptor-confirms-leader", replaceText("consensus/confirmation.go", "m.confirmContact()", "m.contact.isUnconfirmed = false")).
			withTestDirectory("internal/consensus"),
		newMutant("late-first-append-conflicts", disableCondition(dating, "h.hasServedEntry(message.Entries, term)")).
			withTestDirectory("internal/consensus"),
		newMutant("delay-of-earlier-release-hides-conflict", replaceText(gossip, "minSentAt - age", "forcedAt")).
			withTestDirectory("internal/consensus"),
		newMutant("unconfirmed-append-conflicts", replaceText(dating, "return !contact.isUnconfirmed", "return true")).
			withTestDirectory("internal/consensus"),
		newMutant("clock-step-ages-last-entry", replaceText(dating, "g.appendedAt+step", "g.appendedAt")).
			withTestDirectory("internal/consensus"),
		newMutant("earlier-voter-relays-late-age", disableCondition(gossip, "!e.isKnownSource(from)")).
			withTestDirectory("internal/consensus"),
		newMutant("voter-clock-gain-hides-serving-majority", replaceText(dating, " && g.isRecoverySource", "")),
		newMutant("promoted-copy-resolves-conflict", disableCondition("admin/recovery_plan.go", "other.IsRecoverySource")),
		newMutant("isolated-recovery-serves-one-copy", disableCondition(guard, "!host.AllowsSingleCopy(g.group)")),
		newMutant("last-site-ignores-second-node", ignoreReachableNode, waivePartitionedNode),
		newMutant("last-site-ignores-reachable-node", ignoreReachableNode),
		newMutant("last-site-waives-partitioned-node", waivePartitionedNode),
		newMutant("peer-clock-step-conflicts", replaceText(gossip, "h.releaseContainedReplica(e)", "")),
		newMutant("removed-source-causes-conflict", replaceText("consensus/confirmation.go", "g.queryNonVoters()", "")),
		newMutant("longer-log-counts-as-contained", replaceText("consensus/sourcelog.go", " && end.index >= last.index", "")),
		newMutant("last-site-keeps-quorum", disableCondition("builtin/membership/reconciler.go", "d.Generation != 0")),
		newMutant("removal-deletes-last-copy", disableCondition("consensus/directory.go", "e.awaitsDemotionCheck()")),
		newMutant("removed-node-deletes-last-copy", replaceText("engine/progress/message.go", " && g.history.countMissing(m.evidence.Mark) == 0", "")),
		newMutant("removed-node-deletes-contained-replica", replaceText("engine/health.go", "s.progress.AnswerSection(r, from)", "")),
		newMutant("backward-step-hides-serving-majority", disableCondition(dating, "step < 0"), replaceText(gossip, "age >= -clockTolerance", "true")),
		newMutant("clock-gain-while-down-hides-serving-majority", ignoreClockGain),
		newMutant("replaced-source-hides-clock-gain", disableCondition("consensus/offsets.go", "!h.confirmGenerations(id, p)")),
		newMutant("unseen-source-step-hides-serving-majority", replaceText("consensus/offsets.go", "o.peers[index].unseenStep += step", "")),
		newMutant("clock-drift-hides-serving-majority", ignoreOutageGain),
		newMutant("one-way-cut-hides-source-step", replaceText("consensus/offsets.go", " && h.confirmClockStep(id)", "")),
		newMutant("seen-source-step-conflicts", replaceText("consensus/offsets.go", "h.requestEcho(p)", "")),
		newMutant("unseen-step-prevents-resolution", disableCondition("consensus/forced.go", "len(replacedGenerations) > 0")),
		newMutant("clock-loss-while-down-hides-serving-majority", replaceText("consensus/offsets.go", "h.shiftRecoveryTime(e, step)", ""), ignoreOutageGain),
		newMutant("clock-correction-hides-serving-majority", replaceText(dating, "h.offsets.addStep(step)", "")),
		newMutant("constant-clock-offset-conflicts", replaceText(evidence, "t.host.ReadClockOffsets(r)", "r.Data = nil")),
		newMutant("large-cluster-waives-witness", replaceText(guard, "g.askRemainingNodes()", "")),
		newMutant("learner-resolves-conflict", disableCondition("admin/recovery_plan.go", "replicas.isRedundantCopy(source)")).
			withTestDirectory("internal/admin"),
		newMutant("lagging-replica-resolves-conflict", disableCondition("admin/recovery_plan.go", `node != ""`)).
			withTestDirectory("internal/admin"),
		newMutant("resumed-majority-refuses-peer", replaceText("protocol/clock/monitor.go", " && !c.isLeadExplainedByPause(state)", "")).
			withTestDirectory("internal/protocol/clock"),
		newMutant("readiness-precedes-continuity", replaceText("engine/datastatus.go", " && !replica.IsSettling", "")),
		newMutant("handover-loses-continuity", replaceText(guard, "g.inheritContinuity()", "")),
		newMutant("old-sole-voter-leads", disableCondition("consensus/forced.go", "len(g.listUnansweredPeers()) > 0")),
		newMutant("recoveries-on-both-sides", disableCondition(superseded, "!isReplacedBy(generation, next)"), ignoreDates),
		newMutant("repeated-recovery-hides-conflict", disableCondition(superseded, "len(next.Replaced) > 0"), ignoreDates),
		newMutant("recovery-replaces-serving-majority", disableCondition(superseded, "g.hasServedWithout(next.Voters)"), ignoreDates),
		newMutant("recovered-coordinator-aborts-committed-intent",
			replaceText("engine/coordinator/stream.go", "!env.Quarantine.HasPeer(message.Coordinator, env.Routes.GetLeader(s.shard))", "true")),
		newMutant("recovered-shard-serves-other-side", disableCondition("engine/dispatch.go", "e.refuseQuarantined(from, message)")),
		newMutant("one-way-contact-ends-quarantine",
			insertAfter("engine/progress/quarantine.go", "p := &g.quarantined[index]\n", "p.answeredAt = t.peers[p.node].heardAt\n")),
		newMutant("quarantine-ends-without-conflict", disableCondition("engine/progress/quarantine.go", "len(g.quarantined) != previousCount")),
		newMutant("recovered-coordinator-repeats-term",
			replaceText(guard, "case g.term < g.history.minTerm:", "case false:"), replaceText(guard, " || g.term < g.history.minTerm", "")),
		newMutant("earlier-instance-rejoins", replaceText("engine/link/instance.go", "id == s.config.Instance\n\tif !isSame", "s.config.Instance.IsValid()\n\tif !isSame"),
			replaceText("engine/instance.go", "e.reportFailure(e.instance.CheckCurrent())", "")),
		newMutant("new-directory-joins-first-peer", replaceText("engine/instance/resolver.go", "2*count > len(peers)", "count > 0")),
		newMutant("instance-created-beside-existing",
			replaceText("engine/instance/resolver.go", "!r.hasCandidate && len(r.ListSilent(peers)) == 0", "!r.hasCandidate && len(r.ListSilent(peers)) <= 1")),
		newMutant("instance-created-without-spare-node",
			insertAfter("engine/instance.go", "e.topology.GetNode(node).IsRemoved", " || len(e.topology.ListHostedGroups(node)) == 0")),
		newMutant("instance-created-from-outdated-file",
			replaceText("engine/instance/resolver.go", " || r.IsClusterFileOutdated", "")).withTestDirectory("test/deployment"),
		newMutant("instance-created-beside-added-node",
			replaceText("transport/unknown.go", " && t.GetUnknownPeer() == 0", "")).withTestDirectory("test/deployment"),
		newMutant("leader-serves-beside-unknown-node", replaceText(guard, "g.witnessCount > 0", "false")).withTestDirectory("test/deployment"),
		newMutant("call-during-restore", replaceText("engine/shard/gate.go", "!isAllowedDuringRestore(call)", "false")),
		newMutant("transaction-outlasts-restore-start", replaceText("engine/shard/gate.go", "gate.drainedTerm != l.term", "false")),
		newMutant("snapshot-precedes-restore-end", disableCondition("engine/shard/gate.go", "call.Age < gate.incompleteUntil")),
	}
}

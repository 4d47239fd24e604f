package main

import "slices"

// The edits that several mutants share.
var (
	removeClockMerge     = replaceText("protocol/clock/monitor.go", "c.Merge(sample.Now)", "")
	removeMergeAssertion = replaceText("engine/shard/commit.go", "Check(timestamp <= now", "Check(true")
	removeSequenceCheck  = disableCondition("engine/link/frame.go", "metadata.sequence <= previous")
	removeShortcutGuard  = replaceText("engine/activity/root.go", "t.hasAnnounced ||", "")
	// The timer of an activity only prompts its fence check, but that hides the removal of another check.
	removeQuiesceTimer = insertAfter("engine/activity/tree.go", "func (t *tree) HandleTimer() {", " return;")
)

// listMutants returns one mutant for each hazard, in the order of docs/hazards.md.
func listMutants() []mutant {
	return slices.Concat(listDeadlineMutants(), listLeaseMutants(), listRevokeMutants(), listRevocationMutants(), listNestingMutants(), listOutcomeMutants(),
		listExtensionMutants(), listCommitMutants(), listFinalAnswerMutants(), listSkipMutants(), listRequiredMutants(), listTransactionMutants(), listFirstMutants(),
		listInputMutants(), listClientMutants(),
		listTimerMutants(), listRetentionMutants(), listBackupMutants(), listFlowMutants(),
		listRecoveryMutants(), listMembershipMutants(), listDamageMutants(), listLockMutants(), listSnapshotMutants(), listExecutorMutants(),
		listLargeTransactionMutants(), listDirectCallMutants(), listHandoverMutants(), listFreshnessMutants(), listFeedMutants(),
		listCleanupMutants(), listProcessMutants(),
		listLossMutants(), listSimulationMutants())
}

func listDeadlineMutants() []mutant {
	return []mutant{
		newMutant("no-clock-merge", removeClockMerge, removeMergeAssertion),
		newMutant("restart-resumes-above-deadlines",
			insertBefore("engine/shard/restore.go", "if h.flags&headerPrepared != 0 {", "l.env.Clock.Merge(h.release); ")),
		newMutant("clock-doubt-stops-clock", insertAfter("protocol/clock/monitor.go", "case m.isRateDoubt():", " return 0;")),
		newMutant("client-timestamp-advances-clock",
			insertBefore("engine/gateway/gateway.go", "if g.isClockReady(request) {", "g.env.Clock.Merge(request.MinTimestamp); ")),
		newMutant("restarted-majority-rewinds-clock", replaceText("protocol/clock/monitor.go", " && (c.isConfirmed || c.hasRewound)", "")).withTestDirectory("internal/simulation"),
		newMutant("snapshot-before-recovery", replaceText("engine/engine.go", " && e.host.HasJoinedAll()", " || false")).withTestDirectory("internal/simulation"),
		newMutant("release-time-unbounded", replaceText("engine/coordinator/cohort.go", "Add(l.env.Policy.Deadline)", "Add(10 * time.Second)")),
		newMutant("check-before-lock-wait", removeQuiesceTimer,
			insertAfter("engine/activity/access.go", "r.parkCaller(caller.ctx, parker, wait.cancelWait)", "; a.blockedCount--; return wait.Value, toError(wait.Err)")),
		newMutant("commit-ack-fenced", insertAfter("engine/activity/root.go", "t.releaseParticipants(protocol.ParticipantHasWrites)", `
			if now := t.runtime.env.Clock.GetNow(); now >= t.quiesce {
				t.sendResponse(protocol.Response{Err: t.describeExpiry(now), Outcome: protocol.OutcomeAborted})
			}`)),
	}
}

func listLeaseMutants() []mutant {
	return []mutant{
		newMutant("no-lease", replaceText("engine/shard/leader.go", "now < l.replica.lease", "now < clock.Never")),
		newMutant("successor-skips-lease-wait", replaceText("engine/shard/leader.go", "!l.mayPredecessorServe() && now", "now")),
		newMutant("successor-extends-within-inherited-lease", replaceText("engine/shard/leader.go", "(batch) && !l.mayPredecessorServe()", "(batch)")),
		newMutant("uncommitted-lease", replaceText("engine/shard/leader.go", "now < l.replica.lease", "now < l.proposedLease")),
		newMutant("activity-survives-reelection", replaceText("engine/shard/leader.go", "l.batcher.Close()\n\tl.evictAll()", "l.batcher.Close()")),
		newMutant("same-node-reply-before-replication",
			insertBefore("engine/shard/slot.go", "l.direct.replies.Push(", "if caller == l.env.Self { reply.batch = 0 }; "),
			insertBefore("engine/shard/direct.go", "d.replies.Push(", "if from == l.env.Self { t.batch = 0 }; "),
			insertBefore("engine/activity/callee.go", "t.residency.WaitDurable(t)", "if t.caller == t.runtime.env.Self { defer func() { if t.isReplyPending { t.sendReply() } }() }; ")),
	}
}

func listRevokeMutants() []mutant {
	return []mutant{
		newMutant("one-phase-revoke", replaceText("engine/activity/quiesce.go", "if c.parent.IsSnapshot() {",
			"if t := c.parent.tree; t.root != nil && t.top.err != nil { c.abandonCall(cause) } else if c.parent.IsSnapshot() {")),
		newMutant("quiesce-skips-nested-calls",
			replaceText("engine/activity/quiesce.go", "if c.parent.IsSnapshot() {", "if c.parent.IsSnapshot() || c.parent.tree.root == nil {")),
		newMutant("late-call-not-refused", removeSequenceCheck),
		newMutant("other-executor-acknowledges-quiesce", replaceText("engine/activity/quiesce.go", "Quiesce{Shard: c.shard,", "Quiesce{Shard: 1,")),
		newMutant("successor-acknowledges-quiesce", insertAfter("engine/activity/quiesce.go", "func (c *Child) isReachable() bool {", " return true;")),
		newMutant("duplicate-call-after-release", removeSequenceCheck),
		newMutant("call-retried-after-failover", insertAfter("engine/activity/call.go", "func (e *callEvents) HandleLoss() {", `
			if (*Child)(e).getExtra().cause == nil {
				e.isSent = false
				e.parent.tree.runtime.env.Routes.Redispatch(&e.delivery)
				return
			};`)),
		newMutant("shortcut-ignores-views", removeShortcutGuard),
		// The shortcut skips only the shards at which a call still runs.
		newMutant("shortcut-per-lock", removeShortcutGuard, insertBefore("engine/activity/root.go", "message.Shard, p.Flags = p.Shard, 0", `
			hasCall := false
			t.top.visitCalls(func(c *Child) { hasCall = hasCall || c.shard == p.Shard })
			if hasCall {
				continue
			}
			`)),
		// A node that does not lead the coordinator sends a client's read straight to the shard.
		newMutant("client-bypasses-coordinator",
			insertBefore("engine/gateway/gateway.go", "return g.startForward(group, request, done)", `
				if request.Kind == protocol.RequestAccess && request.Operation.Kind == protocol.OperationGet {
					return g.runtime.ReadDirectly(request, done)
				}
				`),
			insertBefore("engine/activity/interactive.go", "func adaptOutcome(", `
				func (r *Runtime) ReadDirectly(request *protocol.Request, done func(protocol.Response)) Ticket {
					t := r.newRoot(r.env.Clock.GetNow(), 0, protocol.CallInteractive)
					r.snapshotSequence++
					t.id, t.top.children = request.Handle.Transaction, make([]*Child, 1000+r.snapshotSequence%1000)
					t.top.registerInTree(&t.tree, "")
					t.session = &session{}
					c := &Child{}
					t.top.startAccess(c, &Call{Shard: request.Shard}, &request.Operation, &callerContext{})
					return c.awaitResult(func() {
						value, err := c.reportValue()
						done(protocol.Response{Value: value, Err: err})
					})
				}
				`)),
		newMutant("wound-releases-locally", insertBefore("engine/shard/access.go", "i.origins[holder.ID.Coordinator].queueQuestion(",
			"if urgency == protocol.UrgencyPreempt && !holder.IsPrepared() { i.revoked.Push(holder.ID); return }; ")),
	}
}

func listRevocationMutants() []mutant {
	return []mutant{
		newMutant("full-entry-omits-expired-revocation",
			replaceText("engine/replication/batch.go", "max(b.recordedAt, b.env.Clock.GetFloor())", "b.recordedAt"),
			replaceText("engine/replication/batch.go", "reading >= b.env.Clock.GetFloor()", "true")).withTestDirectory("internal/engine/replication"),
		newMutant("revocation-not-carried", replaceText("engine/link/frame.go", "Revocations.Encode(&w, metadata.baseVersion)", "Revocations.Encode(&w, metadata.version)")),
		// A revocation counts as received once it is sent.
		newMutant("revocation-delta-lost",
			replaceText("engine/link/frame.go", "metadata.baseVersion <= l.peerVersion", "true"),
			replaceText("engine/link/frame.go", "l.sentVersion, l.resendSequence = 0, l.sequence", "")),
		// A holder enforces the cap, in place of the issuer.
		newMutant("revocation-evicted-at-cap",
			replaceText("engine/activity/root.go", "env.Revocations.GetSingleCount() < getRevocationLimit(len(env.Topology.Groups))", "true"),
			insertAfter("engine/revocation/set.go", "s.singles[id] = struct{}{}", `
				if len(s.singles) > 1024 {
					lowest := id
					for held := range s.singles {
						if held.Compare(lowest) < 0 {
							lowest = held
						}
					}
					delete(s.singles, lowest)
					s.removeIf(func(old Revocation) bool { return old.Transaction == lowest })
					if lowest == id {
						return
					}
				}`)),
		newMutant("revocation-expires-at-old-quiesce", replaceText("engine/activity/root.go", "Expiry: t.quiesce", "Expiry: t.age.Add(env.Policy.Deadline)")),
		newMutant("revocation-before-term-entry",
			insertAfter("consensus/group.go", "g.beginLeadership()", "; g.isServing = true; g.machine.BecomeLeader(g.term)"),
			insertAfter("engine/replication/batch.go", "func (b *Batcher) CountApplied() {", " if !b.IsReplicating() { return };"),
			disableCondition("consensus/group.go", "entry.GetTerm() == g.term")),
		newMutant("revocation-overtakes-commit-list", disableCondition("engine/shard/outcomes.go", "t.IsPrepared() && t.ID.Term >= o.completeTerm")),
	}
}

func listNestingMutants() []mutant {
	return []mutant{
		newMutant("parent-resumes-before-child-quiesced",
			insertAfter("engine/activity/outcome.go", "c.cancelChild(nesting.ErrCanceled)", "; if c.isRunning() && c.local == nil { c.abandonCall(nesting.ErrCanceled) }")),
		// A called activity that returns forgets its running calls.
		newMutant("reply-with-outstanding-call",
			insertBefore("engine/activity/activity.go", "a.phase, a.payload = phaseEnding, result", "if err == nil && a.tree.root == nil { a.visitCalls((*Child).forget) }; "),
			insertBefore("engine/activity/child.go", "func (c *Child) getPath()", "func (c *Child) forget() { c.completeChild(nil) }\n")),
		newMutant("failed-child-read-locks-dropped", replaceText("engine/activity/callee.go", "NewFact(nesting.Undone, a.path)", "NewFact(nesting.Aborted, a.path)")),
		newMutant("local-child-drops-read-locks",
			replaceText("engine/activity/local.go", "c.getDataFailureStatus(), local.err", "nesting.Aborted, local.err")),
		// A call carries the activities that have ended, and not which of them failed.
		newMutant("finished-taken-as-accepted",
			replaceText("engine/activity/tree.go", "SelectFacts(path)", "SelectFacts(path)[len(t.knowledge.GetFailures()):]")),
		newMutant("undone-insert-drops-absence",
			replaceText("engine/lock/holder.go", "if access.Operation.Kind == protocol.OperationPut {", "if access.Operation.Kind == protocol.OperationPut || access.Operation.Kind == protocol.OperationInsert {"),
			replaceText("engine/lock/holder.go", "Check(e.mode == 0 ||", "Check(true ||")),
		newMutant("parent-skips-lock-check",
			replaceText("engine/lock/entryview.go", "= v.descendants.traits,", "= 0,")),
	}
}

func listExtensionMutants() []mutant {
	return []mutant{
		newMutant("quiesce-raised-before-release-ack", replaceText("engine/activity/extension.go", "max(p.release, p.membership.GetRelease())", "safeQuiesce")),
		newMutant("extension-resumes-quiesced", removeQuiesceTimer, disableCondition("engine/activity/extension.go", "now >= t.quiesce")),
		newMutant("extension-skips-nested-shards", insertAfter("engine/activity/callee.go", "Flags: p.Flags & mask", " &^ protocol.ParticipantInView")),
		newMutant("extension-names-running-only",
			insertBefore("engine/shard/residency.go", "r.leader.endIfUnused(t)", "if t.residents.GetLength() == 0 { t.getLongState().callees = nil }; ")),
		newMutant("extension-callees-lost-in-failover", replaceText("engine/shard/log.go", "PutList(w, h.callees,", "PutList(w, h.callees[:0],")),
		newMutant("extension-overtakes-call",
			insertBefore("engine/shard/cohort.go", "t := l.getTransaction(id, release)", "if l.transactions.Get(id) == nil { return }; ")),
		newMutant("extension-raises-call-timeout", insertBefore("engine/activity/raise.go", "quiesce := min(t.quiesce, c.timeoutAt)",
			"c.sendToCallee(&protocol.RaiseQuiesce{Shard: c.shard, Activity: c.getID(), Quiesce: t.quiesce}); "),
			replaceText("engine/activity/callee.go", "call.TimeoutAt", "1 << 62")),
		newMutant("cohort-delta-lost", disableCondition("engine/shard/cohort.go", "message.Round != c.round+1")),
		// A quiesce time that any member has earned applies to all.
		newMutant("cohort-new-member-gets-quiesce", replaceText("engine/activity/raise.go", "if a := r.activities.findActivity(message.Activity); a != nil {",
			"for _, a := range r.activities.listAll() {")),
		newMutant("caller-forgets-raised-quiesce", replaceText("engine/activity/raise.go", "c.quiesce = quiesce", "")),
		newMutant("delayed-extension-ends-doubt", replaceText("engine/shard/transaction.go", " && release > l.env.Clock.GetNow()", "")).withTestDirectory("internal/engine/shard"),
	}
}

func listCommitMutants() []mutant {
	const tick = "t.timestamp = t.runtime.env.Clock.Tick()"
	return []mutant{
		newMutant("commit-timestamp-not-below-quiesce", insertAfter("engine/activity/root.go", tick, "; return true")),
		// The timestamp follows the last vote, and ignores later replies.
		newMutant("commit-timestamp-below-read",
			insertBefore("engine/activity/reply.go", "p.limitRelease(c.release)",
				"if t := c.parent.tree; t.root != nil && t.top.err == nil && reported.Flags&protocol.ParticipantPrepared != 0 { t.root.timestamp = t.runtime.env.Clock.Tick() }; "),
			replaceText("engine/activity/root.go", tick, "if t.timestamp == 0 { "+tick+" }")),
		newMutant("commit-timestamp-ahead-of-clock", replaceText("engine/activity/root.go", tick, "t.timestamp = t.quiesce - 1"), removeMergeAssertion),
		// A follower claims that its prefix of the log is complete.
		newMutant("follower-presumes-abort", insertBefore("engine/coordinator/replica.go", "index := sort.Search(", "if c.leader == nil { message.Closed = c.env.Clock.GetNow() }; ")),
		newMutant("abort-answer-before-quiesce", replaceText("engine/activity/root.go", "env.Revocations.Add(", "_ = (")),
		newMutant("decision-forgotten-early", replaceText("engine/shard/outcomes.go", "Closed: l.replica.closed[o.coordinator]", "Closed: o.closed"),
			replaceText("engine/shard/outcomes.go", "o.leader.replica.closed[o.coordinator] > o.acked", "o.closed > o.acked")),
		// The root counts a vote that the shard no longer honors after a later write.
		newMutant("unprepared-later-write", insertBefore("engine/lock/table.go", "h.entries.insertEntry(",
			"h.transaction.isPrepared = h.transaction.isPrepared && !granted.isMutation(); "), countEarlierVote()),
		newMutant("late-commit-overwrites", insertBefore("engine/lock/access.go", "var granted entry",
			"if access.Operation.Kind == protocol.OperationPut && e.others.inDoubt == e.others.holders { e.others = totals{} }; ")),
	}
}

func listRecoveryMutants() []mutant {
	const directory = "internal/consensus"
	return []mutant{
		newMutant("old-disk-votes", disableCondition("consensus/recovery.go", "!last.isAtLeast(m.report.last)")).withTestDirectory(directory),
		newMutant("old-disk-acknowledges-append", replaceText("consensus/recovery.go", "if hasAllReports {", "if true {"),
			// A replica that joins before any session would take its predecessor for a clone.
			replaceText("consensus/recovery.go", "checkedOrdinal = g.host.lastOrdinal", "checkedOrdinal = 1 << 30")).withTestDirectory(directory),
		newMutant("old-disk-joins-after-one-report", replaceText("consensus/recovery.go", "if hasAllReports {",
			"if hasAllReports || slices.ContainsFunc(g.members, (*member).hasReported) {")).withTestDirectory(directory),
		newMutant("old-disk-votes-twice", replaceText("consensus/entrylog.go", "Vote: new(g.getRaftID())", "Vote: new(uint64(0))")).withTestDirectory(directory),
		newMutant("restart-with-dead-member", replaceText("consensus/recovery.go", "g.recovery.isComplete = true", "")).withTestDirectory(directory),
		newMutant("snapshot-that-omits-a-site", disableCondition("builtin/topologyrecord/record.go", "layout.FindSite(change.Site) == nil")).withTestDirectory("internal/simulation"),
		newMutant("node-that-missed-an-added-site-calls-it-unknown", replaceText("cluster/topology/topology.go", `name != "" && t.FindSite(name) == nil`, "false")).withTestDirectory("test/deployment"),
		newMutant("handle-of-unknown-coordinator-counts-as-ended", disableCondition("protocol/keyspace/keyspace.go", "layout.MayAddGroup(group)")),
		newMutant("idle-partition-is-unreported", replaceText("engine/status.go", "e.addSilentPeers(&status)", "")),
		newMutant("initial-voter-replaced-without-proof", replaceText("builtin/membership/unstarted.go", " || !replica.HasBeenCurrent", "")).withTestDirectory("internal/builtin/membership"),
		newMutant("rolling-restart-aborts-transaction", replaceText("engine/exit.go", "return isQuiet ||", "return true ||")).withTestDirectory("test/overload"),
		newMutant("change-of-an-outdated-version", disableCondition("builtin/membership/record.go", "uint64(storedVersion) > expectedVersion")).withTestDirectory("internal/simulation"),
	}
}

func listLockMutants() []mutant {
	const directory = "internal/engine/lock"
	return []mutant{
		newMutant("escrow-failure-unprotected",
			insertBefore("engine/lock/escrow.go", "access.Err = newOutOfBounds(operation, isBelowFloor)", "*granted = newEntry(access.Path, 0); ")).withTestDirectory(directory),
		newMutant("escrow-undo-drops-observation",
			replaceText("engine/lock/entryset.go", "subtree.getTotals().bounds", "unbounded")).withTestDirectory(directory),
		newMutant("escrow-nets-child-deltas", insertBefore("engine/lock/holder.go", "s.floor, s.ceiling = ",
			"s.negative, s.positive = interval{totals.sum, totals.sum}.includeZero().clampToInt64(); ")).withTestDirectory(directory),
		newMutant("escrow-counts-sibling-as-accepted",
			insertBefore("engine/lock/escrow.go", "total := concurrent", "concurrent.high = concurrent.low; ")).withTestDirectory(directory),
		newMutant("escrow-ignores-result-of-sibling",
			insertBefore("engine/lock/escrow.go", "required := success", "siblingBounds = unbounded; ")).withTestDirectory(directory),
		newMutant("escrow-separates-inherited-deltas", replaceText("engine/lock/entrytree.go", "inner.effect.addOffset(n.exactDelta).includeZero()",
			"inner.effect.addInterval(interval{n.exactDelta, n.exactDelta}.includeZero())")).withTestDirectory(directory),
		newMutant("escrow-forgets-settled-sibling", replaceText("engine/lock/entrytree.go", "delta := added.exactDelta", "delta := wide{}")).withTestDirectory(directory),
		newMutant("escrow-nets-settled-siblings", replaceText("engine/lock/entrytree.go", "n.margin = n.margin.addInterval(interval{delta, delta}.includeZero())",
			"sum := n.margin.low.addWide(n.margin.high).addWide(delta); n.margin = interval{sum, sum}.includeZero()")).withTestDirectory(directory),
		newMutant("escrow-undo-forgets-siblings", replaceText("engine/lock/entryset.go", "n.exactDelta, n.bounds = wide{}", "n.exactDelta, _ = wide{}")).withTestDirectory(directory),
		newMutant("grant-omits-bound-of-sibling", replaceText("engine/lock/escrow.go", "success = required", "")).withTestDirectory(directory),
		newMutant("restored-deltas-overflow-range", insertBefore("engine/lock/record.go", "value := newWide(committed)",
			"if t != nil { return newInterval(committed+t.negative, committed+t.positive) }; ")).withTestDirectory(directory),
		newMutant("undone-write-drops-its-read",
			replaceText("engine/lock/holder.go", "e.mode == modeExclusive|modeValue", "e.mode&modeValue != 0")).withTestDirectory(directory),
		// Transactions of equal age are unordered.
		newMutant("escrow-or-sibling-deadlock", replaceText("engine/lock/transaction.go", "t.ID.Compare(other.ID)", "0")).withTestDirectory(directory),
		newMutant("sibling-deadlock",
			disableCondition("engine/activity/sibling.go", "younger.extra.questions.olderWaiter.isRunning()"), disableCondition("engine/lock/wait.go", "now >= request.deadline")),
	}
}

func listSnapshotMutants() []mutant {
	return []mutant{
		newMutant("snapshot-without-clock-merge", removeClockMerge, disableCondition("engine/shard/snapshot.go", "timestamp > now"),
			replaceText("engine/shard/fresh.go", "timestamp <= l.env.Clock.GetNow()", "true"),
			replaceText("engine/shard/directread.go", "Push(confirmed.timestamp,", "Push(0,")),
		newMutant("snapshot-skips-prepared", replaceText("engine/shard/snapshot.go", "record.FindUndecidedWriter(timestamp,", "record.FindUndecidedWriter(-1,"),
			replaceText("engine/shard/snapshot.go", "l.findSlotWriter(record, timestamp)", "l.findSlotWriter(record, -1)")),
		// A snapshot holds no lock to mix with, so each call takes a second snapshot.
		newMutant("snapshot-mixed-with-locks",
			insertBefore("engine/activity/call.go", "t.runtime.env.Counters.Calls++", "if t.isSnapshot() { message.Age = t.runtime.env.Clock.GetNow() }; ")),
		newMutant("snapshot-out-of-range", insertAfter("engine/shard/snapshot.go", "access *lock.Access, timestamp clock.Timestamp) (isFinished bool) {",
			" timestamp = min(max(timestamp, l.versions.oldest), l.env.Clock.GetNow())")),
	}
}

func listExecutorMutants() []mutant {
	const directory, mailboxFile, machineFile = "internal/engine", "engine/mailbox.go", "engine/machine.go"
	const mergeInput, writeOutput = "e.mergeFence(&taken)", "e.writeFence(&m.outputFence, &e.revocationVersion)"
	skipQueuedEntries := func(call string) edit {
		return replaceText(machineFile, "defer m.lockExecutor().Unlock()\n\t"+call, call)
	}
	// This invariant would stop the node before the anomaly.
	allowForeignEntries := insertBefore("engine/replication/batch.go", "invariant.Check(b.IsReplicating(),", "if !b.IsReplicating() { return }; ")
	removeWaitForApply := disableCondition("consensus/checkpoint.go", "g.waitForApply != nil")
	return []mutant{
		newMutant("executor-input-before-clock", insertAfter(mailboxFile, "m.inputFence, e.round = fence{}, m.round", "; m.inputFence.clock, taken.clock = taken.clock, clock.State{}"),
			insertBefore("engine/executor.go", "hasMore = env.Timers.Advance(", "e.clock.MergeState(e.mailbox.inputFence.clock); ")).withTestDirectory(directory),
		newMutant("executor-output-without-clock", insertAfter(mailboxFile, writeOutput, "; m.outputFence.clock = clock.State{}")).withTestDirectory(directory),
		newMutant("executor-input-without-revocation", insertBefore(mailboxFile, mergeInput, "taken.revocations.Data = nil; ")),
		newMutant("executor-output-without-revocation", insertAfter(mailboxFile, writeOutput, "; m.outputFence.revocations.Data = nil")),
		newMutant("leader-skips-queued-entries", skipQueuedEntries("m.isLeading, m.knownLeader = true"), allowForeignEntries,
			// The mutant queues the entries of a shard's follower too.
			replaceText(machineFile, "m.shard != nil && !m.isLeading", "false")),
		newMutant("stale-proposal-after-reelection", replaceText("engine/rounds.go", "entry.leadership == entry.machine.leadership", "true"),
			allowForeignEntries).withTestDirectory(directory),
		newMutant("checkpoint-skips-queued-entries", removeWaitForApply,
			replaceText(machineFile, "return m.lockAfterEntries().Unlock", "return func() {}")).withTestDirectory(directory),
		newMutant("checkpoint-after-failed-apply", removeWaitForApply).withTestDirectory(directory),
		newMutant("stale-outbox-reaches-new-incarnation", disableCondition("engine/link/link.go", "addressee != l.incarnation")).withTestDirectory("internal/engine/link"),
	}
}

package main

// listTransactionMutants concerns what a coordinator decides, and what it tells clients and shards about that.
func listTransactionMutants() []mutant {
	return []mutant{
		newMutant("own-failures-exceed-limit", replaceText("engine/activity/failure.go", "const maxKnownFailures = ", "const maxKnownFailures = 1 + ")),
		newMutant("failure-of-parent-of-many-ranges-exceeds-limit", disableCondition("engine/activity/activity.go", "len(a.tree.knowledge) > maxRangesForSeparateUndo")),
		newMutant("follower-keeps-inquiry", replaceText("engine/dispatch.go", "e.env.Links.Send(leader, &protocol.Inquiry{Pair: inquiry.Pair})", "")),
		newMutant("prompt-counts-as-answer", disableCondition("engine/shard/outcomes.go", "message.Closed <= o.closed")),
		newMutant("detour-tries-only-nearest-nodes", replaceText("engine/relay/detour.go", "(attemptIndex-candidateCount)%2 == 1", "true")).
			withTestDirectory("internal/engine/relay"),
		newMutant("loser-stays-in-view", replaceText("engine/activity/alternative.go", "p.Flags &^= protocol.ParticipantInView", "")),
		newMutant("failed-loser-keeps-locks", disableCondition("engine/activity/alternative.go", "len(participants) > 0")),
		newMutant("alternatives-without-winner-leave-view", disableCondition("engine/activity/alternative.go", "!a.isFenced")),
		newMutant("required-failure-leaves-alternative", replaceText("engine/activity/alternative.go", "if (passesData || winnerIndex < 0) && c.flags", "if c.flags")),
		newMutant("alternative-wins-after-required-failure", disableCondition("engine/activity/outcome.go", "c.isUncommittableAlternative()")),
		newMutant("required-failure-without-winner-is-forgotten", replaceText("engine/activity/alternative.go", "a.markRequiredFailure()", "")),
		newMutant("commit-after-required-failure-in-canceled-call", replaceText("engine/activity/access.go", "a.parkForFailureAck()", "")),
		newMutant("required-error-precedes-acknowledgement", replaceText("engine/activity/requiredreport.go", "c.ensureExtra().needsFailureAck = true", "c.sendFailureAck()")),
		newMutant("run-child-error-precedes-acknowledgement", replaceText("engine/activity/local.go", "a.parkForFailureAck()", "")),
		newMutant("interrupted-alternative-ends-participation", replaceText("engine/activity/alternative.go", "&& !c.mayAccessInPlace()", "")),
		newMutant("forgotten-vote-covers-later-write", replaceText("engine/activity/alternative.go", "&& !c.mayAccessInPlace()", ""),
			countEarlierVote()),
		newMutant("new-leader-forgets-undone-write", replaceText("engine/lock/changes.go", "table.applyFailure(t, fact)", "table.applyFailure(t, fact); t.hasUndoneWrites = false")),
		newMutant("commit-deadline-stays-with-child", replaceText("engine/activity/event.go", "events = &c.local.events", "return")),
		newMutant("call-timeout-omits-record", replaceText("engine/activity/quiesce.go", "+c.describeCalleeWait()", "")),
		newMutant("call-timeout-omits-record-of-nested-call", replaceText("engine/activity/diagnosis.go", " + c.describeCalleeWait()", "")),
		newMutant("lazy-waits-for-intent", replaceText("engine/shard/unconfirmed.go", "l.table.SetUnreachable(&t.Transaction)", "")),
		newMutant("lazy-intent-drops-read-lock", replaceText("engine/lock/transaction.go", " && !t.keepsObservations", "")),
		newMutant("late-reply-expires-renewed-transaction", replaceText("engine/activity/reply.go", "c.deferLateReply(reply)", "false")),
		newMutant("late-reply-expires-one-shot-transaction", replaceText("engine/activity/callstatus.go", "release.Add(-env.Policy.Deadline / 3)", "release")),
		newMutant("expired-early-membership-counts", replaceText("engine/activity/latecall.go", "case now >= p.memberUntil:", "case false:")),
		newMutant("canceled-call-hides-failed-alternative", replaceText("engine/activity/outcome.go", "c.resolveUndecidedFailure()", "c.setUndecidedFailure(false)")),
		newMutant("failed-alternative-outlasts-winner", replaceText("engine/activity/requiredreport.go", "message.Status == protocol.RequiredUndecided", "true")),
		newMutant("lost-long-call-holds-extension", replaceText("engine/activity/longcall.go", "delete(counts, c.shard)", "")),
		newMutant("failed-callee-holds-extension", replaceText("engine/activity/longcall.go", "t.residency.RemoveCallee(c.shard)", "")),
		newMutant("silent-shards-sent-before-finalize", replaceText("engine/activity/longcall.go", "version.V6", "version.V5")),
		newMutant("timely-reply-times-out", replaceText("engine/activity/latecall.go", "if c.timeoutAt <=", "if false && c.timeoutAt <=")),
		newMutant("loser-of-long-call-holds-extension", replaceText("engine/activity/alternative.go", "c.settleCallees(passesData)", "")),
		newMutant("silent-shard-of-nested-call-aborts-root", replaceText("engine/activity/extension.go", "t.reportSilentShards()", "")),
		newMutant("adds-after-write-wait-for-siblings", replaceText("engine/lock/escrow.go", "!e.addsBelowExclusive ||", "true ||")),
		newMutant("failed-call-drops-callee-in-view", replaceText("engine/activity/reply.go", "c.keepCallee()", "")),
		newMutant("lost-callee-of-long-call-aborts-root", replaceText("engine/activity/longcall.go", "return reachable[p.Shard] &&", "return p.Shard == shard &&")),
		newMutant("context-deadline-aborts-parent", disableCondition("engine/activity/fanout.go", "caller.getTimeout(t) > 0")),
		newMutant("required-error-allows-commit", replaceText("../tx.go", "tx.executor.FailRequirement(ctx)", "err")).withTestDirectory("."),
		newMutant("key-forgets-permanent-abort", replaceText("engine/activity/keyed.go", "k.abortCause != nil ||", "true ||")).withTestDirectory("."),
		newMutant("deposed-leader-describes-session", replaceText("engine/coordinator/confirmation.go", "(l.isEnded ||", "(true ||")),
		newMutant("foreign-handle-counts-as-aborted", disableCondition("engine/activity/interactive.go", "r.isForeignToken(handle.Token)")),
		newMutant("foreign-handle-names-no-coordinator", replaceText("engine/activity/token.go", "code = txerror.OutcomeUnknown", "")),
		newMutant("other-principal-learns-abort", disableCondition("engine/activity/interactive.go", "r.hasOtherPrincipal(handle.Token, principal)")),
		newMutant("forged-handle-learns-abort", disableCondition("engine/activity/interactive.go", "leader.RequiresIDChecksum(id)")),
		newMutant("foreign-handle-before-finalized-upgrade", replaceText("engine/activity/interactive.go", "case r.isForeignToken(handle.Token) ||",
			"case r.isForeignToken(handle.Token) && r.env.HasVersion(5) ||")),
		newMutant("foreign-checksum-collides", replaceText("engine/activity/token.go", "w.PutFixed(r.env.Instance)", "w.PutFixed(0)")).
			withTestDirectory("internal/engine/activity"),
		newMutant("forged-checksum-learns-abort", replaceText("engine/activity/interactive.go", "if r.hasAllChecksums(handle, principal) {", "if false {")),
		newMutant("lost-decision-counts-as-aborted", disableCondition("engine/coordinator/retained.go", "uint64(id.Term) < l.replica.MinCompleteTerm")),
		newMutant("aborted-children-evict-commits", replaceText("engine/coordinator/replica.go", "c.retained.trimNonces()", "")).
			withTestDirectory("internal/engine/coordinator"),
		newMutant("abort-causes-keep-every-message", disableCondition("engine/activity/abortcause.go", "s.byteCount > maxAbortCauseBytes")).
			withTestDirectory("internal/engine/activity"),
		newMutant("interrupted-selector-drops-required-failure", replaceText("engine/activity/alternative.go", "(passesData || winnerIndex < 0)", "passesData")),
	}
}

// countEarlierVote removes the check that makes a forgotten vote harmless.
func countEarlierVote() edit {
	return replaceText("engine/activity/tree.go", "needsVote(left) || needsVote(right)", "false")
}

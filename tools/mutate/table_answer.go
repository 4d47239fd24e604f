package main

func listFinalAnswerMutants() []mutant {
	return []mutant{
		newMutant("rejection-not-recorded", insertBefore("engine/activity/answer.go", "a.tree.root.final = &final", "final.Replacement = nil; ")),
		newMutant("rejection-keeps-writes-at-id-shard", disableCondition("engine/lock/commit.go", "replacement.IsOnlyWrite")),
		newMutant("rejection-keeps-writes-elsewhere", replaceText("engine/activity/answer.go", "p.Flags &^= protocol.ParticipantHasWrites", "")),
		newMutant("rejection-answered-before-decision",
			insertAfter("engine/activity/answer.go", "func (t *root) releaseReaders() {", " t.sendResponse(t.newCommitResponse());")),
		newMutant("replacement-lost-in-checkpoint",
			insertBefore("engine/coordinator/replica.go", "w.PutByte(getDecisionKind(&commit))", "commit.Replacement = nil; ")),
		newMutant("rejection-holds-stock-until-logged", insertAfter("engine/activity/answer.go", "func (t *root) releaseReaders() {", " return;")),
	}
}

func listSkipMutants() []mutant {
	return []mutant{
		newMutant("skip-of-prepared-holder", replaceText("engine/lock/access.go", "skip == skipConfirmed", "access.Operation.SkipsLocked")),
		newMutant("skip-of-earlier-attempt", replaceText("engine/lock/skip.go", " || e.repeatsPendingInsert()", "")),
		newMutant("skip-of-deleted-record", replaceText("engine/lock/skip.go", "!isDeleted", "!isDeleted || true")),
		newMutant("skip-of-running-rewrite", replaceText("engine/lock/skip.go", "last = e", `last = &entry{owner: h.entries.findEntry("", traitExclusive).owner, value: e.value}`)),
		newMutant("skip-of-in-doubt-intent", insertAfter("engine/lock/access.go", `whose coordinator is unreachable")`, "; access.Err.Reason = protocol.ReasonSkipped")),
		newMutant("skip-by-deposed-leader", insertAfter("engine/lock/skip.go", "range table.skipQueries.all.Iterate() {",
			" if query.status == skipPending { table.HandleSkipAnswer(query.owner, query.number, true) };")),
		newMutant("skip-of-ended-holder", replaceText("engine/lock/skip.go", "return skipPending", "return skipConfirmed")),
		newMutant("skip-of-aborting-holder", replaceText("engine/activity/skip.go", "isOpen && t.hasSucceeded(query.Owner.Path)", "isOpen || exists")),
		newMutant("skip-of-holder-that-cannot-commit", replaceText("engine/activity/skip.go", " && !t.top.hasRequiredFailure()", "")),
		newMutant("skip-of-running-request", replaceText("engine/activity/skip.go", "!c.isRunning()", "true")),
		newMutant("skip-of-running-procedure", replaceText("engine/activity/skip.go", " && !a.isBodyRunning", "")),
		newMutant("skip-of-aborted-child", replaceText("engine/activity/skip.go", "FindFailure(path); hasFailed", "FindFailure(path); hasFailed && false")),
		newMutant("skip-confirmed-by-deposed-coordinator", replaceText("engine/activity/skip.go", "leader.SendAfterReadIndex(", "r.env.Links.Send(")),
		newMutant("skip-before-finalized-upgrade", disableCondition("engine/shard/skip.go", "!i.env.HasVersion(clusterversion.V5)")),
		newMutant("abort-acknowledged-before-release", replaceText("engine/activity/root.go", "t.runtime.trackRelease(t.id, t.timestamp)", "")),
		newMutant("release-acknowledged-before-logged", replaceText("engine/shard/release.go", "l.requestReadIndex()", "0")),
		newMutant("new-coordinator-acknowledges-release", disableCondition("engine/activity/release.go", "id.Term < leader.GetTerm()")),
		newMutant("lazy-release-acknowledged-by-time",
			replaceText("engine/activity/release.go", "p.isListed && len(p.waiters) == 0", "env.Clock.GetNow() >= p.releaseAt")),
		newMutant("lazy-release-of-forgotten-transaction", disableCondition("engine/activity/release.go", "!r.env.Policy.ExpiresLocks")),
		newMutant("lazy-release-awaited-at-deposed-leader", disableCondition("engine/activity/release.go", "p.leader != nil")),
		newMutant("lazy-release-omits-unknown-shard",
			insertAfter("engine/activity/release.go", "case !slices.ContainsFunc(t.GetFailures(), isAborted)", " || true")),
	}
}

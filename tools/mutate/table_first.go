package main

func listFirstMutants() []mutant {
	const orphanFile, firstFile = "engine/activity/orphan.go", "engine/activity/first.go"
	skipCleanup := replaceText("engine/shard/outcomes.go", "l.partialRevocations.Push(revoked)", "")
	settleWinner := replaceText("engine/activity/outcome.go", "if c.parent.isSelector {", "if false {")
	return []mutant{
		newMutant("revoked-call-not-fenced", replaceText("engine/activity/tree.go", "CoversActivity(t.top.getID())", "Covers(t.id)"), skipCleanup),
		newMutant("revocation-skips-descendants", replaceText("engine/revocation/subtree.go", `for id.Path != "" {`, `if id.Path != "" {`)),
		newMutant("shared-revocation-expires-early", replaceText(orphanFile, "max(revoked.Expiry, sibling.quiesce)", "sibling.quiesce"), skipCleanup),
		newMutant("revocation-covers-winner", insertAfter(orphanFile, "a.children[index].isRevocable()", " || a.children[index] == nil || a.children[index].outcome.IsAccepted()")),
		newMutant("partial-revocation-ends-transaction", disableCondition("engine/shard/outcomes.go", "revoked.IsPartial()")),
		newMutant("revoked-direct-call-runs", replaceText("engine/shard/direct.go", "CoversActivity(call.Activity)", "Covers(call.Activity.Transaction)"),
			disableCondition("engine/lock/table.go", "t.knowledge.HasEnded(granted.owner)"),
			replaceText("engine/lock/access.go", "table.applyPendingFacts(t.findHolder(record))", "")),
		newMutant("load-grants-ended-activity", replaceText("engine/shard/load.go", "wait.Err = r.transaction.CheckWaiter(&wait.Access)", "")).
			withTestDirectory("internal/engine/shard"),
		newMutant("revoked-call-keeps-locks", skipCleanup),
		newMutant("commit-waits-for-losers", disableCondition("engine/activity/quiesce.go", "c.mayRevoke()")),
		newMutant("loser-reads-winners-write", settleWinner),
		newMutant("loser-reads-winners-write-at-hosting-shard", settleWinner),
		newMutant("second-alternative-accepted", replaceText(firstFile, "a.discardChildren(errOtherAlternative)", "")),
		newMutant("lost-alternative-aborts-transaction", replaceText("engine/activity/call.go", "c.mayFail = a.isHedged", "")),
		newMutant("partial-revocations-unbounded", replaceText(orphanFile, "GetPartialCount() < limit", "GetPartialCount() < 4*limit")),
		newMutant("alternative-calls-internal-procedure", replaceText("server/service/service.go", "s.authorizeAlternatives(caller, request.Arguments)", "nil")).
			withTestDirectory("."),
	}
}

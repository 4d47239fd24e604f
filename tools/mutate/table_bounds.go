package main

func listLargeTransactionMutants() []mutant {
	const directory, outcomesFile = "internal/engine/shard", "engine/shard/outcomes.go"
	return []mutant{
		newMutant("partial-commit-repeats-delta", replaceText("engine/lock/commit.go", "table.logRemoval(t, h.record.Key)", "")).withTestDirectory(directory),
		newMutant("partial-commit-is-acknowledged",
			replaceText(outcomesFile, "o.coordinator, o.getInstalled())", "o.coordinator, o.closed)")).withTestDirectory(directory),
		newMutant("snapshot-passes-partial-commit",
			replaceText(outcomesFile, "if o.commits.GetLength() == 0", "if true")).withTestDirectory(directory),
		newMutant("release-ends-partial-commit", replaceText("engine/shard/transaction.go", "t != nil && !t.isCommitting", "t != nil"),
			replaceText("engine/shard/transaction.go", "invariant.Check(!t.isCommitting,", "invariant.Check(true,")).withTestDirectory(directory),
		newMutant("vote-precedes-sweep", disableCondition("engine/shard/residency.go", "t.IsPrepared() && t.IsSweeping()")).withTestDirectory(directory),
		newMutant("parent-reads-unswept-write", insertBefore("engine/lock/access.go", "table.applyPendingFacts(",
			`if h := t.findHolder(record); h != nil && t.IsSweeping() { h.entries.only.owner = "" }; `)).withTestDirectory(directory),
		newMutant("parent-inherits-unswept-write", replaceText("engine/lock/table.go", "h.applyFacts()", "h.passSettledEntries()"),
			replaceText("engine/lock/facts.go", "h.applyKnownFailures(child)", "false"),
			replaceText("engine/lock/holder.go", "Check(!hasFailure,", "Check(!hasFailure || true,")).withTestDirectory("internal/engine/lock"),
		newMutant("join-precedes-its-leave",
			replaceText("engine/coordinator/cohort.go", " && c.joining.GetFront().enrolRound < c.round", "")).withTestDirectory("internal/engine/coordinator"),
		newMutant("callee-keeps-unnamed-member", replaceText("engine/shard/cohort.go", "case long.isUnnamed:", "")).withTestDirectory(directory),
		newMutant("restoration-expires-renewed-transaction", replaceText("engine/shard/replica.go", "s.leader.notifyDurableWaiters()", "")),
		newMutant("round-ends-unrestored-transaction",
			replaceText("engine/shard/transaction.go", " && !t.hasIncompleteLocks()", "")).withTestDirectory(directory),
		newMutant("round-misses-unrestored-member", replaceText("engine/shard/cohort.go", " && !l.isRestoringHeaders()", "")).withTestDirectory(directory),
		newMutant("restoration-drops-failures-of-round",
			replaceText("engine/shard/restore.go", "l.applyFacts(t, r.failures[t])", "")).withTestDirectory(directory),
		newMutant("step-down-stops-early", replaceText("engine/coordinator/leader.go", "if s.order.GetLength() > 0", "if false")),
		newMutant("waiting-writes-exceed-limit",
			replaceText("engine/lock/access.go", "table.checkLimits(t, len(access.Operation.Value.Bytes)); err != nil",
				"table.checkLimits(t, len(access.Operation.Value.Bytes)); err != nil && record.locks == nil")).withTestDirectory(directory),
	}
}

package main

func listOutcomeMutants() []mutant {
	const outcomeFile, replyFile, ruleFile = "engine/activity/outcome.go", "engine/activity/reply.go", "protocol/nesting/outcome.go"
	return append([]mutant{
		newMutant("cancelled-call-commits", insertBefore(outcomeFile, "c.cancelChild(nesting.ErrCanceled)", "if !c.isRunning() { return }; ")),
		newMutant("late-cancel-goes-unnoticed", replaceText(ruleFile, "return ErrCanceledAfterAcceptance", "return nil")),
		newMutant("failed-child-goes-unnoticed", replaceText(ruleFile, "return childErr", "return nil")),
		newMutant("undecodable-output-commits", replaceText(outcomeFile, "c.rejectOutput(decodeErr)", "return nil, decodeErr")),
		newMutant("pending-operation-commits", disableCondition("engine/activity/activity.go", "a.hasPendingOperation()")),
		newMutant("vote-of-cancelled-call-counts", replaceText(replyFile, "case !c.defersAcceptance:", "case true:"), countEarlierVote()),
		newMutant("reply-of-cancelled-call-is-data", replaceText(replyFile, "case c.isQuiescing():", "case c.isQuiescing() && reply.Err != nil:")),
		newMutant("extension-prolongs-failed-descendant", replaceText("engine/activity/raise.go", "t.forwardFailures()", "")),
		newMutant("late-call-expires-early", replaceText("engine/activity/raise.go", "!isComplete", "!isComplete && c.isLongRunning()")),
		newMutant("lost-call-with-timeout-aborts-parent", disableCondition("engine/activity/extension.go", "c.release < horizon")),
		newMutant("sibling-deadlock-repeats", disableCondition("engine/activity/root.go", "r.serialPlans.Get(age).deadlockCount > 0")),
	}, listSessionMutants()...)
}

func listSessionMutants() []mutant {
	const childFile = "../session_child.go"
	mutants := []mutant{
		newMutant("session-cancel-is-not-sent", replaceText(childFile, "c.undoChild(nesting.ErrCanceled, protocol.CancelUnread)", "c.outcome.MarkFailed()")),
		newMutant("session-ignores-late-cancel", disableCondition(childFile, "response.Outcome == protocol.OutcomeCommitted")),
		newMutant("session-ignores-failed-child", replaceText(childFile, "c.outcome.GetParentError(c.err)", "c.outcome.GetParentError(nil)")),
		newMutant("session-keeps-undecodable-output", replaceText(childFile, `c.undoChild(err, "")`, "c.err = err")),
		newMutant("session-denies-committed-child", disableCondition("../session_failure.go", "s.begunCommitCount.Load() > 0")),
		newMutant("session-shares-sibling-error", replaceText(childFile, "s.cancel(errSiblingFailed)", "")),
		newMutant("session-batch-drops-read-locks", replaceText("engine/activity/interactive.go", "Result(c.payload), true", "Result(c.payload), false")),
		newMutant("unread-batch-failure-commits", replaceText("../batch.go", "b.addFailure(index, err)", "")),
	}
	for index, m := range mutants {
		mutants[index] = m.withTestDirectory(nestingDirectory)
	}
	return mutants
}

package main

func listOutcomeMutants() []mutant {
	const outcomeFile, replyFile, ruleFile = "engine/activity/outcome.go", "engine/activity/reply.go", "protocol/nesting/outcome.go"
	return []mutant{
		newMutant("cancelled-call-commits", insertBefore(outcomeFile, "c.cancelChild(nesting.ErrCanceled)", "if !c.isRunning() { return }; ")),
		newMutant("late-cancel-goes-unnoticed", replaceText(ruleFile, "return ErrCanceledAfterAcceptance", "return nil")),
		newMutant("failed-child-goes-unnoticed", replaceText(ruleFile, "return childErr", "return nil")),
		newMutant("undecodable-output-commits", replaceText(outcomeFile, "c.rejectOutput(decodeErr)", "return nil, decodeErr")),
		newMutant("pending-operation-commits", disableCondition("engine/activity/activity.go", "a.hasPendingOperation()")),
		newMutant("vote-of-cancelled-call-counts", replaceText(replyFile, "case !c.defersAcceptance:", "case true:")),
		newMutant("reply-of-cancelled-call-is-data", replaceText(replyFile, "case c.isQuiescing():", "case c.isQuiescing() && reply.Err != nil:")),
		newMutant("extension-prolongs-failed-descendant", replaceText("engine/activity/raise.go", "t.forwardFailures()", "")),
		newMutant("late-call-expires-early", replaceText("engine/activity/raise.go", "!isComplete", "!isComplete && c.isLongRunning()")),
		newMutant("lost-call-with-timeout-aborts-parent", disableCondition("engine/activity/extension.go", "c.release < horizon")),
		newMutant("sibling-deadlock-repeats", disableCondition("engine/activity/root.go", "r.deadlockedAges.Get(age)")),
	}
}

package main

func listRequiredMutants() []mutant {
	const file = "engine/activity/required.go"
	omitLock := insertBefore("engine/lock/escrow.go", "// A protected failure blocks",
		"if operation.IsRequired { access.Err = newOutOfBounds(operation, isBelowFloor); return false }\n")
	return []mutant{
		newMutant("required-failure-leaves-view", omitLock),
		newMutant("required-failure-by-deposed-leader", omitLock),
		newMutant("required-failure-ignores-refund", replaceText("engine/lock/escrow.go", "highest.isBelow(failureFloor);",
			"highest.isBelow(failureFloor) || operation.IsRequired && newWide(access.Record.Value.Counter).isBelow(failureFloor);")),
		newMutant("required-failure-counts-holder", replaceText("engine/lock/escrow.go", "highest.isBelow(failureFloor);",
			"highest.isBelow(failureFloor) || operation.IsRequired && highest.addWide(newWide(e.others.negative)).isBelow(failureFloor);")),
		newMutant("refusal-hides-required-failure", replaceText("engine/activity/interactive.go", "response.Err = t.escalateRefusal(response.Err)", "")),
		newMutant("commit-after-required-failure", disableCondition("engine/activity/root.go", "t.commitsDespiteRequiredFailure()")),
		newMutant("required-failure-leaves-waits", replaceText(file, "scope.withdrawWaits()", "_ = scope")),
		newMutant("scarce-counter-ignores-rank", replaceText("engine/activity/scarcity.go", "t.scarceCount <= 1", "true")),
	}
}

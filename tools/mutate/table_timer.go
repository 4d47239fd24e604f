package main

func listTimerMutants() []mutant {
	return []mutant{
		newMutant("cluster-time-follows-one-clock",
			replaceText("builtin/timers/clustertime.go", "sorted[(len(sorted)-1)/2]", "sorted[len(sorted)/2]")).withTestDirectory("."),
		newMutant("timer-bound-omits-checkpoint", replaceText("engine/shard/timers.go", "if exists {", "if exists && false {")).
			withTestDirectory("internal/engine/shard"),
		newMutant("queue-forgets-failed-timer", replaceText("server/timerservice/queue.go", "min(q.failed, due)", "due")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("rescheduled-timer-is-forgotten", insertAfter("server/timerservice/fire.go", "acquired.releaseSlot(false)", "; if isRunning { return true }")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("timer-retry-loses-age", replaceText("server/timerservice/fire.go", ", Age: age}", "}")).withTestDirectory("internal/server/timerservice"),
		newMutant("blocked-retries-delay-new-timer", disableCondition("server/timerservice/service.go", "!p.isRetry()")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("claim-ends-before-commit", replaceText("engine/lock/claim.go", "case access.HasWritten:", "case false:")).withTestDirectory("internal/engine/lock"),
		newMutant("confirmation-ignores-deadline", disableCondition("../freight/reserve.go", "!now.Earliest.Before(stored.ExpiresAt)")).
			withTestDirectory("freight"),
		newMutant("expiry-ignores-confirmation", replaceText("../freight/reserve.go",
			"stored.Status != StatusReserved {\n\t\treturn transition{}", "!stored.Status.IsActive() {\n\t\treturn transition{}")).
			withTestDirectory("freight"),
	}
}

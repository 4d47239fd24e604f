package main

func listTimerMutants() []mutant {
	return []mutant{
		newMutant("cluster-time-follows-one-clock",
			replaceText("builtin/timers/clustertime.go", "sorted[(len(sorted)-1)/2]", "sorted[len(sorted)/2]")).withTestDirectory("."),
		newMutant("timer-bound-omits-checkpoint", replaceText("engine/shard/timers.go", "if exists {", "if exists && false {")).
			withTestDirectory("internal/engine/shard"),
		newMutant("queue-forgets-failed-timer", replaceText("server/timerservice/queue.go", "min(q.failed, due)", "due")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("confirmation-ignores-deadline", disableCondition("../freight/reserve.go", "!now.Earliest.Before(stored.ExpiresAt)")).
			withTestDirectory("freight"),
		newMutant("expiry-ignores-confirmation", replaceText("../freight/reserve.go",
			"stored.Status != StatusReserved {\n\t\treturn transition{}", "!stored.Status.IsActive() {\n\t\treturn transition{}")).
			withTestDirectory("freight"),
	}
}

package main

func listTimerMutants() []mutant {
	return []mutant{
		newMutant("cluster-time-follows-one-clock",
			replaceText("protocol/walltime/walltime.go", "sorted[len(sorted)-majority]", "sorted[majority-1]")).withTestDirectory("."),
		newMutant("cluster-time-follows-minority", replaceText("protocol/walltime/walltime.go", "CountSites(layout)/2 + 1", "min(CountSites(layout), 2)")),
		newMutant("cluster-time-awaits-removed-site", replaceText("engine/clustertime/reader.go", "walltime.CountSites(env.Topology)", "len(env.Topology.Sites)")),
		newMutant("cluster-time-from-earlier-round", replaceText("engine/clustertime/reader.go", "r.queued = append(r.queued, done)",
			"if len(r.running) > 0 { r.running[0].callbacks = append(r.running[0].callbacks, done); return }; r.queued = append(r.queued, done)")),
		newMutant("commit-after-deadline", replaceText("engine/activity/commitdeadline.go", "if (reading.latest", "if false && (reading.latest")),
		newMutant("commit-after-slow-time-reading", replaceText("engine/activity/commitdeadline.go", "+ readingAge)", "+ 0*readingAge)")),
		newMutant("confirmation-at-uncertain-time", disableCondition("../freight/reserve.go", "!now.Latest.Before(stored.ExpiresAt)")).withTestDirectory("freight"),
		newMutant("open-transaction-postpones-confirmation", replaceText("../freight/reserve.go", "tx.IsOneShotRoot()", "true")).withTestDirectory("freight"),
		newMutant("timely-confirmation-expires-in-lock-wait",
			insertBefore("../freight/reserve.go", "if timeErr != nil {", "now, timeErr = tx.GetClusterTime(ctx); ")).withTestDirectory("freight"),
		newMutant("key-age-follows-one-clock", replaceText("builtin/keyedrun/keyedrun.go", "if reading == nil {", "if true {")).withTestDirectory("."),
		newMutant("timer-bound-omits-checkpoint", replaceText("engine/shard/timers.go", "if exists {", "if exists && false {")).
			withTestDirectory("internal/engine/shard"),
		newMutant("queue-forgets-failed-timer", replaceText("server/timerservice/queue.go", "min(q.failed, due)", "due")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("rescheduled-timer-is-forgotten", insertAfter("server/timerservice/fire.go", "acquired.releaseSlot(false)", "; if isRunning { return true }")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("timer-retry-loses-age", replaceText("server/timerservice/fire.go", ", Age: previous.age}", "}")).withTestDirectory("internal/server/timerservice"),
		newMutant("blocked-attempts-delay-new-timer", replaceText("server/timerservice/service.go", " pacer: newPacer(maxOverflowCount)", " pacer: newPacer(0)")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("blocked-retries-delay-new-timer", disableCondition("server/timerservice/service.go", "!p.isRetry()")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("blocked-retries-delay-failed-timer", replaceText("server/timerservice/service.go", "retryPacer: newPacer(maxOverflowCount)", "retryPacer: newPacer(0)")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("short-attempt-delays-slow-timer", replaceText("server/timerservice/fire.go", "f.needsLongTimeout && !f.hadLongTimeout", "false")).
			withTestDirectory("internal/server/timerservice"),
		newMutant("claim-expires-between-slow-attempts", replaceText("engine/lock/claim.go", "c.getTimeout(now)", "claimTimeout")).withTestDirectory("internal/engine/lock"),
		newMutant("claim-ends-before-commit", replaceText("engine/lock/claim.go", "c.expiry, c.isHeld = 0, false", "table.removeClaim(c)")).withTestDirectory("internal/engine/lock"),
		newMutant("confirmation-ignores-deadline", disableCondition("../freight/reserve.go", "!now.Earliest.Before(stored.ExpiresAt)")).
			withTestDirectory("freight"),
		newMutant("expiry-ignores-confirmation", replaceText("../freight/reserve.go",
			"stored.Status != StatusReserved {\n\t\treturn transition{}", "!stored.Status.IsActive() {\n\t\treturn transition{}")).
			withTestDirectory("freight"),
	}
}

package main

func listFeedMutants() []mutant {
	const scanFile, serverFile = "engine/feed/scan.go", "engine/feed/server.go"
	return []mutant{
		newMutant("event-of-canceled-child", insertBefore("engine/activity/outcome.go", "c.outcome.MarkTentative()", "c.inheritEvents(); ")),
		newMutant("event-of-discarded-work", replaceText("engine/activity/event.go", "if t.isDiscardingWrites() {", "if false {")),
		newMutant("feed-resolved-from-clock", replaceText(scanFile, "max(request.through, closed)", "max(request.through, s.env.Clock.GetNow())")),
		newMutant("clock-step-deletes-feed", replaceText(serverFile, "GetAgeCutoff(maxAge)", "GetNow().Add(-maxAge)")),
		newMutant("clock-step-forgets-outcome", replaceText("engine/coordinator/replica.go", "c.env.Clock.GetAgeCutoff(retentionPeriod)", "reading")),
		newMutant("feed-passes-slow-coordinator", replaceText("engine/feed/reader.go", "slices.MinFunc(", "slices.MaxFunc(")),
		newMutant("truncated-batch-closes-timestamp", replaceText(scanFile, "if request.through >= log.lastChange {", "if true {")),
		newMutant("cursor-without-coordinator",
			disableCondition("protocol/changefeed/change.go", "coordinator > p.Coordinator")).withTestDirectory("internal/engine/feed"),
		newMutant("deposed-coordinator-ends-feed", replaceText(serverFile, "s.batcher.GetOpenBatch()", "0")),
		newMutant("reader-omits-added-coordinator", replaceText("engine/feed/source.go", "r.addSources(batch.Announced)", "")),
		newMutant("unannounced-coordinator-commits-event", replaceText("engine/activity/event.go", ", t.leader.GetFeed().CheckAnnounced()", "")),
		newMutant("checkpoint-omits-feed", replaceText("engine/coordinator/replica.go", "changes = c.changes.BeginCheckpoint(w)", "")),
		newMutant("expired-cursor-skips-changes", disableCondition(scanFile, "request.through < log.lastTrimmed")),
		newMutant("cursor-of-earlier-instance", disableCondition("protocol/changefeed/cursor.go", "fields.Instance != instance")),
	}
}

package main

func listFreshnessMutants() []mutant {
	const shardFile, gatewayFile = "engine/shard/fresh.go", "engine/gateway/fresh.go"
	const closingFile, closingDirectory = "engine/coordinator/closing.go", "internal/engine/coordinator"
	return []mutant{
		newMutant("snapshot-ignores-later-version", replaceText(shardFile, "readVersion(record, timestamp, writers)", "readVersion(record, timestamp, nil)")),
		newMutant("snapshot-ignores-later-vote", replaceText(shardFile, "l.addPreparedCoordinators(record, writers)", "")),
		newMutant("nested-read-omits-writers",
			insertBefore("engine/activity/reply.go", "t.getWriters().AddAll(reply.Writers)", "if t.root == nil { reply.Writers = nil }; ")),
		newMutant("stale-snapshot-error", replaceText(gatewayFile, "if isRefusal(response.Err) {", "if response.Err != nil {")),
		newMutant("scan-omits-writers", replaceText("engine/shard/pin.go", "l.addPreparedCoordinators(record, p.writers)", ""),
			replaceText("engine/shard/pin.go", "timestamp, p.writers)", "timestamp, nil)")),
		newMutant("repeat-skips-validation", replaceText(gatewayFile, "if isRefusal(response.Err) {", "if isRefusal(response.Err) || s.runCount > 1 {")),
		newMutant("deposed-shard-serves-snapshot", replaceText(shardFile, "r.RequireReadIndex()", ""), removeDirectReadIndex),
		newMutant("deposed-coordinator-answers-query",
			insertBefore("engine/coordinator/lastcommit.go", "l.SendAfterReadIndex(from", "l.env.Links.Send(from, &message); ")),
		newMutant("query-predates-snapshot", replaceText("engine/gateway/queries.go", "if !q.hasUnsentRound() {", "if q.rounds.GetLength() == 0 {")),
		newMutant("checkpoint-forgets-last-commit", replaceText("engine/coordinator/replica.go", "c.lastCommit = c.closed", "")),
		newMutant("decision-precedes-promise", replaceText(closingFile, "l.promised = nextRoundAt", "")).withTestDirectory(closingDirectory),
		newMutant("stream-closes-above-clock", replaceText(closingFile, "min(c.promised, c.env.Clock.GetNow())", "c.promised")).withTestDirectory(closingDirectory),
		newMutant("successor-ignores-promise",
			replaceText("engine/coordinator/leader.go", "env.Clock.MergeDurable(replica.promised)", "")).withTestDirectory(closingDirectory),
		newMutant("margin-advances-clock", insertBefore(shardFile, "r.RequireReadIndex()", "l.env.Clock.Merge(timestamp); "),
			insertBefore("engine/shard/directread.go", "reads.unconfirmed.Push(", "env.Clock.Merge(call.Age); ")),
	}
}

func listCleanupMutants() []mutant {
	const directory, file = "internal/protocol/clock", "protocol/clock/monitor.go"
	return []mutant{
		newMutant("delay-taken-for-lead",
			replaceText(file, "getProvenOffset(peer.offsets.Fence, peer.echo.Fence)", "peer.offsets.Fence")).withTestDirectory(directory),
		newMutant("delay-taken-for-rate", disableCondition(file, "!p.hasRateError(local, remote)")).withTestDirectory(directory),
		newMutant("delayed-peers-taken-for-level", replaceText(file, "case peer.echo.Fence <= farThreshold:", "default:")).withTestDirectory(directory),
		newMutant("release-sent-at-step-down", replaceText("engine/coordinator/leader.go", "l.isEnded = true", "")),
		newMutant("asymmetric-route-delays-release", replaceText("engine/activity/renewal.go", "SkewBound*4/5", "SkewBound*9/10")),
		newMutant("unrenewed-transaction-extended", replaceText("engine/activity/renewal.go", "t.session == nil ||", "true ||")),
	}
}

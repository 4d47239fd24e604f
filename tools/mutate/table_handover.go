package main

func listHandoverMutants() []mutant {
	const shardFile, remoteFile, copyFile = "engine/shard/handover.go", "engine/shard/remote.go", "engine/shard/versioncopy.go"
	const leaderFile, activityFile = "engine/shard/leader.go", "engine/activity/handover.go"
	mutants := []mutant{
		newMutant("predecessor-serves-after-handover", replaceText(leaderFile, "l.IsAccepting() && l.batcher", "l.batcher")),
		newMutant("two-successors-share-lease", replaceText(shardFile, "previous.term != l.term", "previous.term == 0")),
		newMutant("canceled-handover-serves-early", replaceText(shardFile, "l.cancellationBatch = l.batcher.GetOpenBatch()", "")),
		newMutant("canceled-handover-passes-lease", replaceText("engine/shard/replica.go", "term, succession{}", "term, s.succession")),
		newMutant("handover-ends-inherited-lease", replaceText(shardFile, "max(l.env.Clock.GetNow(), l.inheritedLease)", "l.env.Clock.GetNow()")),
	}
	for index, m := range mutants {
		mutants[index] = m.withTestDirectory("internal/engine/shard")
	}
	return append(mutants,
		newMutant("handover-aborts-caller", replaceText("engine/route/route.go", "delivery.Node != r.predecessor", "true")),
		newMutant("successor-waits-after-handover", replaceText(leaderFile, "l.continuePredecessor()", "")),
		newMutant("handover-omits-vote", replaceText(activityFile, "t.residency.Prepare()", "")),
		newMutant("handover-omits-locks", replaceText(remoteFile, "r.waitForLog((*remoteWaiter)(r))", "(*remoteWaiter)(r).HandleDurable()")),
		newMutant("remote-activity-outlives-lease", replaceText(remoteFile, "return l == nil ||", "return true ||")),
		newMutant("refused-call-has-effect", replaceText(activityFile, " && t.sequenceResult == nil", "")),
		newMutant("handover-omits-versions", replaceText(copyFile, "!l.versions.hasVersionAbove(record, horizon)", "true")),
		newMutant("handover-copies-versions-of-restore", replaceText(copyFile, "l.replica.store.gate.incompleteUntil", "0")),
	)
}

package main

var removeDirectReadIndex = replaceText("engine/shard/directread.go", "l.requestReadIndex()", "0")

func listDirectCallMutants() []mutant {
	const directory = "internal/engine/shard"
	const callFile, readFile, loadFile = "engine/shard/direct.go", "engine/shard/directread.go", "engine/shard/load.go"
	mutants := []mutant{
		newMutant("direct-reply-before-replication", replaceText(callFile, " && l.batcher.IsApplied(d.replies.Get(0).batch)", "")),
		newMutant("direct-call-skips-fence", replaceText(callFile, "l.env.Clock.GetNow() >= call.Quiesce || ", "")),
		newMutant("direct-reply-outlives-locks", replaceText(callFile, "number = pending.previous", "")),
		newMutant("direct-read-skips-read-index", removeDirectReadIndex),
		newMutant("direct-read-omits-writers", replaceText(readFile, "reply.Writers = l.direct.reads.writers", "")),
		newMutant("direct-read-skips-fence-after-wait", replaceText(readFile, "case !l.IsServing():", "case false:")),
		newMutant("scan-reads-reused-block", replaceText("engine/shard/replica.go", "len(s.leader.views) == 0", "true")),
		newMutant("late-load-overwrites-commit", replaceText(loadFile, "if load.record.IsUnloaded {", "if true {")),
		newMutant("failed-load-reads-as-absent", replaceText(loadFile, " || load.read.Err != nil", "")),
	}
	for index, m := range mutants {
		mutants[index] = m.withTestDirectory(directory)
	}
	retained := newMutant("retained-tx-reaches-later-call", replaceText("engine/activity/reference.go", "useCount > 0", "useCount != 0"))
	mutants = append(mutants, retained.withTestDirectory("."))
	return append(mutants, listSlotMutants()...)
}

package main

func listQueryMutants() []mutant {
	const lockFile, rangeFile, indexFile = "engine/lock/ranges.go", "engine/shard/rangeread.go", "engine/shard/indexread.go"
	mutants := []mutant{
		newMutant("range-lock-admits-insert", replaceText("engine/lock/access.go", "table.grantImpliedLocks(access)", "")),
		newMutant("range-lock-admits-sibling", disableCondition(lockFile, "h.isConcurrent(e, access.Path)")),
		newMutant("slot-ignores-range-lock", disableCondition("engine/shard/slot.go", "l.table.IsInLockedRange(access.Operation.Key)")),
		newMutant("range-lock-becomes-slot", disableCondition("engine/lock/slot.go", "h.record.isRange()")),
		newMutant("range-read-passes-writer", disableCondition(rangeFile, "record.MayBlockRead()")),
		newMutant("range-read-misses-checkpoint", disableCondition(rangeFile, "r.checkpointCount != store.checkpointCount")),
		newMutant("index-read-passes-writer", replaceText(indexFile, "(isChanged || record.IsLocked())", "isChanged")),
		newMutant("index-read-misses-unapplied-write",
			replaceText(indexFile, "isChanged := !l.batcher.IsApplied(record.LastBatch) ||", "isChanged :=")),
		newMutant("index-read-sweeps-once", replaceText(indexFile, "checkpoint, indexSecondSweep", "checkpoint, indexFinished")),
		newMutant("index-misses-overwritten-cell", replaceText("engine/shard/writeset.go", "s.mayOverwriteCell(w.key)", "true")),
		newMutant("index-misses-cached-record", replaceText("engine/shard/cache.go", "l.markIfIndexed(&record.Record)", "")),
	}
	for index, m := range mutants {
		mutants[index] = m.withTestDirectory("internal/engine/shard")
	}
	const indexDirectory = "internal/engine/index"
	return append(mutants,
		newMutant("unregistered-index-stays-complete",
			disableCondition("engine/index/state.go", "!slices.Contains(ids, id)")).withTestDirectory(indexDirectory),
		newMutant("unreadable-index-stays-complete",
			replaceText("engine/index/checkpoint.go", "yield(storage.Write{Key: stateKey})", "")).withTestDirectory(indexDirectory))
}

package main

func listSlotMutants() []mutant {
	const lockFile, logFile, promotionFile = "engine/lock/slot.go", "engine/shard/slotlog.go", "engine/shard/promotion.go"
	mutants := []mutant{
		newMutant("slot-ignores-bound-of-slot", replaceText(lockFile, "lowest >= slots.floor", "true")),
		newMutant("slot-ignores-bound-of-holder", replaceText(lockFile, "highest <= ^locks.ceilings.getMaximum(math.MinInt64)", "true")),
		newMutant("demotion-drops-bound", replaceText(lockFile, "h.summary.floor", "math.MinInt64")),
		newMutant("demotion-repeats-logged-lock", replaceText("engine/shard/demotion.go", "t.isLogged || ", "")),
		newMutant("lock-table-ignores-slot", replaceText("engine/shard/access.go", "l.promoteForAccess(access)", "")),
		newMutant("direct-lock-ignores-slot", replaceText("engine/shard/direct.go", "l.promoteForAccess(access)", "")),
		newMutant("snapshot-skips-slot", replaceText("engine/shard/snapshot.go", "if hasSlotWriter", "if hasSlotWriter && false")),
		newMutant("scan-skips-slot", replaceText("engine/shard/pin.go", "if hasSlotWriter", "if hasSlotWriter && false")),
		newMutant("fresh-read-omits-slot", insertAfter("engine/shard/slotread.go", "record.AddPreparedCoordinators(writers)", "; return")),
		newMutant("later-vote-hides-promoted-slot", replaceText(lockFile, "vote >= group.highestVote", "true")),
		newMutant("slot-log-drops-open-slot", replaceText(logFile, "int(s.endPosition-slots[0].runPosition)", "0")),
		newMutant("checkpoint-omits-slot", replaceText("engine/shard/replica.go", "w.PutBytes(s.slotLog.GetElements())", "w.PutBytes(nil)")),
		newMutant("promoted-slot-is-restored-twice", replaceText(promotionFile, "append(l.slotWriter.ended, id.Sequence)", "nil")),
		newMutant("follower-keeps-slot-of-earlier-leader",
			replaceText("engine/shard/restore.go", "l.batcher.BeginRecord(recordSlotConversion)", "")),
		newMutant("entry-separates-write-from-end-of-slot", replaceText(logFile, "ContinueRecords()", "BeginRecords()")),
		newMutant("slot-commits-overflow-entry", disableCondition("engine/shard/slot.go", "l.batcher.IsFull()"),
			replaceText("engine/replication/batch.go", "len(b.records.Data) <= MaxRecordBytes", "true")),
		newMutant("slot-commit-ignores-failure", replaceText("engine/shard/outcomes.go", "len(commit.Failures) == 0", "true")),
		newMutant("slot-reply-outlives-locks", replaceText("engine/shard/slot.go", "last.reply, txerror.Aborted", "0, txerror.Aborted")),
		newMutant("slot-outlives-release-time", replaceText("engine/shard/leader.go", "l.hasOldSlots = true", "")),
	}
	for index, m := range mutants {
		mutants[index] = m.withTestDirectory("internal/engine/shard")
	}
	return append(mutants, listQueryMutants()...)
}

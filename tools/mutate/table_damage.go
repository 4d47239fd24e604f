package main

// listDamageMutants covers the detection, confinement and repair of damaged files.
func listDamageMutants() []mutant {
	const (
		damageFile    = "consensus/damage.go"
		logDamageFile = "consensus/logdamage.go"
		storeFile     = "storage/pebblestore/"
	)
	var mutants []mutant
	addMutants := func(directory string, added ...mutant) {
		for _, m := range added {
			mutants = append(mutants, m.withTestDirectory(directory))
		}
	}
	addMutants("internal/storage/pebblestore",
		newMutant("read-serves-stale-table", replaceText(storeFile+"tablefs.go",
			"pages, err := t.checksums.readPages(t.File, buffer[:length], offset-int64(skippedBytes))",
			"byteCount, _ := t.File.ReadAt(buffer[:length], offset-int64(skippedBytes)); pages, err := buffer[:byteCount], error(nil)")),
		newMutant("unverifiable-table-is-adopted", disableCondition(storeFile+"upgrade.go", "!errors.Is(err, fs.ErrNotExist)")),
		newMutant("crash-loses-checksums-of-compaction", replaceText(storeFile+"tablefs.go", "fsutil.SyncDirectory(w.store.options.FS, w.store.directory)", "nil")),
		newMutant("table-with-earlier-content", replaceText(storeFile+"tablefs.go", "if !strings.HasSuffix(path, tableSuffix) {", "if true {")),
		newMutant("read-of-quarantined-range", disableCondition(storeFile+"read.go", "len(damage) > 0")),
		newMutant("manifest-with-earlier-content", disableCondition(storeFile+"manifest.go", "nextFileNumber <= fileNumber")),
		newMutant("manifest-ends-at-damage", disableCondition(storeFile+"manifest.go", "mirror.isPreferableTo(manifest)")))
	addMutants("internal/storage/datadir",
		newMutant("pending-identity-deletes-data", disableCondition("storage/datadir/layout.go", "!isUnused")))
	addMutants("internal/consensus",
		newMutant("damaged-replica-leads", replaceText("consensus/election.go", "!g.isBarredFromLeading()", "!g.hasDamagedQuorum()")),
		newMutant("lagging-voter-ignores-learner", replaceText("consensus/logcopy.go", "source != nil && source != m", "false")),
		newMutant("damaged-replica-has-the-longest-log", replaceText("consensus/logcopy.go", " && !m.report.isBarredFromLeading", "")),
		newMutant("snapshot-revives-deleted-record", replaceText("consensus/snapshot_receiver.go", "; isFirstBatch {", "; isFirstBatch && s.isRepair {")),
		newMutant("interrupted-scan-finds-no-key", replaceText("consensus/records.go", "!errors.Is(err, storage.ErrInterrupted)", "errors.Is(err, err)")),
		newMutant("repair-hides-damage-from-the-machine", replaceText("consensus/snapshot_receiver.go", "g.records.isDeleted.Store(true)", "")),
		newMutant("snapshot-ends-at-damage", replaceText("consensus/snapshot_sender.go", "t.hasFailed = true", "")),
		newMutant("repair-discards-acknowledged-entries",
			disableCondition("consensus/snapshot_receiver.go", "last.index < g.log.base.index"),
			replaceText(damageFile, "m.repairIndex = max(g.commitIndex, 1)", "m.repairIndex = 1")),
		newMutant("store-older-than-log-serves", replaceText(logDamageFile, "if g.log.base.index <= g.manifest.last.index {", "if true {")),
		newMutant("damaged-replica-declared-current", disableCondition("consensus/recovery.go", `reason != ""`)),
		newMutant("quorum-of-damaged-logs-elects", disableCondition(damageFile, "damagedCount > g.getRemoteQuorum()")),
		newMutant("record-before-damage-is-saved", disableCondition("consensus/recovery.go", "!h.isDamageSaved()")),
		newMutant("detached-log-with-a-lost-end", replaceText(logDamageFile, " && d.lastPosition > h.logDamage.Position", "")),
		newMutant("unconfirmed-descriptor-deletes-replica", replaceText("consensus/directory.go", " || e.isGenerationUnknown", "")),
		newMutant("unknown-group-loses-its-log", disableCondition("consensus/sharedlog.go", "len(records) > 0")),
		newMutant("unknown-group-loses-its-damaged-checkpoint", replaceText(damageFile, "damage = damage.SubtractRanges(GetKeyRange(id))", "_ = id")),
		newMutant("lost-store-counts-as-damaged-log", replaceText("consensus/load.go", "h.logDamage.Position != 0", "true")),
		newMutant("lost-store-forgets-damaged-log", replaceText(logDamageFile, "g.hasLoggedDamage && !g.isLogDamaged()", "false")),
		newMutant("late-group-forgets-damaged-log", replaceText(logDamageFile, "!e.wasStored || ", "")),
		newMutant("idle-log-omits-damage", replaceText(logDamageFile, "!g.hasLoggedDamage && (", "false && (")),
		newMutant("late-group-without-term-forgets-damaged-log", replaceText(logDamageFile, " || g.log.getLastIndex() == 0", "")),
		newMutant("repaired-log-counts-as-damaged", replaceText(logDamageFile, "g.hasLoggedDamage && h.isDamageSaved()", "false")),
		newMutant("idle-log-keeps-no-record", disableCondition("consensus/sharedlog.go", "g.retainedPosition != 0"),
			replaceText("consensus/relocation.go", "(g.appliedIndex), g.lastPosition)", "(g.appliedIndex))")),
		newMutant("busy-follower-omits-every-digest", disableCondition("consensus/group.go", "g.mustPostponeEntry(entry.Data)")),
		newMutant("busy-leader-omits-every-digest", disableCondition("consensus/checkpoint.go", "g.isDigestProposed")),
		newMutant("pending-digest-blocks-snapshot", replaceText("consensus/checkpoint.go", " && !g.isCheckpointRequested", "")),
		newMutant("late-digest-is-never-compared", disableCondition("consensus/digest.go", "slices.ContainsFunc(g.members, g.owesDigest)")),
		newMutant("diverged-replica-stays", disableCondition("consensus/digest.go", "g.countVoters(m.digest) > g.getRemoteQuorum()")),
		newMutant("truncation-before-relocation-is-durable",
			replaceText("consensus/relocation.go", " && state.position <= h.wal.durablePosition", "")))
	addMutants("internal/engine/shard",
		newMutant("interrupted-range-read-omits-records", replaceText("engine/shard/rangeread.go", "nil, r.remaining.Start, nil", "nil, r.remaining.End, nil")))
	addMutants("internal/simulation",
		newMutant("failed-leader-keeps-its-term", replaceText("engine/engine.go", "e.resignFailedLeaders()", "")),
		newMutant("failed-read-is-served", insertAfter("engine/shard/leader.go", "func (l *Leader) reportFailure(err error) {", " return;")))
	return mutants
}

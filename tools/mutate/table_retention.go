package main

func listRetentionMutants() []mutant {
	inRootPackage := func(name string, edits ...edit) mutant { return newMutant(name, edits...).withTestDirectory(".") }
	return []mutant{
		inRootPackage("slot-ignores-floor", disableCondition("engine/shard/slot.go", "l.table.CreatesExpiredID(access)")),
		inRootPackage("lock-ignores-floor", disableCondition("engine/lock/access.go", "table.CreatesExpiredID(access)")),
		newMutant("insert-ignores-pending-floor", replaceText("engine/lock/expired.go", "table.IsBelowPendingFloor != nil", "false")).
			withTestDirectory("internal/engine/shard"),
		inRootPackage("expiry-precedes-pending-insert", replaceText("engine/lock/access.go", "e.others.writers == 0 && e.value.Kind", "e.value.Kind")),
		inRootPackage("leader-keeps-cached-floor", replaceText("engine/shard/store.go", "s.floors = nil", "")),
		inRootPackage("floor-falls", replaceText("protocol/idfloor/idfloor.go", "max(current, floor)", "max(0*current, floor)"),
			replaceText("../retention_procedures.go", "< change.Floor", "!= change.Floor")),
		newMutant("raise-lowers-floor", replaceText("protocol/idfloor/idfloor.go", "max(current, floor)", "max(0*current, floor)")).
			withTestDirectory("internal/protocol/idfloor"),
		inRootPackage("deletion-precedes-floor", disableCondition("../retention_procedures.go", "!isExpired[index]")),
		newMutant("open-transaction-locks-floor", replaceText("engine/lock/wait.go", "table.abortFloorReaders(now, inquirer)", "")).withTestDirectory("internal/engine/lock"),
		newMutant("unchanged-floor-aborts-reader", replaceText("../retention_procedures.go", "protocol.OperationGet, Key", "protocol.OperationGetForUpdate, Key")).
			withTestDirectory("freight"),
		inRootPackage("plain-key-loses-tombstone",
			replaceText("../retention_procedures.go", "Kind: protocol.ValueBytes, Bytes: bytes.Clone(candidate.Tombstone)", "")),
		inRootPackage("free-ignores-changed-document", replaceText("archivefile/archivefile.go", "sha256.Sum256(document)", "sha256.Sum256(nil)")),
		inRootPackage("repeat-drops-freed-document", replaceText("../retention_receipt.go", "tx, receiptAnswered, response", "tx, r.state, response")),
		inRootPackage("missing-receipt-drops-document", replaceText("../retention.go", "batches, receiptReopened", "batches, receiptUnused")),
		inRootPackage("overlapping-runs-archive-twice", replaceText("../retention_procedures.go", "case isOnlyAttempt || ", "case ")),
		inRootPackage("resumed-run-ignores-its-criteria", replaceText("../retention_procedures.go", "&& isSelected &&", "&& (isSelected || true) &&")),
		inRootPackage("open-transaction-stops-retention", replaceText("../retention_procedures.go", "isLocked := errors.Is(err, ErrConflict)", "isLocked := false")),
		inRootPackage("rebuilt-cluster-finishes-file", replaceText("../retention.go", "|| isContinued", "|| isContinued || true")),
		inRootPackage("batch-ignores-record-bytes", replaceText("../retention.go", "append(l.batches, batch)", "[]archivefile.Batch{slices.Concat(append(l.batches, batch)...)}")),
		inRootPackage("free-accepts-future-cutoff", disableCondition("../retention_procedures.go", "before.Sub(now.Latest) > maxClusterTimeError")),
		newMutant("manifest-skips-verification", disableCondition("archivefile/archivefile.go", "!isIntact")).withTestDirectory("internal/archivefile"),
		inRootPackage("backup-omits-floor", replaceText("builtin/backup/backup.go", "record.Key.Space == protocol.SpaceMetadata",
			"record.Key.Space == protocol.SpaceMetadata || record.Key.Space == protocol.SpaceFloor")),
		inRootPackage("restore-obeys-floor", replaceText("engine/shard/floors.go", "return !marker.IsUnfinished()", "return !marker.IsUnfinished() || true")),
		inRootPackage("increment-keeps-removed-record", disableCondition("builtin/backup/chain.go", "!isUnchanged")),
		newMutant("floor-leaves-its-partition", replaceText("protocol/idfloor/idfloor.go", "getNames()[partition]", "strconv.Itoa(partition)")).
			withTestDirectory("internal/protocol/idfloor"),
		newMutant("archive-skips-verification", disableCondition("archivefile/archivefile.go", "digest != s.digest")).
			withTestDirectory("internal/archivefile"),
		newMutant("freed-window-is-sold-again", disableCondition("../freight/closedwindows.go", "slices.Contains(closed, window)")).
			withTestDirectory("freight"),
	}
}

package main

func listBackupMutants() []mutant {
	return []mutant{
		newMutant("client-accepts-another-instance", disableCondition("dispatch/discovery.go", "nonce != p.GetInstance().Nonce")).withTestDirectory("."),
		newMutant("cluster-snapshot-omits-shard", disableCondition("builtin/scan/cluster.go", "!isListed")).withTestDirectory("internal/builtin/scan"),
		newMutant("restore-selects-earlier-snapshot", disableCondition("../cli/backupdirectory.go", "point.isBefore(points[index-1])")).withTestDirectory("cli"),
		newMutant("earlier-snapshot-replaces-backup", disableCondition("builtin/backup/lineage.go", "isSame && h.Timestamp < previous.Timestamp")).withTestDirectory("cli"),
		newMutant("rebuilt-cluster-replaces-backup",
			replaceText("builtin/backup/lineage.go", "case h.RestoredID == previous.ID:", `case h.RestoredID == previous.ID, h.RestoredID == "":`)).withTestDirectory("cli"),
		newMutant("backup-after-empty-restore", replaceText("../cli/backupfile.go", "backup.IsEmpty(inputs[0])", "true")).withTestDirectory("cli"),
		newMutant("legacy-clusters-share-backups", replaceText("builtin/backup/lineage.go", "cmp.Or(h.LegacyID, h.Instance)", "cmp.Or(h.Instance)")).withTestDirectory("test/format"),
		newMutant("legacy-clusters-share-archives", replaceText("builtin/backup/identity.go", "len(receipt) > 0", "len(receipt) >= 0")).withTestDirectory("test/format"),
		newMutant("unrelated-cluster-continues-chain", disableCondition("builtin/backup/lineage.go", "root != previousRoot")).withTestDirectory("."),
		newMutant("restore-without-ancestors-continues-chain", disableCondition("builtin/backup/lineage.go", `next.Ancestors == ""`)).withTestDirectory("internal/builtin/backup"),
		newMutant("chain-forgets-known-ancestors", replaceText("builtin/backup/chain.go", "total.Ancestors = ", "_ = ")).withTestDirectory("internal/builtin/backup"),
		newMutant("unrelated-restored-cluster-finishes-file",
			replaceText("builtin/backup/identity.go", "slices.Contains(current.getLineage(), origin.Identity)", `current.RestoredID != ""`)).withTestDirectory("."),
		newMutant("output-replaces-only-copy", disableCondition("../cli/file.go", "archivefile.IsFileName(name)")).withTestDirectory("cli"),
		newMutant("earlier-snapshot-replaces-export", replaceText("../cli/file.go", "errors.Is(err, os.ErrNotExist)", "true")).withTestDirectory("freight/freightcli"),
		newMutant("increment-keeps-abandoned-files",
			replaceText("../cli/backupdirectory.go", "durablefile.RemoveAbandonedFiles(directory, generatedNamePattern.MatchString)", "")).withTestDirectory("cli"),
		newMutant("site-joins-during-restore", disableCondition("builtin/membership/record.go", "marker.IsUnfinished()")).withTestDirectory("internal/simulation"),
		newMutant("restore-marker-omits-added-site",
			replaceText("builtin/backup/procedure.go", "a.Access, layout); err != nil", "a.Access, layout); err != nil && false")).withTestDirectory("internal/simulation"),
	}
}

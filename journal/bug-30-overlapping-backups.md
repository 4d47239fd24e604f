# After overlapping backups, a restore took the older one

**Found by** the model-labelled backup tester.

**Symptom.** Two runs of `backup --incremental` overlapped, and both succeeded. In about half of such cases `restore` took the earlier snapshot, and an acknowledged booking was missing.

**Cause.** A file got its number before its snapshot, and `restore` took the order of the names for that of the snapshots.

**Fix.** The points of a directory are ordered by their headers: by timestamp within one instance. Files of earlier releases name no instance. They are ordered by timestamp if they
have one number, and otherwise change places only if timestamp and wall clock agree. So existing directories restore correctly too.

**Twins.** Of two overlapping runs of `backup FILE`, the one that finished last won. The command now compares the headers under a lock just before its rename, and the earlier snapshot
is refused. Exports had the same defect, and have no timestamp in their files.

**Rejected.** A lock on the directory for the whole run: it repairs no existing directory, and one hung command would stop all later backups. A lock on `FILE` or its directory for the
rename: `flock FILE command` in a cron job, `dev` and `archive` hold those.

**Cost.** The overtaken run of `backup FILE` exits with 2.

**Tests.** `TestRestoreSelectsEarlierSnapshot`, `TestOrderOfBackupsWithoutAnInstance`, `TestEarlierSnapshotReplacesBackup`, `TestReplaceCheckedExcludesAnotherReplacement`.

## A failed attempt for exports

Commit 65b9b92 refused an export whose file had been replaced since before its snapshot. It checked each file separately. The model-labelled tester of fixes started a second export between the first one's two renames,
and got bookings and inventory of different snapshots. It is undone.

## The fix for exports

An export syncs both files, takes both locks in the order of their resolved paths, checks that neither file was replaced since before its snapshot, and only then renames them. The overtaken export may have had the later snapshot,
so it starts again instead of failing. Two paths that name one file through a link are refused; one output used to replace the other.

**Cost.** An overtaken export reads the cluster again. The fifth such attempt, or the first with standard output, exits with 1.

**Tests.** `TestEarlierSnapshotReplacesExport`, `TestOvertakenSnapshotStartsAgain`, `TestReplaceAllCheckedLocksEveryFileFirst`.

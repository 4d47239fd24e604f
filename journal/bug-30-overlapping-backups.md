# After overlapping backups, a restore took the older one

**Found by** the model-labelled backup tester.

**Symptom.** Two runs of `backup --incremental` overlapped, and both succeeded. In about half of such cases `restore` took the earlier snapshot, and an acknowledged booking was missing.

**Cause.** A file got its number before its snapshot, and `restore` took the order of the names for that of the snapshots.

**Fix.** The points of a directory are ordered by their headers: by timestamp within one instance. Files of earlier releases name no instance. They are ordered by timestamp if they
have one number, and otherwise change places only if timestamp and wall clock agree. So existing directories restore correctly too.

**Twins.** Of two overlapping runs of `backup FILE`, the one that finished last won. The command now compares the headers under a lock just before its rename, and the earlier snapshot
is refused. An export has no timestamp in its file, so it is refused if its file was replaced since before its snapshot (`TestEarlierSnapshotReplacesExport`).
That also refuses a later snapshot that finishes second. An export that succeeds is never replaced by an earlier one.

**Rejected.** A lock on the directory for the whole run: it repairs no existing directory, and one hung command would stop all later backups. A lock on `FILE` or its directory for the
rename: `flock FILE command` in a cron job, `dev` and `archive` hold those.

**Cost.** The overtaken run of `backup FILE` exits with 2.

**Tests.** `TestRestoreSelectsEarlierSnapshot`, `TestOrderOfBackupsWithoutAnInstance`, `TestEarlierSnapshotReplacesBackup`, `TestReplaceCheckedExcludesAnotherReplacement`.

# A backup during a rebuild replaced the real one

**Found by** the model-labelled backup tester.

**Symptom.** A scheduled backup ran between a rebuild in place and its restore, and replaced the only backup with one of 0 records. In a directory the empty backup became the last,
and after its restore the cluster refused the right one as "not empty".

**Cause.** A backup did not say which instance of a cluster it was of.

**Fix.** The header has the instance and the backup from which the cluster was restored. A backup of another instance succeeds a file or continues a chain only if its cluster is newer
and has finished a restore. If that restore was from another backup than `FILE`, which may be older, `FILE` keeps a second name. A file of an earlier release counts as another
instance's if the cluster was created after it, or if the timestamps have started again. The restore of a backup without records sets no marker, so the right one can follow.

**Rejected.** Refusing only a cluster without records: one rejected booking at the rebuilt cluster is a record. Refusing every file but the restored one: with a file for each
weekday, six of seven backups would fail after a restore.

**Twins.** `Client.WriteIncrementalBackup` has the same check. `Client.WriteBackup` gets only a writer, so its caller decides what to replace.

**Cost.** A new, unrelated cluster needs a new path. The header has three optional fields that earlier releases ignore, so the format's version stays.

**Tests.** `TestRebuiltClusterReplacesBackup`, `TestSuccessorOfBackupWithoutAnInstance`.

# A backup was refused after the restore of an empty one

**Found by** a model-labelled reading of the code, as a twin of [another bug](bug-new-archive-at-rebuilt-cluster.md).

**Symptom.** After the restore of a backup without records, `backup` to that file or directory exited with 2 and asked for the restore.

**Cause.** Such a restore writes no marker, so that the cluster stays ready for another. `CheckSuccessor` therefore took the cluster for an unrelated one.

**Fix.** Any cluster counts as restored from a full backup, or a chain, that restores no records. An earlier snapshot of the same cluster is still refused.

**Twins.** The file and the incremental directory had the same defect. An increment without records does not count as empty.

**Cost.** An unrelated cluster can take over the path of an empty backup, after which the first cluster's backups to it are refused. No format changes.

**Test.** `TestBackupAfterEmptyRestore` in `cli`.

# An unrelated restored cluster resumes an archive's manifest (open)

**Found by** a model-labelled reading of the code, as a twin of [another bug](bug-new-archive-at-rebuilt-cluster.md).

**Symptom.** A cluster that was restored from a third cluster's backup finishes the file of an interrupted run, although the file's own cluster has not freed its records.

**Cause.** `ContinuesInstance` accepts any finished restore. The restore marker has the backup's ID, but not the instance that wrote it.

**Fix.** None was implemented. It needs the ancestor instances in the restore marker and in the backup's header, which changes two formats.
Requiring the file's receipt or records at the cluster was rejected by reasoning: a true successor has neither if its backup precedes them.

**Test.** `TestUnrelatedRestoredClusterFinishesFile`, expected to fail as `unrelated-cluster-resumes-archive`.

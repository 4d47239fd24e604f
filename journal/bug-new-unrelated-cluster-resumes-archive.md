# An unrelated restored cluster resumes an archive's manifest

**Found by** a model-labelled reading of the code, as a twin of [another bug](bug-new-archive-at-rebuilt-cluster.md).

**Symptom.** A cluster that was restored from a third cluster's backup finishes the file of an interrupted run, although the file's own cluster has not freed its records.

**Cause.** `ContinuesInstance` accepts any finished restore. The restore marker has the backup's ID, but not the instance that wrote it.

**Fix.** A restore stores the identities of the backup's cluster and of its ancestors in the metadata record `ancestors`, and each backup's header repeats it. A manifest is resumed only by its
own cluster or a descendant.

**Twins.** An unrelated restored cluster also continued a chain of backups, after which `restore DIRECTORY` gave its records. That is refused if the first ancestors of both are known and differ.
Descent is not required there: after a second restore from an earlier point, the last backup is a sibling's.

**Rejected.** Ancestors in the restore marker: nodes of earlier releases read all its bytes as the backup's ID. Requiring the file's receipt or records at the cluster: a true successor has neither if its
backup precedes them.

**Limit.** A restored copy of a cluster that still runs cannot be told from its successor.

**Cost.** One transaction in each restore. A true successor refuses the manifest if an earlier release restored it, or if the backup or the manifest names no cluster. The header's field is optional.

**Tests.** `TestUnrelatedRestoredClusterFinishesFile`, `TestUnrelatedClusterContinuesChain`, `TestSecondRestoreFinishesFile`.

# Clusters of release 0.1.0 replaced each other's backups

**Found by** a model-labelled reading of the code, and reproduced with two clusters of separate processes that 4d098ff had created.

**Symptom.** After their upgrade, `backup FILE` at the second cluster replaced the first one's only backup, with exit code 0. `backup --incremental` continued its chain.

**Cause.** All such clusters have the instance `legacy`, and equal instances counted as one cluster.

**Fix.** Such a cluster draws a random ID at its first backup or archive, and keeps it in a metadata record. Headers and manifests have it. A file that names no cluster cannot be attributed, so it
keeps a second name when it is replaced.

**Twins.** Any older cluster replaced a backup without an instance, which now stays too. Such clusters resumed each other's archives; a manifest that has only the shared instance now needs its receipt.
A directory no longer orders the points of two such clusters by their timestamps. Feed cursors and clients still compare only the instance.

**Rejected.** The `cluster-id`: two clusters from one configuration share it. Refusing a file that names no cluster: every scheduled backup would fail after the upgrade.

**Cost.** One transaction in the first backup and in each `archive`. One kept file for each path, or for each run while the nodes have an earlier release.

**Tests.** `TestLegacyClustersShareBackups`, `TestLegacyClustersShareArchives`.

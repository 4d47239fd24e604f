# A cluster that had removed a node under 0.1.0 could not be rebuilt

**Found by** the model-labelled backup tester.

**Symptom.** After the upgrade and the manual's steps for a rebuild in place, no node became ready. All waited for the removed node.

**Cause.** Release 0.1.0 did not record a removal in the deployment's `cluster.toml`, and no later step did. A new cluster waits for every node of that file.

**Fix.** `finalize-upgrade`, which every upgraded cluster runs, records the committed changes there if they include a removal, or warns that it could not. The upgrade steps and the
rebuild's description name it. With a real removal by 0.1.0, the rebuild and the restore succeeded after that command, and also after a repeated `remove-node`.

**Rejected.** Starting a new cluster without a silent node: that node may have the only copy of the data.

**What remains.** The step must run while the old cluster still does.

**Cost.** None.

**Later.** `finalize-upgrade` was removed, and the bug returned until the upgrade steps asked for the repeated `remove-node`.

**Test.** `TestRebuiltClusterNeedsNoRemovedNode`.

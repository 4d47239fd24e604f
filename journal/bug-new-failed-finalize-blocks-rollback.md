# A failed `finalize-upgrade` silently ended the rollback

**Found by** the model-labelled operator tester. The command failed while the first shard had no leader. The version stayed at 4, but the previous binary refused every directory.

**Cause.** Every node must store the requirement before the version commits. Nothing finished or reported that state.

**Fix.** The command first reads the version, so a missing leader stops it before any change. A node whose requirement is above the cluster version repeats the finalization
every 5 s, up to that version. The error and `status` name the state. The requirement is never undone, because a commit with an unknown outcome may have happened.

**Test.** `TestFailedFinalizationKeepsTheRollbackOrFinishes`, also with the requirement on only one node.

**Cost.** `NodeStatus` has the new field `required_version`.

# A follower with an old disk counts as having seen a group's creation

**Open**, as `old-disk-sees-creation-again`.

**Found by** the model-labelled tester of the [removal fix](bug-new-removal-restarts-started-group.md), on real processes. Two partitioned nodes missed `add-site`.
The new site's node committed with one follower, while the other was partitioned in term 0. The node failed. The first follower restarted on a disk from before `add-site`,
and for 12 s reached only the two outdated nodes. After the partition, `remove-site` succeeded, the group served empty, and `status --check` passed:
in 5 of 5 runs at 8a34aa7, and 4 of 4 at 57c3b73. In one run each, the commit survived without the removal, and when the follower first reached nodes that knew the site.
At 8a34aa7 the removed node also deleted the only copy on its return, which has a separate cause in `ConfirmDescriptor`.

**Cause.** `Tracker.SetTopology` assumes that a node which is current in one group has the newest topology, so that any later site is new. All members of that group may lack the site, though.
The follower then adds the site's groups to `createdGroups` a second time. Its empty replicas report `HasBeenCurrent` in term 0, and `isUnstarted` accepts both followers.

**Test.** `TestOldDiskSeesCreationAgain` in internal/simulation is expected to fail. It shows the false `HasBeenCurrent`, and does not run the removal.

**Left to try.** No fix was attempted, because no time remained for an independent check of one. These are untested:

- Count a site as new only if this process has read the preceding version from the topology's record in a transaction. A follower that misses that read makes the removal need `recover --accept-loss`.
- Record the followers' incarnations in the `add-site` change, and count only those processes as having seen the creation. That needs a cluster version.
- Let the controller ask every member for evidence of the group before it replaces a voter. That narrows the bug: a partition can keep the marks from all witnesses. The test would then have to run the removal.
- Drop `replaceUnstartedVoters`. The removal of [a site that never started](bug-new-unstarted-site-not-removable.md) then always needs `recover --accept-loss`.

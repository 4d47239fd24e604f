# A failover after a split lost points of a continuous backup

**Found by** a model-labelled tester, as [21 incomplete points](bug-split-during-outage-loses-points.md) after splits and power losses.

**Cause.** A split restarted the chains of both shards, so its points depended on two views that die with their leaders or with the collector.

**Fix.** The segment of the split now has the changes of both shards, so the source's earlier base and all later segments give their records together.

- The source lists the moved records that changed before its cut. It omits its later erasure of them.
- The last pages of the split give the target the job's record, so the target logs its changes from the cut on.
- Both shards have an `origin` in each point until their bases are stored. A further split inherits it, and a shard that loses changes ends it for all.
  That point then pins a base of each. The first version omitted this, and lost one point in 1 of 40 runs, when a restarted leader lacked changes.
- A restore uses the origin only if a base is missing. It then merges those shards as one, and a target's pages precede its source's.

| Option | Result |
| --- | --- |
| Followers keep the views | Not built. A view needs the leader's locks and versions, and the collector's change would still lose it. |
| Segments with earlier values, applied backwards to a later base | Not built. A new leader has no earlier versions. |
| Only the target lists the changes of the moved records | Wrong by argument. It never sees a record that was deleted before its page was copied. |
| Select the last complete point within 10 s | Not built. It covers only small shards. |

**Open**, as `interrupted-base-loses-points`, for a chain that restarts for another reason: lost changes, a new site, or two splits of a shard between two points.
With lost changes, the view was the only copy of those moments. The other two could be continued in the same way, which was not tried.

**Cost.** One more record in a split's last pages, and about 40 bytes of a header for each such shard. The files keep version 4: an earlier reader needs the new bases, and ignores the added pages.

**Tests.** `TestFailoverDuringBaseLeavesNoGap` failed before. `TestPointsAfterSplitsNeedNoNewBase` restores every point of three nested splits under load from the first bases alone. origin_test.go has the selection of bases.
Eight mutants remove one rule each. `TestFailoverAfterLostChangesLeavesNoGap` is expected to fail.

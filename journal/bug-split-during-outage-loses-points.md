# A split during an outage of the destination lost the rest of that outage

**Found by** a model-labelled tester. After an outage of 28 s with a split, `restore --list` offered the whole period, but the moments after the split lacked a base and were reported as damaged.

**Cause.** A split restarts the chains of its shards, and only a base of that very point makes the next points restorable. The collector pinned none while the destination was unreachable or the shard had another copy.
It also dropped the view after one failed upload. `--list` printed only the first and the last point.

**Fix.** Such a base is pinned at once, up to 8 for each shard. Its view waits for up to an hour, and serves each repeat of the upload. The base of a new round still waits, because no point depends on it.
The queue has room for an hour at any interval. It had 3,600 points, which are six minutes at 100 ms.

`--list` now derives the periods from the lists of files, and reads a few headers for each round. Each point names the first point after the last gap, in the new field `periodStart`.
To read every header would take 2.6 million requests for 30 days. A base that was never finished is no longer called damage.

**Left open** then, as `interrupted-base-loses-points`. A view dies with its leader, and the collector's knowledge of it with the collector. That would explain 21 points that stayed incomplete after splits and power losses in another run.
A later base cannot replace it, because segments have no earlier values. A fix needs chains that continue across a split, or views that followers keep. [The first is now built](bug-interrupted-base-loses-points.md).

**Cost.** During an outage a view keeps replaced files on its shard's disk. `--list` makes one request for each 1,000 points, 16 at a time.

**Tests.** `TestSplitsDuringOutageLeaveNoGap`, `TestFailedUploadOfBaseLeavesNoGap`, `TestListingOmitsMomentsWithoutBase` and `TestPeriodsHaveExactlyTheRestorablePoints`.

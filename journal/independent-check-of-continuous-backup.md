# An independent check of the continuous backup

A model-labelled tester who wrote none of the [continuous backup](continuous-backup.md) read its code at b25fccf6, and tried to get a torn, incomplete or wrong restore.
No restored point had a partial transaction or a wrong record. The four defects were all in the handling of the destination, and all were found by reading. Each has a test in test/library/continuous that failed before its fix.

## Defects

| Defect | Cause | Fix | Test |
| --- | --- | --- | --- |
| A cluster on old disks, or a clone, wrote to the original's destination if the last point was of another job. Its state became the latest moment, and by the code its retention applied to the original's files. | The collector checked the last point against its history only within one job. A restart of the job on either cluster turned the check off. | Each job has its own history record, which outlives it. The check covers the last point of any job, and `--continuous` makes it before it creates a job. | `TestCloneExtendsNoChainOfAnotherJob` |
| `--continuous URL --interval 500ms` cut a retention of a year to 30 days, after which the older files expire. So did a stop and a start without `--retain`. | The command sent the defaults of omitted flags. | An omitted flag keeps the job's value. Each point records the retention, which a new job inherits. | `TestOmittedFlagKeepsRetention` |
| After the deletion of one segment, no later moment could be restored until the next bases, for up to six hours. `status` showed an age of a second. | The pass over the destination looked only for missing bases. | It also lists the segments since the bases, and replaces the bases that need a missing one. | `TestRemovedSegmentIsFollowedByBases` |
| An interrupted restore of the latest moment could not be repeated while the job ran. | The target accepts only the same point, and no output said how to select it. | The command first prints its `--at`. | `TestLatestPointCanBeSelectedAgain` |

The search for missing segments ends at the last one that the collector stored before the listing. A local directory is listed in no order, so a later segment can appear without its predecessor,
and that would cause a needless copy of every shard.

## What held

The first three runs used four real nodes, which shared four cores with the load. Beside the author's checker of transfers, the tester used a second oracle:
a base is a plain scan, so it must equal the shard's previous base with the segments in between. That also covers freight's counters and slots, which the transfers do not write.

| Run | Result |
| --- | --- |
| SeaweedFS, with `add-site`, two replica moves (one of the collector's shard), a pause of the collector for 5 s, a wiped node, a pause of the store for 7 s, and `remove-site` | All 49 points matched 2,052 transfers, and no time was refused. |
| `file://` with `--retain 10s`, 800 bookings/s on a hot account, a kill of the collector and a split | All 16 compared bases matched, at up to 58,555 records. So did the 6 sampled points, and no time was refused. |
| 60,000 bookings/s offered for 25 s, of which 8,454/s committed | The age rose to 7.3 s, and fell again. |
| In virtual time, a forced recovery from a replica that lacked 5 s | The points before the loss matched the transfers. None was taken until the gap was discarded, and the next had as many records as a plain backup. |
| In virtual time, a recovery of each half of four sites | Neither half stored a point, because neither has the clocks of a majority. `status` said so. |

## Wrong guesses

- *A job that runs in the target of a restore stores points of the half-restored cluster.* By its code, the restore's gate refuses the collector's calls to the shards.
- *The first point in S3 takes 15 s because of the collector.* A second job on the same SeaweedFS took under 2 s, so the delay is that of the server's start.
- *The collector needs its own share of admission.* With its own principal, the highest age in the overload was 6.4 s instead of 7.3 s, in one run each, and it was still refused. The change was dropped.

## What remains

- The destination cannot tell a clone from its original if the original has stored no point since the copy, or after a forced recovery of the clone. The manual says to give a clone no access.
- A longer or deeper overload may delay points for more than 10 s. A restore refuses such a time.
- A segment whose content is damaged is found only by `restore --check`, and `restore --list` shows no gap within its period.
- Rights were checked only by reading. The largest cluster had 478,686 records, so no copy of a base took minutes.

## The tests' duration

test/library/continuous spent most of its time in fsync: one test took 18.4 s on the shared disk, and 3.2 s in /dev/shm. No test there simulates a power failure, so the package now uses /dev/shm if that has 4 GiB free.
With the four new tests, it takes 50 to 64 s. The author had reported about six minutes.

# A rebuild loses the race with a fast log

**Found by** reasoning, in [data growth](data-growth.md), and now reproduced on three real processes. A shard of 750 MB received 60 MB/s of writes, and a follower's disk was emptied.

| one run each | result | peak memory of the leader |
| --- | --- | --- |
| before | Three transfers, 32 s apart, and the node was not ready after 70 s. | 5.7 GB |
| after | One transfer, and the node was ready after 11 s. Writes fell to 54 MB/s in the interval with the restart. | 2.6 GB |

**Cause.** A transfer had a fixed rate of 25 MB/s, and the leader keeps only 128 MiB of entries beyond the bytes sent. A faster log was cut before the snapshot arrived, so the next one started.

**Fix.** Once the entries in memory exceed the transfer's bytes by half of that allowance, the sender repeats its tick's work, up to 16 times, until they no longer do.

**Rejected.** Holding back the shard's writes would let one slow follower slow down a group that has a working quorum. A follower whose link or disk cannot carry the log's rate
could not stay current either, and catches up when the rate falls.

**Cost.** In that state alone, a tick of the leader's loop reads for up to about 16 ms, and the transfer takes more of its link.

**Test.** `TestSnapshotKeepsUpWithFastLog` needed a second transfer without the fix.

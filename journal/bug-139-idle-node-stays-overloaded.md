# An idle node refused work for good

**Found by** a model-labelled tester of the limits.

**Symptom.** With a memory limit of 256 MiB, either 70 MiB of writes to 64 shards a site, or four bursts of 140,000 locks at different shards, left the live data above 55%.
The node then refused every hold, with nothing open.

**Cause.** Memory pressure only refused work. Nothing gave memory back, and the refused work was what would have replaced it.
In heap profiles of the idle node, write sets had 88 of 159 MB and the free blocks of deferred locks 20 MB. After the bursts, the cache's slabs and index had 110 of 156 MB, and the object pools 30 MB.
The default `cache-bytes` also stopped shrinking at 2 MiB a replica.

**Fix.** A new level, `MemoryElevated`, begins at 45% and refuses nothing. From there:

- Each replica drops its flushed write sets and spare blocks.
- A leader evicts down to a quarter of `cache-bytes`, and from 55% every record that is not in use. Twice a second it frees its empty slabs, shrinks its index and clears its pools.
- Checkpoints are due after an eighth of `checkpoint-bytes`, or after the size of the group's last state if that is larger, because each checkpoint copies the locks.

The default `cache-bytes` has no lower bound any more.

**Options not taken.** Moving records to compact the slabs would invalidate the references in slots, marks and lock holders. A freed slab is replaced by one shared empty slab instead, and new records fill the lowest slabs, so the others drain.
Keeping a share of the flushed sets was dropped, because their size counts only the used part of each 64 KiB block.

**Retained commits** were another case. At a limit of 128 MiB, 368,000 interactive commits left three idle nodes at 55 to 59%, with 60 MB in the coordinators' maps of outcomes.
A queue of 32-byte entries with a hash index replaces each map. More coordinator replicas can still fill such a node (`retained-commits-fill-small-node`). Dropping outcomes under pressure was rejected, because it shortens their documented retention.

**Cost.** Below 45%, one comparison for each eviction step. Above it, more reads from the store and more checkpoints.

**Tests.** `TestCacheReleasesMemoryAfterBurst`, `TestRecordsMatchModelUnderChangingMemoryPressure`, `TestMemoryPressureExpeditesCheckpoints` and `TestCachesOfManyShardsFitTheMemoryLimit` fail without the fix.
On real processes all 343 MiB commit with a peak of 236 MiB, and each of eight bursts gets its 140,610 locks.

# A full disk ended a node

**Found by** model-labelled testers. With 2% of each disk free, `status --check` passed, and the nodes then exited, also at each later start. `recover` filled disks that were 70% full.

**Cause.** Nothing measured the free space, every failed write was fatal, and a replica was set aside by a copy.

## Fix

| Case | Mechanism |
| --- | --- |
| The node's own data grows | A warning at twice a margin. Below the margin the node reports itself full in its health report. A shard without a majority that has space refuses new records. |
| One node is full | Its shards take new data and move their leaders. The node follows until its writes wait, which is the known case of a stalled disk. |
| Another program fills the disk | The first `ENOSPC` deletes a reserve and repeats the write. After that a write waits. The log also waits for the store, or entries would fill the memory. |
| A start or `discard` without space | A second reserve, which waiting writes never get. |
| A compaction or a snapshot does not fit | It is given up above a floor and repeated, so that the log keeps its space. |
| An archive must free space | A transaction that has locked `FreedBytesKey` may write anything. A full disk compacts from 1/64 of garbage, at 32 MiB/s. |
| A replica is set aside | Its store links the tables, through Pebble's checkpoint. The copy of pairs is deleted. |

Only `write`, `open`, `link`, `rename` and `mkdir` are repeated. A failed sync stays fatal. The log's asynchronous write includes its sync, so after `ENOSPC` the whole frame is written and synced again.

## Options and wrong guesses

| Option | Result |
| --- | --- |
| Refuse at the gateway | Rejected. The gateway's disk says nothing about the shard's. |
| Refuse if the leader is full, and hand over | Rejected. With uneven disks both followers stall before the leader refuses, and nothing can then be archived. |
| Refuse if any replica is full | Rejected. One disk would stop six groups. |
| A reserve as an unlinked file | Rejected. It is gone when a stopped node's disk fills. |
| Check only in the lock table | The first version. Real bookings still committed, because they use slots. |
| The usual checkpoints | The first version. Refused bookings wrote about 4 MB/s of padded frames, and the log exhausted a 100 MiB volume within 5 s. A full disk now takes a checkpoint after 2 MiB of log. |
| Drop a snapshot's chunks until the transfer expires | The first version. Each attempt filled the disk again, and Pebble kept the abandoned tables of level 0, so the replica did not return even after `discard`. The receiver now waits for a quarter more space than failed, and the store compacts each deleted range. |
| A reserve as large as the node's files | It took 128 MiB of a 604 MiB disk. It now has at most 32 MiB and 3%. |

## Results

On real processes with one tmpfs for each node, one run each. After every run the voyage's counter matched the acknowledged bookings.

| Fault | Result |
| --- | --- |
| All three disks filled at once, under load | Bookings get `overloaded`, and quotes go on. After a kill and a second filling, the nodes start and wait. With 12 MiB each, `archive` frees all 1,876 bookings. |
| The same for a separate volume of the log | The same. |
| One disk filled four times in 34 s | No booking of 14,894 fails. The node catches up without a restart. |
| `recover` with two disks 70% full of one shard | No node exits. The old and the new replica do not both fit, so the shard waits and `recover` times out. `export-replicas` and `discard` work, and the shard then serves. |

**Cost.** Each node allocates 6 to 34 MiB, plus 3% of its files, and calls `statfs` five times a second. The health report has one more flag. A write checks one more field.
The promise that a failed write stops the node no longer covers a lack of space.

**Tests.** internal/storage/diskspace runs a data directory on a file system with a capacity. internal/consensus/diskspace_test.go and test/hazards/fulldisk_test.go have the rest. Each has a mutant.

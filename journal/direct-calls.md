# Direct calls, cold records and log bytes

## Problem

On 40 machines of 3 cores, `mix` at 63,000/s kept the shard executor 74 to 88% busy. These are shares of a node's processor time, from three profiles.

| work | share |
| --- | --- |
| Calls, up to their lock or their task | 6.2% |
| Procedures at shards | 6.2% |
| Applying entries, for three replicas | 4.5% |
| Commits | 3.2% |
| Retries of snapshot reads | 2.7% |
| The scan of the fresh reads that wait for the clock | 2.6% |
| Replies, with the prefetch of their trees | 2.3% |
| The prefetch for calls | 1.5% |

A cache miss also read Pebble on that thread, and each scan visited the whole cache.

## Direct calls

A call of one operation uses the lock table without an activity. Its reply is a slot in a queue, which is sent without a read of its transaction.
A fresh read waits for its read index, then in a heap for the clock, and reads only then. Anything unusual goes to an activity, which repeats
the operation. That is safe because such an operation has left no write. `TestDirectCallsReplyLikeActivities` compares the two paths.

In profiles of `BenchmarkEngines` without the collector, the shards' work was 0.65, 0.67 and 0.70 times all other work at cc451fb, and 0.61, 0.56 and 0.62
at 5dc2feb: 11% less. The runs were side by side on a busy machine.

The aim was a third of a call's cost, and this does not reach it. We expected the tree to be most of that cost, but most is the lock itself.

| option | why it was not built |
| --- | --- |
| Locks as slots without pointers, promoted to the table on a conflict | Creating, linking, prefetching and freeing transactions and holders is about 30% of the remaining shard work in `BenchmarkEngines`. Slots might halve that. Waiters, snapshots, expiry, revocation and inspection would each need a second kind of holder. It is the largest gain left. |
| A read that waits for every coordinator's closed timestamp at once | It would miss the outcomes that end a wait early. Retries are still about 14% of the shard work. |
| Followers apply entries only at a checkpoint | See [the shard's data path](shard-data-path.md): it saves little and delays a failover. |

## Cold records

The store reads on a goroutine of its own, and the record stays in the cache as unloaded until then. A key that the store's filter excludes needs no
read. A task could not do this, because the executor waits while its tasks run. A procedure that reads 10,000 cold records in turn would pay
one step of the engine for each and miss its deadline, so after eight it reads them itself. The gain is not measured.

## Scans

An ordered index of all cached and unflushed keys would cost every insertion a tree operation. So the leader builds one in the background
when a prefix is scanned, and drops it 30 s after the last such scan. Bounds on the keys of each slab would not help, because keys arrive in no order.

With 20 ms round trips, the median scan of an empty prefix took 24 ms, and 24 to 25 ms beside 200,000 other records, in five runs of six.
The other run, on an overloaded machine, took 86 ms, and its cause was not found.

## Log bytes

A booking of `mix` logs 1,690 bytes: 860 in locks, 400 in written values, 240 in deltas and 170 in commits. Written values are also in the locks.

| codec, for each entry | size | µs a booking to compress |
| --- | --- | --- |
| Snappy (chosen) | 68% | 5.6 |
| S2 | 70% | 6.5 |
| Zstandard, fastest | 54% | 41 |

The loop compresses, so the shard executor only decompresses. Three alternated runs of `mix` at 36,000/s on 32 cores, against 375c215, without one
run of that commit which collapsed on a starved host:

| for each booking | before | after |
| --- | --- | --- |
| bytes to disks | 7,221, 7,296 | 5,186, 5,451, 5,385 |
| bytes between nodes | 6,985, 7,156 | 5,588, 5,890, 5,843 |
| node CPU, ms | 0.578, 0.575 | 0.565, 0.581, 0.567 |
| p99, ms | 212, 216 | 389, 227, 294 |
| seconds that the processors waited for their host | 10, 12 | 81, 26, 55 |

The tail follows the last row, so these runs say nothing about latency. An entry that would shrink below half is [padded to half](store-work.md). Checkpoints and
flow control count the log's bytes, and would otherwise admit 20 times as much memory.

A commit could refer to the value in its lock record, which would save up to 400 bytes. It was not built, because a reader of commits would then need
the earlier entries too.

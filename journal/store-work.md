# Store work

## Problem

`mix` wrote 7.6 to 8.7 KB a booking to the disks of 40 separate machines, and 5.5 KB on one machine. Some reads of the store, and the digests, still ran on
an executor or the loop. All figures below are from single runs on a busy 32-core machine.

## Where the bytes went

We suspected the feed, the index and the padding of frames. But the bytes between nodes differed just as much. With `--url`, the benchmark gives every name a prefix of
nine bytes. Most entries then compress to less than half, and such entries stayed uncompressed, to bound the memory for each byte of the log.

| entries of `BenchmarkEngines/mix` with that prefix | stored size |
| --- | --- |
| Uncompressed below half, which is 85% of the bytes | 95% |
| **Compressed, and padded to half** | 52% |
| Compressed, with a weaker bound | 50% |

`fencetx bench --url URL --rate 5000 --records-per-site 10000 --warm-up 5s --duration 35s` on 6 sites, whose bookings are smaller than those of 40:

| for each booking | before | with padding and the second table below |
| --- | --- | --- |
| Bytes to disks | 3,467 | 2,681 |
| Bytes between nodes | 2,996 | 2,465 |
| Node CPU, ms | 0.621 | 0.621 |

On 4 sites at 6,300 a second without a prefix, a frame had 2.7 KB of padding, which was 23% of the log. A throwaway program rewrote one node's tables by kind of key:

| keys | share of the tables | size without Snappy | size with blocks of 16 KiB |
| --- | --- | --- | --- |
| Bookings | 38% | 171% | 92% |
| Feed segments | 31% | 156% | 100% |
| Windows | 14% | 191% | 93% |
| Index | 11% | 128% | 98% |
| Counters | 3% | 343% | 90% |

Neither setting was changed. Compression is about 1% of a node's CPU time, and larger blocks make reads slower. The CPU time of checkpoints was not reduced.

A coordinator's table reached from its manifest to its newest segment, so each compaction rewrote the retained feed. New segments of at least 1 MiB together now have their own table in the
same ingestion, which overlaps no other. A test confirms that compactions skip them; no long run has measured it.

## Reads that stalled a shard

A restored transaction's commit starts the reads of up to 32 records, and leaves the queue until the next one has arrived. A snapshot read of an evicted record, a range read and a pin wait like any other access.

| a procedure's reads after its eighth | 5,000 cold records |
| --- | --- |
| Under the executor's mutex | 21 ms, and a slow disk stalls the shard |
| On the store's goroutine | 10 s. We had guessed 0.1 ms for each step, and it took 2 ms. |
| **On its own task, without the mutex** | 54 ms |

Blocking reads remain for the repeat of a failed read, an inspection, `Replica.GetCommitted`, and a range lock's record that passes the key filter.

## Digests

Each tick starts one slice of the scan on a goroutine, at the same rate as before. The first digests of a new cluster spread over three checkpoint intervals instead of one. Neither effect was measured.

# Lock slots

## Problem

On 40 machines of 3 cores, shards took 37% of a node's processor time under `mix`: calls 11, outcomes 4.4, snapshot reads 3.6, applying entries 6.8,
compressing them 1.6, checkpoints 3.1, and Raft and smaller parts the rest. One lock touched about 17 cache lines, at its grant and again at its commit. The aim was half.

## Decision

A lock that is certain to be granted is a [slot](../docs/internals/protocol.md#lock-slots). Everything unusual first promotes its transaction, so waits, failures,
expiry and revocation still exist once, in the lock table.

| question | choice | rejected |
| --- | --- | --- |
| Slots and holders on one record | Both, if a conservative test of their joint totals passes | One kind at a time: a single long holder would keep a hot counter in the table for ever. |
| A record's slots | A mask of coordinators, and a search of their queues | A list in the record costs each grant and commit further cache lines. |
| Followers | They copy the slots' records, and decode them only for a new leader. | Deferring each record still decodes it. |
| Commit timestamps and deltas in the log | Removed, because nothing read them | |
| A procedure's locks | They become slots when it returns. | Slots while it runs would need the nesting rules. |

## Results

`fencetx bench --scenario mix` with 40 nodes on one machine of 32 cores, in alternated runs of 14 s. Shares are of a node's processor time, without Raft.

| at 45,000/s | e84b5ac | with slots (23262d6) |
| --- | --- | --- |
| node CPU for each booking, ms | 0.510, 0.547 | 0.419, 0.510 |
| bytes between nodes | 6,283, 6,182 | 5,284, 5,568 |
| bytes to disks | 6,282, 6,178 | 4,843, 5,249 |

The host withheld three to five processors in those runs, and a third run of each commit collapsed, so their times are uncertain. In `BenchmarkEngines` the shards' work
fell from 0.75 times all other work to 0.54, in one profile each.

| at 40,000/s | c15dac0 | with the changes below (e34e750) |
| --- | --- | --- |
| node CPU for each booking, ms | 0.497, 0.474, 0.464 | 0.462, 0.466, 0.456 |
| shards | 28.2, 28.5, 29.4% | 27.8, 25.5, 27.3% |
| snapshot reads | 3.8, 4.1, 3.7% | 2.4, 2.5, 2.8% |
| a quote's p50, ms | 166.5, 160.4, 159.2 | 161.3, 161.7, 160.4 |

Each of these is one pair of runs of `BenchmarkEngines`, side by side on a busy machine.

| change | measure | before | after |
| --- | --- | --- | --- |
| A fresh read of a hot counter starts once all active coordinators have closed its timestamp; a vectorized search; a smaller read object | snapshot reads in `mix` | 7.4% | 5.0% |
| A procedure's locks become slots | µs a booking of `application` | 669 | 635 |
| Direct calls do not copy their arguments | KB allocated a booking of `mix` | 41.5 | 40.9 |

Two changes are not measured by themselves. Write sets reuse their blocks, which were most of 2.5 KB a booking. A slot that has outlasted two thirds of its queue is
promoted, because searches of the queues took 1.1% of the busiest node of `uneven`.

The aim is missed. On 40 separate machines with slots alone, shards were 33% of 0.62 ms, against 37% of about 0.66 ms on another set. Checkpoints were 5.6% in that profile.

## What failed

| attempt | result |
| --- | --- |
| Prefetch a queue's buckets and tail, and every key of a sequence; slabs of 1,024 records | Calls fell from 9.4 to 8.0%, and the prefetch rose from 1.9 to 3.6%. Reverted. |
| S2 or MinLZ for entries | 70 and 72% of the size at 2.6 ns a byte, against 68% at 3.2 ns. Not adopted. |

We expected slots to make snapshot reads cheaper. They made them dearer at first, because each retry searched several queues.

These were not built. The gains are estimates from the profile of separate machines.

| idea | why not |
| --- | --- |
| Entries without compression | It takes 2.2% of a node, and saves 1.3 KB on disks and 0.8 KB between nodes, which cost about 1.5%. |
| Log a counter's value once a second, and let followers skip the others | About 1%. Scans, and a conversion that meets later ordinary writes, would each need a new rule. |
| Check a berth's existence without a lock | 0.2%, now that the lock is a slot. |
| An exact mask of coordinators | 0.4%, and a counter for each coordinator in hot records. |
| Write checkpoints past the page cache | The writes take 1.7%, probably for first touches of pages. The next compaction would touch them instead. |

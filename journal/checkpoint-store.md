# Checkpoint store

## Problem

A loaded node checkpoints about 30,000 keys a second, in batches of up to 32 MB. Half are new bookings that are never rewritten. Across 40 nodes,
each microsecond per key costs 1.2 cores. Most reads are for absent keys, and they run on the node's loop.

The test batch has 100,000 new 195-byte bookings with random keys, and 100,000 of 150,000 counters. Numbers are from a 32-core AMD EPYC virtual
machine with ext4, shared with other builds and tests. CPU is the process's user plus system time, compactions included.

## Write path

A throwaway program wrote 12 sorted batches with Pebble's defaults, a 32 MiB cache and bloom filters. One run each. Sorting adds 1.1 µs per key.

| Method | CPU per key, µs | Time to durable, ms | Compactions |
| --- | --- | --- | --- |
| batch with Pebble's log, synced | 8.9 | 192 | 43 |
| batch with `DisableWAL`, then `Flush` | 7.7 | 405 | 43 |
| **write one table and ingest it** | 6.8 | 355 | 13 |

Ingestion is cheapest, needs no memtable, and is durable when it returns. Nothing waits for a checkpoint, so its latency does not matter.
Range deletions go into the same table, which keeps the batch atomic.

## Table and compaction options

`go test -run '^$' -bench Checkpoint -benchtime 20x ./internal/storage/pebblestore`, sorting included, three runs. The baseline has row blocks of
16 KiB, no compression, `L0CompactionThreshold` 8, a 512 MiB base level and 16 MiB tables. Each row changes one thing.

| Variant | CPU per key, µs | Size, MiB |
| --- | --- | --- |
| baseline | 3.31 / 3.03 / 3.04 | 439 |
| columnar blocks (Pebble's default) | 4.23 / 3.95 / 3.85 | 421 |
| Snappy (Pebble's default) | 3.59 / 3.62 / 3.61 | 277 |
| 4 KiB blocks (Pebble's default) | 3.16 / 2.95 / 3.13 | 444 |
| Pebble's default level sizes and threshold | 4.03 / 3.91 / 3.87 | 430 |
| `L0CompactionThreshold` 16 | 2.28 / 2.35 / 2.37 | 439 |

The last row is flattered by stopping between compactions. With 25 batches, which end just after one, threshold 16 costs 2.89 / 2.82 / 2.90 µs
and threshold 8 costs 3.69 / 3.48 / 3.76 µs.

Chosen: row blocks of 4 KiB, threshold 16, no compression. Snappy would save 37% of the disk space for 15% more CPU; CPU is the scarcer resource
here. MinLZ was no cheaper than Snappy in the first experiment (7.1 against 6.8 µs). The cost per key grows with the store, because booking keys
are random and a compaction rewrites the level below; stores above 550 MiB were not measured.

## Absent keys

The first experiment took 16 to 21 µs per absent key in spite of bloom filters. `pebble.DB.Get` does not use the filters of the last level. An
iterator with `UseL6Filters` and `SeekPrefixGE` does: 3.2 to 6.8 µs. Reusing one iterator saved another 1 to 2 µs, but would pin obsolete tables, so
each `Get` opens its own. With the chosen options, an absent key takes 3.4 µs just after a compaction and 10 µs with seven batches in level 0.

## Compactions beside the log

`plain` at 40,000 a second slowed after about 110 s in every run. That is not a number of bookings but eight checkpoint intervals: Pebble compacts level 0
at eight sublevels. All 120 shard replicas then wrote 5.5 GB within 25 s, to a disk that gives about 620 MB/s and of which the logs and checkpoints use 310.
Staggering would not last, because later compactions are larger.

A compaction now writes at the pending bytes divided by two minutes, and twice as fast for every four further sublevels, so a bulk load is not held back.
Tables go to the disk in pieces of 256 KiB. One run each, on a machine that ran nothing else; the second also has a faster engine.

| `plain`, 40,000 a second, after 105 s | before | after |
| --- | --- | --- |
| Most disk writes in 5 s, MB/s | 625 | 410 |
| Most log syncs above 25 ms in 5 s | 638 | 12 |
| Most bookings above 250 ms in 5 s | 33% | 1.9% |
| Refused bookings | 84,540 | 0 |

At 62,000 to 64,000 a second the logs and checkpoints alone write 450 to 480 MB/s, and the one disk is the limit: syncs slow down for 10 to 20 s at a time. A run of 295 s at 64,000
committed 59,217 a second and refused 5.0%. One at 62,000 with `checkpoint-bytes` doubled compacted 12 GB instead of 29, committed 59,208 and refused 2.0%. The default stays, because
it also bounds memory and the replay at a restart. More sublevels would save as much, but reads of cold records, which probe each sublevel, are already 4.6% of a node's CPU time in `mix`.

Background work used to call `runtime.Gosched` every 100 µs. On several processors each call woke a thread, which was a fifth of the store's CPU time. On one, it kept
the processor from polling the network. It now sleeps after each millisecond. With that, writes of 64 KiB instead of 4, and a radix sort with prefetching,
`BenchmarkCheckpoint` at `-benchtime 10x` on three processors went from 2.90 / 3.61 / 3.55 to 1.54 / 1.72 / 1.67 µs a key, in alternating runs.
By the profiles, the yields were about 0.65 µs of that, the sort 0.45 and the writes 0.15.

The scan that enlarges the key filter is paced too. At first it was so always, and under a bulk load an absent key then took 2.1 µs instead of 0.4.

## What did not work

- **Larger blocks.** 16 KiB looked 18% cheaper in one run with columnar blocks. With row blocks and three runs, the gain was gone.
- **A faster sort** (commit 636845b). Sorting on cached 7-byte digits instead of following key pointers gave 3.01 / 3.02 / 2.99 µs against
  3.09 / 3.06 / 3.17 µs. Three percent did not pay for the code.

## A crash window in Pebble

The crash tests failed about once in ten runs with `could not open manifest file`. Pebble 2.1.7 creates a manifest, creates the marker file that
names it, removes the old marker, and syncs the directory once at the end. If a power loss keeps the marker's entry but not the manifest's, the
store cannot be opened. Pebble does this on every open. `markerFS` syncs the directory before each marker change; 60 further runs passed.

# The shard's data path

## Problem

At 60,000 `mix` bookings a second, a node handles 31,000 read-write calls a second as a shard's leader, with their outcomes and 7,500 snapshot
reads, and applies the log of three shards. On separate machines that cost about 10 µs a call. Nearly every costly source line was a load
that missed the cache, at about 250 ns each. By count, a call touched about 45 cold lines, almost all one after the other.

`BenchmarkDataPath` runs that traffic through 16 shards of three replicas on one thread. Its profile had the same shape as a real node's.

```
go test ./internal/engine/shard -run '^$' -bench DataPath -benchtime 100000x
go test ./internal/engine/shard -run '^$' -bench LongHolders -cpu 1 -benchtime 8x
```

## Result

Alternated runs on a shared machine, against 72799cb. The first row includes the benchmark's own traffic generation.

| measure | before | after |
| --- | --- | --- |
| ns a call | 5,207, 6,786, 5,908 | 3,892, 3,557, 3,841 |
| a collection beside one shard's replicas after 100 s of that traffic, ms (three in one process) | 15.8, 18.2, 16.4 | 7.2, 6.7, 6.8 |
| bytes a long lock holder | 1,029 | 850 |
| ns of a collection for each | 430, 797, 1,060 | 683, 697, 892 |
| ns to expire one | 1,370, 1,529, 1,953 | 898, 876, 1,163 |

The aim was half of the time a call, and the benchmark shows 63%. Profiles of real nodes give 9.9 and 4.7 µs, but they come from different sets of
machines and rates, and the second also has the changes of `call-path.md`.

## Changes for processor time

Each pair ran once, side by side. Repeats differ by up to 15%, so a smaller difference is no evidence by itself.

| change | ns a call before | after |
| --- | --- | --- |
| Prefetch a replica's slots, and the records of a frame's calls | 5,881 | 4,938 |
| One object of 7 lines for a transaction and its first lock; one list, not three; one timer a coordinator; hashed writer groups; prefetch every level | 4,739 | 4,223 |
| A coordinator's waiting snapshot reads in an array, with a bitmap of its decided writers | 3,682 | 3,087 |
| A hot record's versions in consecutive slots (`readVersion` alone; that pair's totals were 3,087 and 3,208) | 360 | 100 |
| Prefetch entries and buffer tails; a writer group's first vote in its slot (two runs) | 3,791, 4,234 | 3,518, 4,296 |
| A record's later write overwrites its earlier one in the same entry (two runs) | 3,518, 4,296 | 3,442, 4,080 |
| A coordinator's follower queues a decision after 500 ms, only for shards that lack it (package `coordinator` in `BenchmarkEngines`) | 3.0% | 1.9% |

No format changed.

## Changes for the collector and the store

A run of 15 s never fills the record cache. One of 100 s (6 sites, 12,000 a second) did, and showed two more problems.

| problem | change | before | after |
| --- | --- | --- | --- |
| With one reference bit, inserted records displaced the less popular counters. A reload from Pebble takes 25 to 50 µs. | Count hits, but not those on an absent record | 29,000 reloads of counters on one node | 270 |
| The cache was mostly records that are never read again, each with pointers to mark. | Evict them after 4 s, and keep the write sets of the last checkpoints, which have them without pointers | 278,000 slots in the benchmark | 69,000 |

The write sets cover about as much time as the slabs did, so cancels reach Pebble as often as before. The version log also lost its pointers, and
replicas defer lock records (below). Together these took a node's marking from 35 to 22 ms a cycle, in one pair of runs on 6 sites. Rings and pools now
shrink after a burst, which is not measured.

## What failed

| attempt | result |
| --- | --- |
| Followers apply 25 or 200 entries at a time, to run warm | 24% and 33% of the leader's time, against 27%. The write set's index is larger than the cache in any case. |
| Replicas defer lock records, and skip those whose end sets a bit (9376ce8) | `Apply` took 820 to 890 ns a call against 770, so it was reverted. It came back (25bd84b) for its memory: the slots that it avoids had grown to 19 MB with pointers on a real node. |
| A snapshot read remembers its coordinators, and skips the second scan once all have closed | About 2%, within the noise, for one more condition on which safety depends. Dropped. |
| Closed timestamps in one dense array | No change. We suspect that the scan's cost is mispredicted branches. |
| `bytes.Join` for an entry, to skip clearing its memory | `sealBatch` took twice as long, in two runs. |
| Followers apply their log on another goroutine, or only at a checkpoint | Not built. The first saves no processor time, and the second adds an estimated 100 ms to a failover. |

We expected a prefetch to make a miss almost free. On virtual machines one to a cold page still takes 30 to 60 ns, probably for its nested page walk.
We also missed that indexing through a pointer to an array reads the array's first byte, as a nil check. That was one more miss for each record.

## What stands in the way

With one shard in place of 16 the benchmark is only about a fifth faster, so what remains is mostly instructions, and the profile is flat.

- A procedure's keys are unknown until it runs, so its lookups are not prefetched: 2% of a real node.
- A cancel of a booking older than about a minute reads Pebble on the shard's thread, 40 to 60 µs for each of its records.
- A snapshot read undoes every later version of its record, at 3 to 4 ns each.
- A long lock holder is still 850 bytes with pointers.

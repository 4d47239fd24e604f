# Reuse of frame and entry buffers

## Problem

A node allocated about 44 KB for each booking of `mix` with its quote. That memory is always cold, and it forces a collection every 10 to 20 s.

`BenchmarkEngines` was the wrong tool: a quarter of its 56 KB is the simulated disk and network, and much of the rest fills pools and queues once. The figures
below are the difference of two `allocs` profiles, 14 s apart, of 20 real nodes at 4,000/s. They ran with `GOGC=25`, because only a collection updates that profile.
Each column is one run.

| source (KB a booking) | before | after | change |
| --- | --- | --- | --- |
| Decompressed entries, at three replicas | 5.9 | 0 | A pooled buffer. Deferred locks and decisions are copied to a queue of reused blocks. |
| Received and loopback frames | 6.4 | 1.2 | The transport reuses its buffer. Arguments and results are copied. |
| Sealed and compressed entries | 3.2 | 0 | Raft copies a proposal anyway. |
| Roots | 2.5 | 2.3 | None |
| Entries in Raft's log, at three replicas | 3.5 | 3.4 | None |
| Write sets and hash indexes | 2.6 | 2.5 | None |
| All | 44 | 29 | A quote also reuses its plan, and builds no error for a free window. |

About 6 KB of the rest is Raft's messages. Their number depends on time, so they matter much less at a higher rate.

## Frames

| option | verdict |
| --- | --- |
| Count the references to a frame | Not built. Arguments and results reach user code, which may keep them. |
| Each handler copies what it keeps | Not built. It would save most of the remaining 1.2 KB, but each new handler could corrupt data. |
| Copy every aliased field after decoding | Chosen. Four kinds of message have such fields, and the handlers did not change. |

The copies are 0.4% of `BenchmarkEngines`. A frame above 64 KiB is never reused, so a large value is not copied again. The simulator overwrites each frame after
its delivery, and each entry after it is applied.

## CPU at the root

Profiles of 40 machines at 63,000/s had no function of the root above 1% of its own time.

- A loaded cluster has a few single revocations, so each fence check searched a map: 0.9% of a node. A bit filter takes `BenchmarkCovers` from 20 ns to 2 ns.
- A batch's lists, and one field of the tree, were cold after the round trip. With a prefetch and a move of that field, the three functions that read them went from
  1.6% of `BenchmarkEngines` to 0.4%, in one profile each.

## Not built

- A root has about 300 bytes (estimated) of fields that only a called activity uses.
- A follower could reuse its write set after a checkpoint, once no value of an earlier leadership aliases it.
- Freight locates each key twice, once to group the operations by shard. `LocateKey` is 0.9% of a node.

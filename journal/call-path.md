# The cost of a call

## Problem

At 60,000 `mix` bookings a second, each of 40 nodes makes and hosts 39,000 calls a second. The activity runtime and the procedures had about 35% of a
node's CPU, and about 35 KB of a booking's allocations. No source line had more than 2%: the time went to cache misses, on fresh memory and on state that is
touched once per round trip.

## Method

`go test -run '^$' -bench Engines -cpu 1 -benchtime 50000x .` runs 40 engines in one thread, with the real procedures and scheduler, at 60,000 bookings per
simulated second. Each engine finds the cache filled by the others. At 0454574 it showed the same largest costs as a profile from separate machines.

The machine was shared, and one binary took from 390 to 640 µs a booking. So the table divides the profile's time in the call path (activities, routes,
codecs, the library, `freight` and the scheduler) by the time in everything else in the same run. That understates a change that also helps the rest. Each
commit and its parent ran alternately, three times.

## Changes

| change | ratio before | ratio after | gain | KB per booking | allocations |
| --- | --- | --- | --- | --- | --- |
| 1. Recycle a fan-out's calls as their replies arrive (6e49da0) | 1.14, 1.09, 1.19 | 1.04, 0.95, 1.07 | 10% | -7.2 | -17 |
| 2. `Batch`, and operations in place of procedures (fc96ec2) | 1.16, 1.15, 1.04 | 0.94, 0.92, 0.87 | 19% | -18.0 | -94 |
| 3. Prefetch for up to 16 calls and 16 replies of a frame (086cbb4) | 0.97, 0.99, 0.84 | 0.91, 0.84, 0.81 | 8% | 0 | 0 |
| 4. Prefetch pooled values, durable replies and resumed roots; shorter varint paths (b3a5186) | 0.90, 1.01, 0.89 | 0.82, 0.90, 0.75 | 12% | -0.3 | -15 |
| 5. Recycle waits and plans, and prefetch what a reply unlinks (d236356) | 0.73, 1.02, 0.83 | 0.89, 0.84, 0.85 | within the noise | -2.4 | -12 |

1. A `Child` has 192 bytes, with its rare fields behind a pointer. `RunCalls` hands none to its caller, so a reply frees its `Child` while that is in the
   cache. Bit masks replace the searches of the knowledge and of the participants, and a wait counts its children in place of visiting them.
2. About 19 of a `mix` booking's 26 calls read or add to one record. As operations they run where the frame is decoded, with no task and no copy of their
   arguments. No user code can keep their tree, so it is recycled. A quote's waiting read parks no goroutine.
3. `HandleReply` fell from 10.3% of the profile to 5.2%, for 1.7% in its prefetch. Change 2 made a call's key known before it runs, so the shard prefetches too.
4. The varint writers append in place, which avoids a write barrier.
5. The loop that sends durable replies fell from 3.6% to 2.8%.

Keeping a site's only shard in the table of site names (ba1836e) took `LocateKey` from 1.35% to 0.98%.

Run side by side, 14d44cf spent 226, 249 and 253 µs a booking in the call path, and f64c8f5 spent 102, 109 and 132. The whole booking took 450, 491 and
506 against 246, 256 and 293 µs. That range of commits also changes the shard and splits the engine; the gains in the table multiply to 41%, not 53%.

On 8 sites, in one run each of 0454574 and ba1836e, the largest node had 244 and 218 MiB with 50,000 open holds, and 204 and 214 MiB with 67,000 running orphans.

## A finished operation is not indexed

An operation that needs no wait has ended before `HandleCall` returns, and only its reply waits for the log. It has no timer and no index entry. A `Quiesce`
message that arrives meanwhile is acknowledged as if the reply had been lost, and the caller then reports the abort to the shard.
`TestOperationCancelledBeforeItsReplyLeavesNoWriteAndNoLock` covers that. The hazard tests caught all 76 mutants at b3a5186.

## What failed or was not built

| attempt | result |
| --- | --- |
| Prefetching a frame's bytes ahead of the decoder | Decoding had 5.2% before and 5.5% after. Dropped. One thread cannot show whether it helps when another processor wrote the frame. |
| Sizing a `Batch`'s buffer from its previous use | A new or failed batch allocated several times for each step. A buffer that doubles from 512 bytes is the 15 allocations of change 4. |
| Recycling the trees of procedures, behind a small handle that user code keeps | Not built. It was the first plan, but change 2 leaves four such calls a booking, and two of those start children that user code can keep too. |
| An operation that inserts if absent, for the booking's ID | Not built. In 44% of bookings that shard has a voyage too, and needs the procedure anyway. |
| Fewer acquisitions of the mutex in a procedure | Not built. `Unlock` had 1.5%, probably because its atomic instruction waits for earlier stores that miss the cache. |

We expected compact layouts to be the large gain. It was the work that change 2 removes.

## What remains

In a profile from separate machines, taken before change 5, the call path has about 27% of a node's CPU without the scheduler: activities 10, `freight` 6.6,
codecs 5.7, the library 2.6, and key lookup and routes 2.4. No function of it has 1%. Each root still parks a goroutine, and waking one costs a system call when a processor is idle.

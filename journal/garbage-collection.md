# Garbage collection and the loop

## Problem

At 40,000 `plain` bookings a second on 32 cores, 1 to 5% of bookings took over 250 ms although a third of the machine was idle. Each node
has one processor, and collected about every 3 s, for a median of 185 ms.

All runs here are on a 32-core AMD EPYC virtual machine that ran nothing else, with 40 nodes and the generator.

## Timers during a collection

A processor without a runnable goroutine marks the heap. In Go 1.26 it stops for a runnable goroutine or a network event (`pollWork`), but
not for a timer. A loaded loop sleeps until its next tick, so a 2 ms sleep can last until the marking is preempted, after 10 to 20 ms.
A call needs several iterations at its leader and at a follower.

During a collection, a kernel timer now produces a network event every millisecond (7026917). Three alternating pairs of `mix` at 38,000 a
second for 25 s gave a p99 of 5,001, 1,712 and 414 ms without it, and 956, 763 and 343 ms with it. The host took up to two processors and
grew quieter throughout, which favors the second of each pair, so the size of the gain is uncertain.

## A second processor during a collection

On one processor the background marker takes a quarter of the time, in slices that grow to 20 ms. A node that is half busy, and waits for the
operating system besides, then falls behind for the whole collection. With 40 nodes, most bookings meet such a node. A node with
`GOMAXPROCS=1` now raises it to 2 while it collects. Two processors all the time would cost more in wake-ups (cpu-per-booking.md).

| one pair of runs each | one processor | two |
| --- | --- | --- |
| `mix`, 44,000 a second, 25 s: p99, ms | 248 | 210 |
| median collection, ms | 121 | 45 |
| node CPU per booking, ms | 0.508 | 0.508 |
| `long-bookings`, 36,000 a second, 70 s: goodput | 83.1% | 99.3% |
| median collection, ms | 253 | 87 |

## The generator

The generator has a goroutine for each operation in flight, 20,000 to 100,000, and a collection scans and shrinks their stacks. In each
collection, arrivals started 75 to 650 ms late, and sometimes over 2 s. That is counted as the cluster's latency, and one such stall lost 15,084 holds for
lack of renewals. The long stalls came only while the virtual machine's memory was being touched for the first time.

The generator now touches its memory before the load, and collects about every 30 s (3dd4eaf). The latest start in 28 s of `mix` at 42,000
a second, in alternating runs, was 646, 564 and 119 ms before, and 379 (on a busy host), 38 and 18 ms after. Those runs are too short to contain a collection.

## On separate machines

At 62,000 `mix` bookings a second, a node allocated about 57 MB/s. A second with collections had 10 to 40% of late bookings, and one without 0.4%.
Single runs of 16 to 30 s on nodes of 3 cores:

| option | result |
| --- | --- |
| No collection | p99 1,498 ms against 338. The first touch of a page is slow on these machines. We had expected an upper bound on the gain. |
| Growth of 512 MiB in place of 128 | p50 183 ms against 216. Chosen, up to 896 MiB, for a node with several processors that would collect more often than every 20 s. |
| A random share of the growth, so that nodes collect apart | The worst second had 9% of late bookings against 22%, and the mean was about the same. Chosen, because a booking absorbs one short pause. |

A generator's collection is nearly all mark assists: each of its thousands of goroutines is charged a minimum of work when it first allocates. So the generators of these
runs have `GOGC=off`. The primary must not: with it, one stopped responding while it verified 9 million bookings, probably out of memory.

## Not built

| idea | why not |
| --- | --- |
| Start a cycle by lowering `GOGC` for a moment, to avoid the sweep that `runtime.GC` does itself | A goroutine that allocates in that moment would have to mark the whole heap. |
| Encode a checkpoint's open transactions off the loop | With 75,000 holders it takes about 23 ms. `long-bookings` meets its goal without it. |

## Collections on busy hosts

On 40 machines of 8 cores, `mix` at 62,000 a second had a p99 of 291 ms. Most seconds had 100 to 300 bookings above 250 ms, which meets the service level. Of 69,000 late bookings, 28,000 fell in seven seconds in which nodes on busy hosts collected.
We first blamed collections for 27,000 more, but in those three seconds a shard leader's host withheld 4.6 cores. Five other seconds with 14 collections had no excess.
All three loop iterations above 150 ms in that period ended within 0.1 s of their node's collection, on hosts that withheld 2.4 to 4.8 cores. The runtime's own pauses were at most 16 ms.

A collection needs only about 0.2 s of CPU, but it runs a thread on every idle processor, and each of its steps waits for the slowest of them. We traced 14 collections of nodes that shared 6 cores with 9 spinning processes.
Loops and executors waited 8 to 28 ms at a time, for several causes: a descheduled marker that had suspended them to scan their stack, a mark assist, a stop of the world, or a core. No single cause dominated.

| option | result |
| --- | --- |
| `GOMAXPROCS` 4 in place of 7 during a collection | In that set-up with a collection every 1.5 s, the p99 was 143, 188 and 807 ms against 140, 111 and 165, on a noisy machine. Dropped. |
| No markers on idle processors | Go 1.26 omits them only in the collection that it starts itself after two minutes. |
| Up to 2.4 GiB of growth and 60 s between collections on large machines ("Collect garbage less often on large machines", reverted) | One pair of 120 s on the 40 machines: 114 collections against 283, and a p99 of 274 ms against 362, but runs of one build differ as much. The largest node had 2.7 GiB against 1.4. Three pairs on a quiet machine showed no gain. |

With rarer collections, late bookings still came in bursts, and 1.4% were late against 2.5%. So a collection is only one of the occasions on which a busy host stalls a leader.

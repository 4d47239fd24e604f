# Third independent check

A model-labelled check of amendments, reservations, timers, the change feed, ranges, indexes, `CallFirst`, required operations, handovers, archives,
incremental backups and the gRPC port, and of the tests that changed with them. The model had written none of that code.

## Problem

Each feature had tests of its own, mostly in isolation. The question was whether the promises hold when an application combines them under faults.
All runs used real processes on one shared 32-core machine, at a load average of about 60.

## Method

An application in another module uses only the public API, and shares no code with `fencetx verify`. Its 19 clients use five nodes with ten shards, and one request in eight
has a timeout below 85 ms. The faults are SIGKILL of one node or all, an empty disk, a rolling restart, SIGSTOP, a partition, a cut link, a delay, a disk stall,
a moved replica, and clock steps of up to a minute at one site.

| promise | workload | check |
| --- | --- | --- |
| The feed has each commit once, in serial order | `Book`, `Reserve`, `Confirm`, `Amend` and `Cancel`; bookings and amendments as alternatives of `CallFirst`, also with one ID; a cancel in a child that fails | Each booking's changes equal its client's history. A replay sells no slot or window twice. The live feed equals a later read. |
| Quotes and listings are fresh and consistent | One of each after every request, through random nodes | They equal the client's model, and the replay at their timestamp. |
| No phantom, also in an orphan | Nine tokens move between four ranges of capacity three, in procedures and sessions. Losing alternatives ignore their context and read on. | Every view has nine tokens, and an index agrees with its range. |
| Only one alternative commits; a timer fires once, and not early | Each alternative writes, emits an event and schedules a timer | The feed has only the winner's event and its one firing. |
| A failed required operation lets nothing commit | Required and plain `Add`s in children and alternatives, on counters from 0 to 3 | Each failure that a commit survived is true at its position in the feed. |
| Archives lose and repeat nothing | `archive` and `backup --incremental` in a loop, with timeouts that interrupt them | Each booking is in the cluster or in one line. |
| Timers survive a restore | A backup under load is restored into five shards | All timers fire, all reservations end, and quantities, windows and listings agree. |

## Results

| check | result |
| --- | --- |
| Eight runs of 50 to 90 s: all three variants, six with six executors, five with archiving, one under the race detector | No loss, no wrong view, no remaining transaction, and no race. See the second row below. |
| 5,600 bookings of 0.1.0, killed under load | All open, and are listed. Some were then amended and cancelled, and one disk was emptied. |
| A stock Python gRPC client through a rolling restart, 3,939 acknowledged bookings | None is lost, and no refused one committed. |
| Random nested programs under faults, two seeds of 60 s | No violation. |

| fault | action |
| --- | --- |
| After archiving had closed its first choice, a booking that held its second could not be amended with the same berths. | The request continues to the window that it holds. |
| A procedure that succeeds despite a failed required operation gets `invalid_argument`, which its idempotency key does not record. A repeat can commit. | Left as it is, like a panic. The manual's list of unrecorded errors lacked it. |
| A remote procedure that times out in a lock wait is named in the error, but its record is not. | Open. |

## Changed tests

| change | verdict |
| --- | --- |
| The heap test has a deadline of 30 minutes | Stricter: only its aborts can free the heap. |
| The simulator's outage waits for delayed frames and scheduled restarts | As strict. That phase checks progress under one failure, and those were a second. Safety is checked throughout. |
| Longer election, client and I/O timeouts | As strict, where the injected delay grew with them. |
| `fixed-placement` in `test/cluster` and `test/deployment` | Weaker. Their restarts and moves do not run with the default. `test/faults` and the runs above do. |
| The cleanup bound on the fence clock | Weaker: it would miss a fence clock that runs slowly. The probes of `test/faults` use real clocks. |
| `test/limits` without `-full` | Weaker. It checks the refusals, but not that the largest transactions fit the default timers. CI does not run `-full`, and this check had no idle machine. |
| `TestFixedSeeds` adds seeds until every event has occurred | As strict. Every added seed must pass, and their number is bounded. |
| `TestRevocationEvictedAtCap` starts its calls before the partition | As strict. It requires the cap, and catches its mutant. |
| `FuzzApply` failed for one input | The test was wrong: it compared the order of a hash table. It now compares each transaction's locks from before the checkpoint, and the other bytes. 732,526 inputs passed. |

### Overload

Each row has four to twelve seeds of `go test ./test/overload -seed N`.

| limit | measured | verdict |
| --- | --- | --- |
| Recovery to 85% in 4 to 8 s | At least 94% in 5 to 8 s, in nine of eleven cases | Weaker than the target. It is 90% in 5 to 8 s now. |
| The same with limited interfaces, after a stall or a cut | About 60% for 8 to 12 s, until the catch-up ends. After a cut it dips again, to as little as 83% for 3 s. | **The system misses the target.** The test requires 50% during the catch-up, which it did not check before, and 90% over the next 20 s. |
| Jitter: p99 of 315 ms | 250 to 266 ms | Weaker than the service level, which the system just misses with these stalls at 77% utilization. |
| Bursts: under 1% of errors at clients | No seed failed | It counts as the service level does, after retries, and bounds no latency. A burst exceeds the capacity, and p99 reached 730 ms after one. |
| A rush leaves others 85% | 96 to 101% | Above the required 80%. |
| A light credential keeps 80%; an overloaded shard 80% | 93 to 100%; 90 to 97% | No promise has a higher figure. |
| Small transactions beside large results: p99 of 500 ms | With relays 386 to 640 ms, and above the limit for two seeds of twelve | **Not fixed.** The test passes for its own seed. |

For the last row, our first guess was the time for which each hop stores a fragment. With fragments of a quarter of the size, four seeds failed. The second was that the lane's queue
made a node look busy, and omitting it changed almost nothing. Without offloading, p99 is 353 to 435 ms. One wait of 15 ms at the caller offloads a few requests, so the
sender opens a lane to another node. That lane takes the first one's queue for part of its path, and adds its own. A base round trip from the monitor might prevent that. We did not
try it, because it could shrink the window wherever acknowledgements are late for lack of a processor.

## Not tried

Power loss, more than five nodes, relays and TLS for clients on real processes, added or removed sites, two wrong clocks, and peak load.

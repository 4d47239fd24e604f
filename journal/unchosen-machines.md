# Forty machines as they come

## Problem

`mix` at 63,000 a second must hold a p99 of 250 ms on 40 machines of 3 cores that nobody has chosen. It does not yet. This entry lists every such run since 0.1.0, so that the
next design starts from them.

## Runs

Each set was a new allocation of virtual machines (AMD EPYC), with three more for the generators. Warm-up was 10 s. Sets 1 and 2 measured 15 or 20 s, and set 3 120 s.

| set | code | p50 / p99, ms | node CPU, ms | refused | note |
| --- | --- | --- | --- | --- | --- |
| 1 | Before the speed work | 195 / 422 | 0.760 | | |
| 1 | With aligned clocks | 220 / 612 | 0.758 | 4.1% | Void |
| 1 | The same with `GOMAXPROCS=5` | 224 / 723 | 0.805 | 7.4% | |
| 2 | With aligned clocks | 201 / 442 | 0.730 | 0.3% | Void |
| 2 | Prefaulted heap, followers on the loop | 204 / 633 | 0.764 | 0.6% | |
| 2 | Direct calls, without the previous row (992211a) | 213 / 708 | 0.742 | 4.0% | |
| 2 | The same with `tick-interval` of 5 ms | 240 / 556 | 0.679 | 0.1% | |
| 2 | Both (0b0437b) | 185 / 334 | 0.691 | 0 | |
| 2 | Coroutines | 178 / 315 | 0.688 | 0 | Void |
| 2 | The same with `GOMAXPROCS=2`, now the default | 175 / 292 | 0.633 | 0 | |
| 2 | The same, minutes later (369c835) | 218 / 685 | 0.664 | 5.0% | Two machines lost 1.1 and 1.3 cores to their hosts |
| 2 | A second iteration in each tick, two processors | 183 / 553 | 0.656 | 0.3% | One lost 0.8 |
| 2 | The same with three | 221 / 696 | 0.749 | 13.2% | Two lost 1.2 and 1.4 |
| 2 | Sequences and compressed entries (cc60d0a) | 189 / 357 | 0.649 | 0 | |
| 2 | The same through gRPC | 266 / 835 | 0.917 | 17.8% | Void; generators of 6 cores |
| 2 | The same with the scenario `application` | 1,284 / 5,005 | 0.959 | 23.9% | 43,910 commits a second |
| 3 | c56acb6 | 181 / 729, 177 / 562, 179 / 480 | 0.652 to 0.659 | 0.1 to 0.5% | The first is void: a generator lagged by 2.6 s, for a reason not found |

## What they show

- **The p99 belongs to the worst machine.** In set 3 the same node was last for 55 to 79% of the late bookings in all three runs. Its shard executor averaged 50 to 56%, against 74 to 88%
  on the worst nodes of the first run. Where we recorded steal time, the late nodes of set 2 were those that lost most. We did not record it in set 3.
- **One run cannot rank two designs.** Nearly the same code gave 292 and 685 ms within five minutes. CPU a booking is far steadier.
- **A machine uses 0.6 cores beside its node,** mostly in the network's tunnel. Threads waited 0.4 to 2 s a second on run queues although a core was idle on most machines.
- **Delays and batching explain 115 ms of a booking** (`BenchmarkSimulatedLatency`, at 8,000 a second). Real nodes took 163 ms at 36,000 a second.

## Wrong guesses

- We expected direct calls and sequences to take a third off a booking's CPU. All changes together took 10 to 14%, across different sets, and the largest single step was using fewer threads.
- We expected more processors to shorten the waits. They lengthened them.

## The second design

It has [lock slots](lock-slots.md), [no blocking system calls](monitor-thread.md), [credit windows](flow-control.md), [offloading](slow-machines.md) and
[earlier closed timestamps](quote-latency.md). The [corrected emulation](emulated-delay.md) accounts for 9 to 14 ms of the medians. Sets 4 to 7 are new allocations.

| set | code | duration, s | booking p50 / p99, ms | quote p99, ms | node CPU, ms |
| --- | --- | --- | --- | --- | --- |
| 4 | The first design (e42e9a9) | 15 | 174 / 293 | 335 | 0.668 |
| 4 | With the corrected emulation, twice | 15 | 165 / 289, 165 / 258 | 312, 287 | 0.656, 0.665 |
| 4 | The same with a `frame-interval` of 5 ms | 15 | 173 / 288 | 291 | 0.651 |
| 5 | Slots, system calls and offloading (0e0eb68) | 15 | 159 / 226 | 255 | 0.622 |
| 6 | All of it, with the feed and timers (fa1f04d) | 15 | 166 / 249 | 274 | 0.624 |
| 6 | With indexes, diagnostics and more executors (837cb7d) | 120 | 163 / 273, 164 / 283, 165 / 286 | 312, 321, 312 | 0.655 to 0.659 |
| 7 | Nearly the same, on 8 cores | 30 | 144 / 186 | 207 | 0.848 |

- **Set 4 shows that most of the fall from set 3's p99 may be the machines.** We did not alternate the designs on one set.
- **The tail is probably the wait for a processor.** On 3 cores a node's threads run 1.04 s a second and wait 0.61 s. On 8 cores they wait 0.05 s, and the service level
  holds although single machines lose 1.1 to 2.0 cores to their hosts.
- **Much of the CPU does not depend on the rate.** `plain` at 125,000 a second takes 44 cores, and `mix` at 61,000 takes 40. The profile is flat.
- We expected the slots to take a tenth off a booking. They took 5 points off the shards' share, and the new features put as much back.

## Next

1. Fewer and fuller frames, through gateways. The kernel and the tunnel take 0.9 cores of each machine.
2. Quotes that do not wait for the slowest coordinator at the shard ([quote latency](quote-latency.md)).
3. Shards that split by load, because `uneven`'s busiest shard is one thread.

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

## Next

1. Locks without an object for each transaction and holder, about 30% of a shard's work ([direct calls](direct-calls.md)).
2. Fewer frames and syncs, which cost the node and the tunnel alike.
3. Moving leaders and roots off a machine that loses over a core. No plausible gain in CPU covers that loss.

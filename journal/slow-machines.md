# Slow machines, busy sites and cut links

## Problem

One slow node kept its leaderships and delayed 44% of all bookings and every hot quote, while `status` was healthy. On [machines as they come](unchosen-machines.md), one or two
set the p99. One cut link failed every booking across it. [The manual](../docs/operations/slow-machines.md) has the resulting rules.

## Who judges

| option | decision |
| --- | --- |
| Callers and followers vote on a node | Not built. It needs a quorum rule, and gives no cause. |
| A node measures itself, and compares that with its neighbours' reports | Kept. A node that is too slow to do so loses an election anyway. It costs one byte a frame, about 12 every 50 ms, and no allocation (272 a booking before and after in `BenchmarkEngines`). |
| A coordinator hands over with its open roots | Not built. A coordinator without new transactions has no prepared writers, so no quote waits for it. |

## How much to offload

`TestBusySiteOffloadsToSeveralNeighbours`: 8 simulated sites, of which one gets 4.5 times the mean. Without a saturated executor the p99s are 162 and 233 ms. Two seeds each, at 2733430.
The variants were edits of one constant.

| policy | booking p99, ms | quote p99, ms | share that stays |
| --- | --- | --- | --- |
| Only a slow node offloads, after 700 ms | 315, 316 | 476, 486 | 33% |
| Everything while input waits, and nothing otherwise | 227, 229 | 324, 325 | 62% |
| A fraction that decays in 2 s | 230, 235 | 313, 319 | 55% |
| **A fraction that decays in 10 s** | 213, 213 | 285, 288 | 51 to 60% |
| The same in 30 s | 211, 215 | 285, 297 | 22 to 64% |
| Everything at the first wait, decaying in 10 s | 207, 208 | 281, 282 | 34% |
| The chosen fraction, to one neighbour | 203, 222 | 278, 291 | 53 to 64% |

Offloading everything at once was as fast, but one hiccup would then forward all requests. The choice of targets was changed later:

| targets | booking p99, ms |
| --- | --- |
| Within 50 ms | 195 to 199 (6 seeds). A brief delay sends requests that far for seconds. |
| Within 25 ms, and others only if there is none | 181 to 187 in most seeds, but 291 in 2 of 20: the neighbours became busy in turn. |
| **Others too if there are fewer than three**, and only if the wait has exceeded their round trip | 218 to 221 (10 seeds) |

## Recovery

`bench --scenario slow-node --workload uneven --no-exhausted-records --sites 6 --records-per-site 5000 --rate 1500 --duration 24s --warm-up 2s`, one run each on a shared machine with a load average of 55 to 70:

| fault | service level back after | failed bookings that avoid the site |
| --- | --- | --- |
| `slow-processor` | 1.35 s | 0 |
| `link-delay` | 2.15 s | 0 |
| `slow-disk` | 1.15 s | 0 |
| `cut-link` | 1.15 s | 0 |

Four earlier runs, beside other tests, missed the 3 s. In the one that we inspected, p99 was near 250 ms before the fault. Before [flow control](../docs/internals/flow-control.md), `link-delay` got 42 unrelated
bookings refused. Under link delay the handover alone takes over 500 ms, because two of its steps are delayed.

One run on 40 virtual machines beside the whole of `uneven` at 60,000 a second (fa1f04d) did not recover, not even after the fault: the exhausted account's shard stayed saturated.

## Wrong guesses

- **A starved machine would show in its executors' queues.** On 40 virtual machines, those that lost 0.4 to 0.9 cores waited 1.5 ms there, and their network path added about 10 ms a hop. Hence the step delay.
- **A follower's cost for each message predicts its load after a move.** A shard that was saturated by an exhausted account moved from 6 cores to 3, and saturated both followers in turn. The prediction now
  allows a follower at most twice the speed, and such a shard returns and stays.
- **Offloading helps any overloaded node.** With idle cores beside a saturated shard it only loaded smaller neighbours.
- **A long round trip is the node's own.** A saturated link's queue looked the same, and forwarded requests kept it full. A fluctuating delay, and one through a relay, no longer count.
- **Two quick answers through a third node prove a cut.** After a pause, a path through a third node can be faster than the direct one. The two answers are now 100 ms apart.

## Not built

A single link that is slow but not cut gets no detour. gRPC and JSON clients get no hint to leave a slow node.

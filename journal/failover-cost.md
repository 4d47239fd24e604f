# What a failover costs beyond its election

## Problem

A shard gets a new leader in about half a second. Yet at peak load a site's outage failed bookings, and its slowest request took over 3 s.
A model-labelled study traced the requests of such runs to separate causes. This entry has the change for each, and what it gains by itself.

Unless a row says otherwise, the runs are `loadbench -sites 6 -workload uneven -no-exhausted-records -records-per-site 3000 -warm-up 1500ms -fault-start 500ms`
with seeds 1, 2 and 3, each against the change's parent. `SLOW` adds `-cores 1` and five times the default costs of a call, a message, a procedure and a kibibyte.
Six such machines complete about 2,800 bookings a second.

## Changes

| cause | change | run | figure | before | after |
| --- | --- | --- | --- | --- | --- |
| A callee's busy time included a step of its clock, which callers subtracted from their lowest round trip. | Such a callee reports no busy time, and callers ignore a negative overhead. | `SLOW -rate 2400 -duration 4s -fault clock-step` | Booking p99, ms | 242, 253, 837 | 239, 252, 628 |
| A retry waited for the logged lock of its own lost call, once the 1,024 revocations were used up. | An aborted root abandons lost calls that can run no procedure (rule F5). | `-rate 25000 -cores 4 -duration 2500ms -fault kill` | Slowest booking, s | 3.3, 3.2, 3.5 | 2.1, 1.4, 1.3 |
| | | | Failed bookings | 3, 1, 6 | 1, 0, 0 |
| Clients waited 2 s for a silent node. | They leave it after 300 ms. | `SLOW -rate 1500 -duration 4s -fault pause` | Booking p99, s | 2.5, 2.4, 2.5 | 1.1, 1.2, 1.1 |
| A new leader refused the snapshots that began before it led. | It serves them from the clock reading of its last entry. | `SLOW -rate 2200 -duration 3s -fault kill` | Quote p99, ms | 791, 823, 835 | 536, 571, 553 |
| The retry hint passed the freight client's limit after 1.2 s of any refusals. | It grows with the refused share of new requests. | `SLOW -rate 2200 -duration 7s -fault cut-off` | Failed bookings | 247, 0, 0 | 0, 0, 0 |
| | | `SLOW -rate 2100 -duration 7s -fault pause` | Failed bookings | 108, 113, 0 | 0, 0, 0 |
| A lost procedure needs a revocation, but a retry whose waits all ended within 150 ms never asked for one. | A waiter with the holder's age asks at once. | `-rate 12000 -cores 2 -duration 2s -fault kill` | Failed bookings | 0, 2, 1 | 0, 0, 0 |
| | | | Slowest booking, s | 1.2, 2.0, 1.8 | 1.1, 1.5, 1.3 |
| After a kill, the election ended long before the lease. | A busy leader with a fast log takes 70% of the lease. | `-warm-up 4s -rate 2000 -duration 2s -fault kill` | Booking p99, ms | 642, 642, 640 | 509, 491, 493 |

- The clock step shows little in simulated time, and the slowest booking of seed 1 rose from 509 to 966 ms. On real processes the study's prototype cut the failed bookings of `clock-skew` from 620, 557 and 843 to 2, 4 and 2.
- The simulator's clients are a model, so the row for a silent node shows only the effect of a shorter timeout. The real client is in the result below.
- Followers now keep the writes of their last checkpoints, as the leader does. The simulator's store takes no time, so this was not measured alone. The prototype cut a new leader's store reads from about 14,000 to 7.
- The shorter lease changes little with `-cores 4 -uneven-machines 1`: the p99 went from 322, 295 and 264 ms to 326, 286 and 292. With `slow-node`, one seed recovered in 1.45 s instead of 1.25.
- The new hint costs latency near saturation: with `pause`, the p99 went from 2.1, 1.4 and 1.5 s to 2.2, 1.8 and 1.3 s.
  Goodput stays level in an overload. At 3,500 and 5,500 offered bookings a second it was 2,760 and 2,762 before, and is 2,800 and 2,888 (seed 1).
  A cluster that stays at its capacity still fails bookings: `-rate 2300 -fault cut-off` failed 609 before, and 170 now.

## Result on real processes

`fencetx bench --sites 10 --records-per-site 5000 --workload uneven --no-exhausted-records --rate 25000 --seed 1 --warm-up 3s --duration 10s --scenario site-outage`
on one quiet machine with 32 cores, in three alternating runs of 240,747 bookings, with the first five changes above. Each verified its final state.

| `--fault` | figure | before | after |
| --- | --- | --- | --- |
| `kill` | Failed bookings | 205, 321, 317 | 1, 0, 2 |
| | Slowest booking, s | 3.4, 3.4, 3.4 | 1.8, 1.4, 1.9 |
| | Recovery, s | 0.71, 0.71, 0.61 | 0.71, 0.71, 0.71 |
| `cut-off` | Failed bookings | 0, 0, 0 | 0, 0, 0 |
| | Slowest booking, s | 1.4, 1.5, 1.8 | 1.6, 1.9, 1.6 |
| | Recovery, s | 0.71, 0.71, 0.71 | 0.71, 0.81, 0.81 |
| `pause` | Failed bookings | 1, 1, 0 | 0, 0, 0 |
| | Slowest booking, s | 3.2, 3.2, 3.2 | 1.5, 1.6, 1.4 |
| | Recovery, s | 2.81, 2.81, 2.91 | 0.91, 0.81, 0.61 |

## Options and wrong guesses

- **Abandon every lost operation and sequence at once,** as the prototype did. A sequence can end in a fallback, which is application code: its nested call then read
  an inconsistent state in `TestLostFallbackIsNotAwaited`. And on a cut link the release was lost too, so `TestFramesBypassCutLink` met locks that stayed until their deadline.
  The root now waits until the shard has a new leader, or until a shard asks.
- **A failure timeout of 320 ms for all requests.** Any short pause of a node would give every pending write an unknown outcome. Only requests that are repeated anyway leave early,
  and only once another node has answered, so a stall of the client's own network moves nothing.
- **Keep the first attempt pending beside its repeat.** Not built. An error of the repeat would still be an unknown outcome, so it would gain only where the first node resumes before the repeat ends.
- **Take the refused share from the transactions that started.** That left 287 of the 609 failures at 2,300 a second. It omitted forwarded requests, and a retry that was refused
  before its start counted as a new arrival, because the refusal gave it no age.
- **A default lease of 300 ms.** The p99 of a kill fell from about 615 to 420 ms. But a renewal would have only 180 ms to commit, which distant replicas or a slow disk exceed.
  The chosen rule keeps the 300 ms that a renewal had before.
- **Let the catch-up of a preferred leader yield to calls.** The study blamed its lane, which aims for 220 ms of queueing, for the refusals after a stall. With 15 ms there,
  the neighbour goes on leading two sites' groups over a link that fits only one site's, so the lane stays as it is. The runs are those of the result above, with
  `--duration 22s --scenario congestion --fault-duration 4s` and all changes.

  | queueing of the lane | failed bookings | goodput after the stall | 90% answered after, s |
  | --- | --- | --- | --- |
  | **220 ms** | 11.6, 11.8, 11.3% | About 10,000 for 2 s, and 23,000 from 2 s later | 4.05, 3.45, 2.75 |
  | 15 ms | 18.5, 17.7, 20.0% | 13,000 to 18,000 until the end | Never |

## What remains

- The slowest request of an outage takes over 1 s.
- `congestion` refuses a ninth of the run's bookings. The catch-up and the bookings share one link, so only fewer bytes can help, for example a catch-up from the other follower.
- In simulated time, with links of 1.3 times the usual traffic, goodput stays at about 60% for 8 to 12 s after an outage of 10 s (`go test -v ./test/overload -run GoodputRecoversUnderLoad`).
- Near capacity, a silent site leaves more bookings late than a killed one. With `SLOW -rate 2100 -duration 7s`, 90% were timely 0.75 s after a kill, and not within the run after a pause. The cause is unknown.

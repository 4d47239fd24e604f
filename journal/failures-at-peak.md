# Failures beside `uneven` at 60,000 a second

## Problem

[Flow control](flow-control.md), [handovers](shard-handover.md) and [scarce counters](scarce-counters.md) each passed their simulated tests. Together, on 40 virtual machines,
no fault scenario recovered at fa1f04d, and a burst alone could start the collapse. The changes below reduce it. They do not meet the recovery targets.

## Changes

Each step includes the earlier ones. The intermediate steps are not in the history.

| step | evidence | change |
| --- | --- | --- |
| A | A failed site's shard shared one executor with its successor's own, which was saturated for 41% of a run beside an idle core. | Three executors for shards, from two processors on |
| | Searches and updates of the waiter tree took 2.3 s of the busiest shard's 16 s of CPU. | The age is in the tree's node, and a decrease that cannot be granted searches nothing. They then took about 0.7 s, in a run with fewer attempts. |
| | Retries and requests for exhausted records competed equally with other bookings. | They have lower priorities. Every negative priority applies from 20 ms of queueing. |
| B | Reading of the code | Clients spread over seven sites, and leave a node that hears no peer. |
| C | In run 10, a machine that lost 1.4 cores got a quarter of all bookings refused. | Negative priorities apply from 50 ms again. Refusals of scarce requests raise no other retry hint, and those requests wait 400 ms. |
| D | Waits for the account timed out. By its age, a slow or retried cancel was admitted between epochs. | The time of the call selects the epoch too. A timeout in a long queue has a retry hint of 1 s. |
| E | Run 7 had far fewer timeouts than runs 11 and 15. | Scarce requests yield from 20 ms, but only at a shard with a scarce counter, and have the usual timeouts. |

## Runs

40 sites on 128 AMD EPYC cores: 35 machines have 3, and the five busiest sites 4 to 6. Six more generate the load. Each row is one run of up to 36 s after 10 s of warm-up, and each report is verified.
The hosts withheld up to 1.4 cores from single machines, so small differences mean nothing. From run 11 on the worst machine is replaced, so those are not machines as they come.
We interrupted runs 4, 5, 14 and 25, run 9 had the wrong binary, and run 24 lost a machine. A void run has a generator lag above 20 ms.

| run | step | scenario | other bookings: p99 ms, aborts | exhausted records: p99 ms, aborts | result |
| --- | --- | --- | --- | --- | --- |
| 3 | Before | No fault | 1,648, 3.3% | 4,227, 10.9% | |
| 8 | A | No fault | 587, 1.3% | 1,946, 19.1% | Two machines lost 1.2 cores. |
| 16 | D | No fault | 323, 0.00% | 1,080, 0.00% | |
| 1 | Before | `site-outage` (void) | 2,748, 16.0% | 4,264, 38.4% | No recovery |
| 6 | Five executors | `site-outage --no-exhausted-records` | 980, 0.04% | | Recovery in 4.7 s |
| 7 | A | `site-outage` (void) | 1,027, 4.1% | 3,146, 35.0% | No recovery |
| 11 | C | `site-outage` | 1,233, 9.7% | 5,071, 53.2% | No recovery |
| 15 | D | `site-outage` | 1,526, 6.8% | 3,500, 40.6% | No recovery |
| 17 | E | `site-outage` | 1,280, 1.4% | 2,945, 30.5% | No recovery. After the outage at most 0.2% of other bookings fail in any second. |
| 2 | Before | `slow-node` (void) | 3,885, 24.3% | 5,034, 54.6% | No recovery |
| 13 | C | `slow-node` | 1,302, 4.6% | 5,046, 35.3% | No recovery |
| 22 | E | `slow-node` | 1,558, 3.4% | 2,601, 26.9% | No recovery. From 4 s on at most 0.6% of other bookings fail in any second. |
| 10 | B | `coordinator-crash --fault kill` | 785, 23.7% | 1,709, 42.0% | Too few lock holders at the fault |
| 12 | C | The same | 1,186, 6.7% | 5,079, 40.8% | Last lock free in 0.95 s; no recovery |
| 18 | E | The same | 1,409, 6.2% | 4,151, 41.7% | Last of 935,568 lock holders free in 0.85 s; no recovery |
| 27 | E | `clock-skew --fault kill` | 1,420, 6.5% | 4,870, 39.7% | 0.05% of healthy bookings abort; last of 840,994 lock holders free in 0.65 s |
| 19 | E | `congestion` (void) | 2,029, 5.4% | 5,018, 62.2% | 90% of other bookings answered in 4.35 s |
| 23 | E | `long-bookings` (void) | 2,023, 16.6% | 5,055, 55.4% | A collapse; 6,534 long bookings lost or not ended |
| 26 | E | `overload` for 12 s | 5,001, 40.4% | 5,001, 57.5% | 124% of the goodput, but only 77% of the overload sent |
| 20 | E | `mix` at 63,000 for 15 s | 237, 0 | | 0.667 ms of node CPU a booking |
| 21 | E, two executors | The same | 295, 0 | | 0.658 ms |

A recovery needs 90% of the other bookings within 250 ms, or 99% for `slow-node`. That share ignores the goodput which the exhausted account costs by design.

## Wrong guesses

- **Earlier penalties for all.** A slow machine can have a constant delay of that size. The refusals probably came from the penalty for a rush, whose usual shares do not change in an overload: wide bookings got most of them.
- **Scarce requests should wait for credit, because they have 1 s.** Runs 11 to 13 were the worst for them.
- **Late refunds alone prevent the rejections.** Step D helped the run without a fault, but 81,000 requests still timed out in run 15.

## What remains

- The busiest shard's executor is 58% busy without a fault, as a mean over both halves of the run, and saturated on its successor. One shard has no more than one thread.
- A rejection needs the end of every pending refund and holder, so it waits for the slowest of hundreds of transactions, twice. While the cluster's tail is long, the waits time out.
- Bookings are late for about 3 s under a new leader, as in a new cluster. The probable cause is its cold cache.

# Late epochs of sold-out records

## Problem

In two runs of `uneven` on 40 machines, 10 and 16% of the requests for exhausted records failed as `oversubscribed`, with a p99 of 1.2 s.
[Probes and intakes](scarce-counter-probes.md) describes the schedule that this entry changes.

**They no longer delay other requests.** The other bookings had a p99 of 327 and 317 ms, and 330 in a run without exhausted records. `loadbench` agrees: 259 and 327 ms with them, 259 and 330 without.
They do cost processor time. At the busiest shard, retrying waiters took 0.86 s of a profile of 8 s, and starting operations that need an activity 0.97 s.

## Method

A temporary patch gave `loadbench -workload uneven` 85% of bookings for the account and 21% for the two voyages, at two or three sites each, with 0.15 cancels for each.
It logged every grant and release of these counters by its phase in the epoch. The runs have `-sites 14 -rate 3000 -warm-up 2s -duration 13s -uneven-machines 1 -pause-threads`, and two to three times the default costs.
Each includes both sell-outs and about six handovers. **The result is chaotic:** one seed gave 1.3 and 6.9% on two nearly equal builds. So only sums over seeds count, and only large differences.

## Where the time goes

An epoch has three phases. Each lasts until its slowest transaction has released the counter. These times are from two earlier runs on 20 sites.

| phase | holds the counter for, ms: p50; p99 | typical end, ms after the start of the epoch |
| --- | --- | --- |
| The failures of the last epoch release their locks | 90 to 160; 230 to 310 | 100 to 330 |
| The refunds commit | 130 to 175; 275 to 850 | 400 to 550 |
| The decreases that take them commit | 105 to 135; 225 to 480 | 500 to over 700 |

A healthy epoch rejects its first request at about 520 ms. One that does so after 650 ms releases its failures late, so the next one is late too. Only an epoch without any rejection ends that chain, and its followers time out.

These made an epoch late:

- **Retries sent all their calls at once.** One failed at the counter, waited for another lock, and blocked the refunds for up to a second.
- **Old decreases went on failing during an intake,** because they were older than its refunds. Each such failure delayed the refunds by another round.
- **Two voyages selected different winners.** Their refunds arrive in different orders, so each let other small decreases pass. Undoing that takes two more rounds.
- **The first sell-out ran without probes** for up to two epochs, because ratios and reports changed only between epochs.

## Changes and their gains

The figure is the mean share of failed bookings for exhausted records. The rows of the first table are cumulative, with seeds 1 to 4.

| change | failed | each seed |
| --- | --- | --- |
| None | 7.6% | 1.7, 8.8, 4.9, 15.1 |
| A retry sends its scarce calls last. A follower's timeout starts after its other calls, like a contender's. No decrease passes another during an intake. | 3.1% | 1.9, 5.0, 3.5, 2.2 |
| No required failure overtakes an intake | 4.0% | 2.6, 5.2, 1.8, 6.7 |
| A probe returns a bound that fails its large followers, and followers stay in later probes | 3.9% | 1.2, 3.3, 2.3, 8.9 |
| A rush is reported at once. No decrease passes another until the refunds have ended. A waiter's timeout is 400 ms longer while they are pending. | 4.0% | 0.8, 5.1, 1.5, 8.6 |
| Epochs of 800 ms, an intake of 250 ms, and a postponement of up to 150 ms | 1.5% | 1.8, 1.5, 1.5, 1.3 |

**The three middle rows show no gain at 700 ms.** They help only together with the longer epoch:

| build | seeds 1 to 8 | without seed 6 |
| --- | --- | --- |
| Before | 10.5% | 8.0% |
| The second row, with epochs of 800 ms | 5.1% | 3.6% |
| The third row, with epochs of 800 ms | 6.9% | 3.8% |
| All changes | 4.5% | 2.3% |

In seed 6 the busiest shard stayed on a machine that was paused for 48% of the time. Without the longer timeout, seeds 1 to 4 had 2.8% in place of 1.5%.
The bound of a probe and the order of the decreases have no figure of their own at 800 ms. The p99 of these bookings was 1.0 to 1.4 s before, and is 1.1 to 1.5 s.

A blocked intake was also scanned whole at each release of a failure. A retry now visits one of its increases.

## Costs, and other workloads

| workload | before | after |
| --- | --- | --- |
| No pauses, three seeds: p99 of the bookings, ms | 566 to 600 | 628 to 773 |
| The same: p99 of their cancels, ms | 782 to 791 | 839 to 846 |
| Only the account, 0.6 of the pauses: failed | 0, 0, 8.8% | 0, 0, 1.6% |
| `hot-account`, which has ample stock: booking p99, ms | 275, 279 | 267, 253 |
| `-few-voyages`: goodput | 4,225, 4,297 | 4,231, 4,303 |
| `BenchmarkScarceCounters/rare-cancels`: p99 of the voyages, ms | 768, 836, 940 | 564, 656, 744 |
| `unequal-counts`: failed voyage bookings | 0, 0.1, 0.3% | 0, 0.4, 1.3% |
| `hold`: failed account bookings, two runs | 0.02, 0.04% | 0.10, 0.11% |
| `many-cancels`, two runs: p99 of the cancels, ms | 750, 752 | 830, 838 |

So quiet machines pay about 60 ms, and a few more failures in two workloads. We did not trace those.

## What lost

| attempt | result |
| --- | --- |
| "Take several scarce counters in sequence" | 8.9% against 4.5% over eight seeds. The second round costs more than the disagreement that it removes. |
| "Preempt the late failures and increases of an intake" | Over twice the failed bookings, and up to 2% of the cancels failed. The retries came back as late holders. |
| "Preempt increases from before a counter's first deferral" | 2.2% against 2.1% over six seeds |
| Contenders for 1.5 times the supply | 3.9% against 4.5%, but 3.3% against 2.3% without seed 6 |
| Postponements of 230 to 500 ms, before the third row | No gain. Old decreases failed throughout them. |

## Wrong guesses

- **Berth windows are a main cause.** A sequence that has failed at a counter can wait for a window, which a follower of that counter holds. That blocks an epoch, and it dominated our first runs.
  But a short run has few windows. By estimate it is a hundred times rarer at full size, so the tables have 50 times the windows. The last row of "What lost" and the preemption of late holders were measured before that.
- **Releasing the locks of contenders is slower than those of probes.** For one counter they take equally long, so letting only probes fail would gain little.

## What stands in the way

- Three phases of 200 to 300 ms do not reliably fit into 1 s. A longer epoch costs the cancels, whose p99 is already 1.0 to 1.1 s on these machines. Only shorter rounds help both.
- Four fifths of the remaining failures in seeds 1 to 5, 7 and 8 are bookings of the two voyages. If one has a few slots more, the other's last slots go to a small booking that the first has not selected.
- A sequence with a step after its scarce decrease can still wait there. Splitting it would break the promise that its steps run in order.
- Bookings of three scarce records still starve. At 100 a second each, 5 of them committed, 213 of two records, and 224 of one. [A later change](bug-149-three-scarce-records.md) has fixed that.

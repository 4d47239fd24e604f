# Scarce counters

[Probes and intakes](scarce-counter-probes.md) have since replaced the epochs of 350 ms and the restart.

## Problem

In `uneven`, one account and two voyages run out while cancels refund them. A rejection needs an instant at which the committed stock plus the
pending refunds is too low. With 1,200 refunds a second some are always pending. A booking tried without waiting, read a snapshot, and then waited, so
each request took up to three rounds, and the queues collapsed.

## Options in a discrete-event model

The model has 40 sites, 12,000 requests a second for the account and 3,000 for the voyages, and no processor time. It is not in the repository. One or two seeds each:

| design | p99 ms: account, voyages, cancels | most aborts in a class |
| --- | --- | --- |
| As released | 3,400, 3,691, 3,336 | 82% |
| Lock the scarce records in a global order | 3,209, 3,832, 3,493 | 69% |
| Never wait | 1,554, 1,562, 260 | 84% |
| Refunds queue by age, with no clock | 2,125, 1,484, 3,208 | 1.4% |
| Epochs of 250 ms whose refunds also wait for older decreases | 3,223, 3,208, 944 | 36% |
| Epochs of 500 ms, and failures keep their locks | 447, 473, 803 | 0 |
| Epochs of 350 ms without ranks | 907, 896, 549 | 0 |
| **Epochs of 350 ms** | 373, 559, 549 | 0 |

## Options in the engine

`go test -run '^$' -bench ScarceCounters -benchtime 8x` runs 40 real engines in simulated time. Each figure is one run of 5 to 10 s with a fresh seed. It includes
the moment at which all three records run out, which no node has ranked yet, and which costs the voyages about 0.9 s. The rows above "Chosen" were measured at different
stages, so only large differences count. They were edits of a few lines, and are not in the history.

| variant | workload | p99 ms: account, voyages, cancels |
| --- | --- | --- |
| Required operations without epochs, ranks or displacement | `unequal-counts` | 1,392, 1,768, 1,522 |
| Epochs, and failures keep their locks | `unequal-counts` | 432, 502, 998 |
| Epochs | `unequal-counts` | 512, 548, 558 |
| No ranks | `uneven` without minor voyages | 722, 3,224, 1,730; 43% of voyage bookings abort |
| Ranks, and preemption at once | the same | 832, 772, 886 |
| No restart | `uneven` | 690, 1,030, 878 |
| Restart | `uneven` | 476, 866, 872 |
| Restart, and preemption of any holder after 150 ms | `uneven` | 492, 2,638, 1,294 |
| **Chosen**, three runs | `uneven` | 534 to 588, 486 to 1,086, 872 to 878 |
| Epochs of 400 ms | `uneven` | 372, 744, 976 |
| Chosen | `low-rate` | 300, 382, 544 |
| Chosen | `rare-cancels` | 306, 1,072, 774 |
| Chosen | `many-cancels` | 380, 688, 548 |
| Chosen | `unequal-counts` | 284, 486, 722 |
| Chosen | `single-voyages` | none, 396, 548 |
| Chosen | `hold` | 370, none, 540; 0.2% abort |

A failure that keeps its lock would have changed no promise, but adds a third round to each cycle, and puts cancels at the limit even without processor time.
An option is needed in any case: only the application knows that one failure makes its other waits useless.

With doubled round trips, an earlier stage had a p99 of 0.9 to 1.5 s and no abort. With 2.8 times it had 1.7 to 3 s.

## Real processes

`fencetx bench --scenario uneven --rate 30000 --warm-up 3s --duration 17s`, 40 sites on one 32-core AMD EPYC virtual machine, three alternating runs, all verified.
"After" lacks the restart and the reservation for displacing waiters. The first run before has a generator lag above 20 ms.

| p99 ms | before | after |
| --- | --- | --- |
| Requests for exhausted records | 3,330, 3,590, 3,949 | 1,071, 2,189, 870 |
| Their system aborts | 0.4%, 5.0%, 8.7% | 0, 0.08%, 0 |
| Other bookings | 405, 516, 509 | 212, 213, 186 |
| Other cancels | 494, 602, 597 | 302, 300, 274 |
| Node CPU, ms a booking | 0.76, 0.76, 0.73 | 0.68, 0.67, 0.59 |

Three runs of the chosen design at 40,000 a second are void, as are those of the earlier stage: the host withheld up to 40% of the processors, and the generator lagged by
a second or more. The two that finished had a p99 above 5 s, and 30 and 60% of aborts.

## Wrong guesses

- Preempting a displaced holder at once. The question overtook the holder's reply, so it aborted, which freed stock and displaced the next one.
- Preempting without a reservation. Each release went to the next small decrease, so two voyages kept their last 4 slots for a second.
- Preempting every slow holder. It made that worse, and was not tried again with the reservation.
- Giving an old transaction the next epoch. A cancel with two refunds at one shard became old during the first, and took two epochs.
- Ranking only counters with refunds. Two voyages without any drained for 1.5 s under wound-wait.

## Limits

- While demand exceeds the refunds, bookings that need more scarce records than their rivals are rejected, and hardly ever commit.
- Sequential decreases, and decreases that are not required, hold one counter while they wait for the next. That includes amendments and composed bookings.
- Each change of a record's locks still visits its waiting increases and reads, up to the bound on waiters. Deferred increases are not visited.

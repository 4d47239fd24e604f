# Offloading fed an overload

## Found

On [forty machines of three cores](release-runs-on-forty-machines.md#machines-of-three-cores), the release committed less than 412e638 and let requests wait until their timeout.
Model-labelled runs of `loadbench` then lost a quarter of their goodput at a rate that the same cluster carried with `-fixed-placement`.

Unless stated, a run is `loadbench -sites 6 -records-per-site 1000 -call-cost 30us -message-cost 15us -procedure-cost 375us -kibibyte-cost 25us -warm-up 4s -verify=false` with seed 1. The simulator is deterministic.

| flags | 05db98d2: goodput, failed bookings | with `-fixed-placement` |
| --- | --- | --- |
| `-cores 1 -rate 3100 -duration 16s` | 2,231, 28% | 3,019, 0 |
| `-sites 8 -cores 2 -rate 6500 -duration 12s`, one machine at 60% of its speed | 4,651, 28% | 5,889, 6% |
| `-sites 8 -cores 2 -rate 6000 -duration 12s -uneven-machines 1` | 3,929, 35% | 5,086, 13% |
| `-sites 20 -cores 1 -rate 5500 -duration 10s -uneven-machines 0.5` | 4,731, 13% | 5,318, 1% |

## Cause

A node's offload ratio rose in 200 ms and fell in 10 s, whatever happened at its targets. A target with a queue left the list, and its share went to the remaining ones. Near the capacity, the list soon had one node.
That node's own ratio then rose to 1, which excluded it for seconds, and the next one took its place. One machine was saturated while the others were a third idle, and its full windows refused bookings everywhere.
A late node and its clients did the same without a queue of their own.

## Fix

- Each neighbour has a limit on its share. The limit falls while the neighbour is more overloaded than the sender, and the ratio is at most the sum of the targets' limits. Clients leave a late node only while that sum allows it.
- A neighbour whose queue is under half of the node's own is a target, even if it is not idle. The limits make that safe.

`TestOffloadingCausesNoOverloadNearCapacity` has five times the costs above and 545 bookings a second. 05db98d2 fails 7.9% of them. These runs have 560, which is nearly the capacity, and seeds 1, 2 and 3:

| | goodput | booking p99, ms | failed bookings |
| --- | --- | --- | --- |
| Before | 516, 535, 502 | 1,659, 1,509, 1,860 | 9.9, 4.8, 1.5% |
| After | 550, 544, 544 | 390, 362, 375 | 0 |

| flags | before: goodput, p99 ms, failed | after |
| --- | --- | --- |
| `-cores 2 -rate 5000 -duration 10s -fault slow-node -slow-run-time 60ms -fault-start -4s` | 3,412, 1,007, 33% | 4,873, 338, 0 |
| `-cores 2 -rate 5000 -duration 10s -uneven-machines 1` | 3,915, 2,034, 20% | 4,175, 1,346, 13% |
| `-sites 20 -cores 1 -rate 5500 -duration 10s -uneven-machines 0.5`, with the fix of [B132](bug-132-late-node-overloads-follower.md) | 4,731, 1,971, 13% | 5,374, 512, 0 |

## Real processes

`fencetx bench --scenario mix --rate 48000 --uneven-machines 0.5 --records-per-site 10000 --warm-up 6s --duration 16s --seed 1` has 40 nodes on one machine of 32 cores. The builds ran in turn, and every run verified.
The new one also has the fixes of [B132](bug-132-late-node-overloads-follower.md) and of [the followers' capacity](bug-late-machine-keeps-its-shard.md). A star marks a void run. The host withheld 13 cores in the first old run, and at most 1.3 in the others.

| | goodput | booking p50, ms | p99, ms | failed bookings | node CPU a booking, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 6,910*, 32,512*, 30,962* | 5,001, 852, 1,109 | 5,259, 5,153, 5,165 | 81, 25, 30% | 2.08, 0.66, 0.69 |
| After | 39,616*, 46,480, 45,106 | 422, 316, 291 | 5,001, 922, 1,678 | 11, 0.1, 0.5% | 0.58, 0.47, 0.49 |

`--scenario overload --rate 26000 --records-per-site 10000 --warm-up 2s --duration 24s --seed 1` then compared 412e638 with 0b9db39c on such a machine. That build has other changes too. Every run verified.

| | goodput | booking p50, ms | p99, ms | service level back after, s |
| --- | --- | --- | --- | --- |
| 412e638 | 24,960*, 29,563, 35,158 | 470, 431, 421 | 2,150, 1,868, 1,876 | 3.65, 3.05, 2.05 |
| 0b9db39c | 30,181*, 33,341*, 35,803 | 289, 340, 367 | 2,109, 2,206, 2,226 | 0.65, 0.75, 0.75 |

No run on separate machines of three cores has repeated the original overload.

## Variants

A failover near the capacity needs offloading most, because one successor leads two shards. These runs are `-cores 1 -workload uneven -no-exhausted-records -records-per-site 3000 -warm-up 1500ms -fault-start 500ms -duration 7s`,
with `-rate 2200 -fault cut-off` and `-rate 2100 -fault pause`. Each cell has the failed bookings of seeds 1 and 2.

| variant | cut-off | pause |
| --- | --- | --- |
| 05db98d2 | 2.3, 10.7% | 0, 0.5% |
| Any overloaded neighbour loses its share, a target needs an idle fifth of a processor, and a node without a target drops its ratio | 19.1, 16.3% | 12.1, 13.5% |
| Only a more overloaded neighbour loses it, a busy sender raises its limits quickly, and the ratio stays | 12.5, 7.8% | 7.4, 1.0% |
| **The same, and a shorter queue makes a target** | 4.5, 7.4% | 1.0, 0% |
| That without the quick rise | 5.2, 11.7% | 9.3, 5.6% |

The chosen variant's goodput in those four runs is 1 to 6% above that of 05db98d2. But these runs are chaotic. With the later changes of placement and seeds 1 to 5, the mean goodput is 1,877 against 1,838 after a cut-off,
and 1,947 against 1,854 after a pause. The mean failed share is higher: 9.7 against 6.3%, and 1.2 against 0.3%.

## The retry hint

In the third or fourth second of the threefold overload above, goodput fell to 18,000 to 28,000, and then rose to 35,000 or more. The probable cause is the retries that pile up until the hint passes the freight client's limit.
The hint is unchanged, because no variant showed a gain without a cost.

| variant | result |
| --- | --- |
| The hint also grows with the overload's age beyond 1.5 s, and a gap of up to 3 s does not reset it (a temporary edit) | In four lasting overloads goodput was the same, and the p99 fell by 0 to 39%. Up to 2.4% more of all bookings failed, also in a run in which none had. |
| Refused retries count as backlog (the commit "Count refused retries in the retry hint") | At 5,000 offered bookings a second, the p99 fell from 1,949 to 1,659 ms with the same goodput. Six failovers at 2,000 a second were unchanged, and one at 2,200 failed 9.8% instead of 8.1%. The host withheld 7 to 18 of 32 cores in all six real runs, so they show nothing. |

## Wrong guesses

- **The retry hint was our first suspect.** With the hint of 412e638, goodput changed by about 1% at most in three overloads. It affects only the latency.
- **A p99 of 5,001 ms shows requests that wait in a node.** In the real runs above, most of those were arrivals that the generator dropped. It records them with the timeout.
- **One report with a long queue shows an overload.** An idle node reports such a wait now and then, and its decay takes several windows. A late node then kept work that its neighbours could take. The smoothed step delay must now show it too.

# Instruments for slow machines, failures and large clusters

## Problem

On 40 machines, `uneven` at 60,000 bookings a second missed its p99 with most cores idle, because the hosts withheld processor time.
Reproducing that took 40 machines. On one shared machine, identical runs of a failover were bimodal, and the generator collapsed in overload.
An optimization could therefore not be judged by itself.

## Options for a repeatable benchmark

| Option | Result |
| --- | --- |
| Extend `BenchmarkEngines` | It has fixed ticks of 2 ms, no faults, no processor limit and no retries. |
| Real nodes and the real driver under `testing/synctest` | Not built. Processors take no time there, and goroutine order and retry jitter differ between runs. |
| The simulator with hand-made calls, as in a prototype | It omits berths, cancels, rejections and the client's retry limits, which decide whether a failover fails bookings. |
| **The simulator with the freight procedures and the real client** | Chosen: `internal/simulation/loadbench`. |

The client's retries read the clock and slept. Copying that policy would hide any change to it, so they now take a `hosting.RetryClock`
from the context, only after a failed attempt. The connection pool remains a model in `loadbench/client.go`: a change to package dispatch
needs the same change there. The meter decodes socket writes, so the engine has no counter for it, and a test compares it with the engine's totals.

The default costs were estimated so that 40 nodes at 60,000 bookings a second come near the 0.66 ms of CPU a booking measured on real
machines. The result is 0.78 ms, and no part was measured by itself. Collections, cache misses and the cost of a wake-up are not modelled.

## Uneven machines

The 40 machines of 8 cores lost 0.5 cores or less in a quarter of the cases, 1.1 at the median and 3.4 to 4.3 at the worst. Package steal
interpolates between those points and an assumed 2.2 at the 90th percentile. It pauses a whole machine for that share of the time, although
a host pauses single cores. Each run has evenly spaced quantiles, so the worst machine is always present.

## Baseline in simulated time

Seed 1, cluster version 8 before any work on failover or routing. The defaults are 10 sites, 2,000 bookings a second of `mix` and 8 s.
A fault hits one site from the second second on. Each of these runs took 8 to 16 s and at most 1 GB.

| Flags | Booking p50/p99, ms | Quote p50/p99, ms | Slowest booking, ms | 90% timely after, s |
| --- | --- | --- | --- | --- |
| none | 122/155 | 130/170 | 375 | |
| `-uneven-machines 1` | 150/298 | 191/353 | 518 | |
| `-fault kill` | 124/481 | 131/428 | 850 | 0.55 |
| `-fault cut-off` | 124/727 | 131/718 | 1,140 | 0.55 |
| `-fault pause` | 124/1,562 | 132/1,591 | 2,357 | 1.75 |
| `-fault slow-node` | 124/342 | 132/396 | 764 | 1.05 |
| `-fault link-delay` | 126/1,547 | 138/2,273 | 2,716 | 1.95 |
| `-fault clock-step` | 122/169 | 133/188 | 396 | 0 |

No booking failed, and only 32 quotes did, with link delay. So this rate shows the length of each stop, but not the collapses that real
processes had at 16,000 a second. Those need a higher `-rate` or fewer `-cores`.

| Cluster and load | Messages, frames and writes a booking | KB | Booking p50/p99, ms | Host time, memory |
| --- | --- | --- | --- | --- |
| The default | 45, 4.8, 4.8 | 3.4 | 122/155 | 10 s, 0.7 GB |
| `-sites 40 -rate 10000 -duration 2s` | 99, 10.5, 10.5 | 6.9 | 125/180 | 67 s, 2.9 GB |
| `-sites 40 -rate 60000 -warm-up 1s -duration 500ms -verify=false` | 61, 1.8, 1.8 | 5.0 | 125/213 | 89 s, 4.5 GB |
| `-sites 40 -rate 10000 -duration 4s -workload uneven -no-exhausted-records -uneven-machines 1` | 108, 9.9, 9.9 | 7.2 | 188/332 | 76 s, 3.8 GB |
| `-sites 8 -machines 25 -coordinators 3 -relays 1 -cores 1 -duration 2s` | 151, 118, 48 | 36 | 145/249 | 56 s, 1.6 GB |

| Cold start with 25 machines, 3 coordinators and 1 relay a site | Links | Most of one node | Host time, memory |
| --- | --- | --- | --- |
| 250 nodes | 2,116 | 40 | 5 s, 0.7 GB |
| 1,000 nodes | 11,000 | 99 | 73 s, 7.9 GB |
| 3,000 nodes, three on each machine | | | Stopped after 3 minutes at 30 GB |

Links count connections, not the pairs that exchange frames through relays. The simulator's own table of links was the first suspect for
the memory, and is now filled on demand. At 500 nodes it has 3% of the heap. Most of the rest is the engines' state for each peer and each
group, so 3,000 nodes become affordable only when that shrinks.

## The generator in overload

A generator that lacks processors falls behind until its lag reaches the timeout, and then every request fails. A prototype dropped each
arrival that was 100 ms late. But one long garbage collection would then fail bookings in a run that must have none. So the generator drops
them only after a whole second of such lag.

`--sites 3 --records-per-site 2000 --rate 60000 --warm-up 2s --duration 8s`, with the nodes and the generator on the same two cores of a busy host. All runs are void.

| Generator | Goodput | Median lag, ms |
| --- | --- | --- |
| Before | 2,952; 2,088 | 10,551; 6,017 |
| **Shedding,** alternating with those | 5,152; 7,330 | 498; 494 |
| Shedding, beside the next row's runs | 6,221; 7,270 | 214; 473 |
| Shedding that also counts the workers' wait for a processor | 8,562; 6,823 | 98; 191 |

The last variant halved the lag, but did not clearly raise goodput, and was not kept. The peak goodput of those two cores was not measured, so
these runs do not show that overload costs less than a fifth of it.

## Baseline on real processes

One run each of `fencetx bench --sites 5 --records-per-site 2000 --rate 500 --warm-up 2s --seed 1`, on two cores. Each verified its final state.

| Flags | Booking p50/p99, ms | Result | Steal, cores |
| --- | --- | --- | --- |
| `--duration 8s` | 133/171 | | 0.14 |
| `--duration 8s --uneven-machines 1` | 172/298 | | 0.02 |
| `--duration 15s --scenario site-outage --fault pause` | 135/2,175 | The site's bookings recover in 3.04 s | 0.37 |
| `--duration 12s --scenario rolling-restart` | 135/248 | No request fails | 0.17 |

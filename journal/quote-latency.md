# The latency of a hot quote

## Problem

A fresh quote of a hot record takes three one-way delays and a coordinator's commit, and waits for the slowest of 40 coordinators. It was about 40 ms slower
than a booking, under the same limit of 250 ms.

## Where the time goes

Temporary histograms in the nodes, `mix` at 63,000 a second on 40 machines of 3 cores. The worst machines had 0.4 to 0.9 cores of steal time, and which ones they were changed within a minute.

| mean / p99, ms | median machine | worst machine |
| --- | --- | --- |
| A due frame waits for the loop | 0.7 / 2.8 | 2.0 / 13.1 |
| Input waits for the shard executor | 0.4 / 2.8 | 1.2 / 8.8 |
| Output waits for the loop | 0.4 / 2.3 | 1.6 / 9.2 |
| A sync | 0.9 / 3.5 | 2.4 / 14.2 |
| The gap between frames to a far peer | 11.6 / 20.1 | 12.5 / 23.4 |
| The margin that a quote needed | 37.5 / 57.9 | 43.6 / 83.2 |
| The margin that it had | 62.1 / 67.4 | 74.1 / 80.4 |

A round trip through the machines' virtual network, which adds to the emulated one, took 2.5 to 4.3 ms at the median and 6 to 13 ms at p99.

## Options

`BenchmarkSimulatedLatency` is deterministic and has no CPU time.

| option | quote p50 / p99, ms | booking p50 / p99, ms | frames a booking |
| --- | --- | --- | --- |
| Before | 150.9 / 189.1 | 114.5 / 136.3 | 10.8 |
| Frame intervals are whole proposal intervals (kept) | 143.2 / 182.3 | 109.6 / 133.4 | 12.6 |
| That, and queries leave at commits, with the margin counted from then (f9f406a) | 141.5 / 181.2 | 108.9 / 133.7 | 12.6 |
| Whole intervals, and each entry closes timestamps up to the next round (kept) | 134.9 / 175.0 | 109.5 / 133.7 | 12.6 |

Closing further ahead gains nothing, because the last commit, and so the margin, rises by as much.

Single runs on the machines, each with f9f406a:

| option | booking p50, ms | quote p50, ms | node CPU, ms |
| --- | --- | --- | --- |
| An executor step in each tick, 1,400 steps a second | 167 | 204 | 0.664 |
| Steps only for rounds and commits, or after 2.5 ms | 170 | 208 | 0.649 |
| That, with a tick of 2 ms | 175 | 211 | 0.650 |
| That, with a tick of 1 ms and no hedged appends | 171 | 204 | 0.625 |

Without hedged appends the booking p99 was 362 ms, against 268 to 292. We kept none of the three.

## Not built

| option | estimate | reason |
| --- | --- | --- |
| The shard replies with its undecided deltas, and the issuer joins them with the coordinators' commits | 45 ms less | The issuer would need a second copy of the rules for failed children and rejections, and every commit of the cluster. |
| The same, cut at each coordinator where the query arrives | 70 ms less | Two issuers' cuts can be incomparable, which is not serializable. |
| A coordinator acknowledges commits later, so the margin shrinks | Any | Bookings lose what quotes gain. |

## Wrong guesses

- We expected fewer wake-ups to save 5 to 8% of CPU. A third fewer iterations and steps saved 2%.
- We suspected BBR's pacing. Its rate on these connections was 1.5 to 2.2 Gbit/s.
- The first condition for closing ahead was an entry in flight. At a round trip of exactly one interval there is often none, and it gained 1 ms.

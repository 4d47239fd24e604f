# Timers for sparse pairs

## Problem

The periodic messages between a coordinator and a shard had intervals for 40 nodes, where a pair carries hundreds of calls a second. With 12 machines a site, a pair carries a few.
Nearly every commit then got its own acknowledgement, which the coordinator logs, and every fourth call or so a credit probe: 11.6 messages a booking in `loadbench`.

## Decision

Package `pairtimer` has one set of timers for direct pairs, with the former values, and one for relayed pairs ([the table](../docs/internals/flow-control.md#relayed-pairs)).
An executor learns the kind of a pair from `link.PeerState`, so a pair counts as direct until its link has connected or failed. A coordinator's leader also omits the `RouteInfo`
after a relayed `Inquiry`, because that inquiry was not misrouted. A follower still sends it.

Choosing by a pair's measured rate was not built. It would cover sparse direct pairs too, but the shard's interval and the coordinator's timeout must agree, and two estimates would not.

## Measurements

`loadbench -sites 8 -machines 12 -coordinators 3 -rate 1000 -warm-up 2s`, in simulated time, with three fixed relays a site and before sources selected paths. Each cell is the parent, then this change.
The first four rows were measured with the rejected route delay below; no route probe was sent in the first three. Counts are per booking, and every run was verified.

| run | messages | frames | KB | booking p99, ms | quote p99, ms |
| --- | --- | --- | --- | --- | --- |
| Seed 1, 2 s | 149.9, 140.7 | 135.2, 126.4 | 35.1, 32.8 | 242, 236 | 296, 298 |
| Seed 2, 2 s | 147.7, 138.4 | 133.3, 124.6 | 34.8, 32.5 | 250, 261 | 295, 308 |
| Seed 3, 2 s | 153.6, 144.1 | 139.1, 130.2 | 35.9, 33.5 | 239, 244 | 299, 293 |
| A machine is killed, 5 s | 152.1, 142.6 | 137.1, 128.2 | 36.6, 34.2 | 366, 368 | 348, 358 |
| A site is cut off, 5 s | 166.9, 156.0 | 147.2, 137.4 | 47.2, 46.8 | 2,081, 2,093 | 3,232, 3,244 |

With seed 1, acknowledgements fell from 7.7 to 2.5 a booking, credit probes from 3.9 to 0.2, and `RouteInfo` from 0.4 to 0. Socket writes stayed level, because these messages shared bundles anyway,
and modelled CPU fell by 1%. Latency did not improve. The price is that a coordinator keeps an undelivered commit for up to 1 s, and repeats the end of a stream unasked only after 2.5 s.

## Rejected: later route probes

The design also delayed the first route probe from 250 to 400 ms. With a site cut off (one seed):

| route probes | `RouteQuery` and `RouteInfo` a booking | 90% of bookings are timely again after |
| --- | --- | --- |
| After 250 ms, no backoff (parent) | 6.1 | 1.15 s |
| After 400 ms, with backoff | 2.6 | 1.25 s |
| **After 250 ms, with backoff** | 3.3 | 1.15 s |

The backoff gives most of the saving, and the delay lengthened the outage, so only the backoff stayed. A saturated cluster of 1,000 machines, where leaders are often silent for 250 ms, was not measured.

## What remains

Last-commit queries and their answers are 45 of the remaining 141 messages, and `Outcomes` 12. Timers cannot reduce those; batching them by hop could.

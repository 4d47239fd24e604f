# Relays against direct connections

The key `relays` and the routing below were later [replaced](source-selected-paths.md).

**Decision:** both stay. A site without `relays` connects directly, which is right for one node a site. A cluster with several machines a site
needs relays. Direct connections alone are commit `fcf2354`; relays arrived in `33f4eef`.

## Problem

A booking of `mix` causes 110 to 130 messages. At 60 bookings a second for each machine, a machine sends about 7,000 messages a second. With 39 peers they
share frames. With 999 peers each message is a frame. A one-core machine saturated at 1,800 to 2,300 sent frames a second, with as many received,
so a frame cost about 0.4 ms, ten times the figure on loopback. Most of that is the test machines' user-space tunnel: the node processes had 25% of the core.

## Options

| option | socket frames a second for each machine, at 1,000 machines | built |
| --- | --- | --- |
| Direct | 7,000, computed | yes |
| Direct, one coordinator a site | 30,000 or more at the coordinator, computed | no |
| A grid: to the same position at the other site, then within it | 63 links with 220 messages a second each, so 3,150 at 20 ms on every machine, computed | no |
| One relay a site, with a standby | 50 on a leaf, besides Raft; 3,200 on the relay, computed | yes |

The grid spreads the work evenly, but every machine would exceed its limit. Relays put it on 40 machines, which can be larger.

The relay is below the link layer and copies whole frames. Merging messages at the relay would save the trailer of about 55 bytes on each, but the
relay would then have to carry clocks, revocations and losses for others. As it is, no safety rule depends on it, and the simulator runs it unchanged.

## Measurements

Virtual machines (AMD EPYC), 40 sites, three nodes a machine, `mix`, one run of 10 to 25 s each. Every row passed the check of its final state.
"20 ms" is `frame-interval` and `proposal-interval`, with `tick-interval = "5ms"`. CPU is that of the whole machine, in percent of one core, without steal.

| machines | layout | intervals | offered/s | goodput/s | p50, p99 ms | connections, mean and most | CPU of a leaf, of a relay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | direct | default | 1,200 | 1,049 | 460, 4,037 | 119, 119 | 72 |
| 40 | direct | 20 ms | 2,400 | 2,274 | 272, 2,728 | 119, 119 | 68 |
| 120 | direct | 20 ms | 1,200 | 0 | timeouts | 353, 359 | 67, and 33 of steal |
| 120 | direct | 20 ms | 7,200 | 86 | 230, 5,054 | 357, 359 | 67, and 32 of steal |
| 120 | relays of 1 core | 20 ms | 2,400 | 1,804 | 672, 5,005 | 15, 75 | 42, 70 |
| 120 | relays of 3 cores | 20 ms | 2,400 | 2,336 | 225, 552 | 9, 52 | 38, 93 |
| 120 | relays of 3 cores | 20 ms | 7,200 | 6,931 | 240, 437 | 9, 56 | 46, 102 |
| 120 | relays of 3 cores | proposals 20 ms, tick 4 ms | 7,200 | 6,935 | 208, 640 | 9, 55 | 50, 138 |
| 120 | relays of 3 cores | default | 7,200 | 7,027 | 189, 488 | 9, 55 | 60, 153 |

On the same 120 one-core machines, relays gave 1,804/s and direct connections almost nothing. The rows with larger relays have 200 cores, not 120.
Direct connections were not tried above 120 machines, nor on a network with cheap packets, where they would last longer.

A relay costs a core before it carries anything, because its 39 remote peers each get a bundle per interval. Tripling the rate added 9 points.

The price is latency. Each direction waits for three bundles, and no setting met the service level of 250 ms at the 99th percentile.

## A relay's failure

At 320 machines and 19,200/s, one relay's machine lost power for 5 s. It also led a shard and a coordinator. Goodput in consecutive seconds was
18,806, 15,344, 22,243 and 18,449. Of 537,000 bookings, 1.3% were retried and 3 ended with an unknown outcome, which a repeat resolved.
The return to that relay 10 s later does not show in the goodput. With direct connections, that machine's loss would touch only its own
shard's calls; with relays it touches its whole site's, 44% of bookings, for as long as detection takes.

## Wrong guesses

- **Pacing frames before they enter a bundle would cost latency.** Removing it left the median at 240 ms, and the 99th percentile went from 485 to 437 ms, within the
  noise. A link to one of 120 peers is mostly idle, and so is not paced. It stays removed, because it cannot help.
- **A node without any working relay should connect directly.** A node that is cut off sees every relay fail, and dialled everyone: 474 connections
  after one partition. Now only a node whose own site has no relay connects further, and only to the other relays.
- **Any bundle from a neighbour shows that it works.** With traffic both ways, a one-way cut was never noticed. A unit test found it. Only a reply to a probe counts now.
- **Both relays can be the last node of their hosts.** They then hold the same slot of their groups. Cutting off the replicas of one site's coordinators took both
  relays of its neighbour, whose one-core leaves stalled for up to 470 ms and lost their leaderships. The locks were gone after 3.8 s, but
  with shards changing leaders the benchmark could confirm that only at 5.7 s. `write-topology` now alternates the slots.
- **A relay that is silent for 500 ms has failed.** At 1,000 machines it was only congested, and the nodes that bypassed it made that worse
  ([scaling](scaling.md#where-scaling-stops)). The timeout is now 1.5 s, and the bypass waits 0.4 s for each node of the site. A broken connection still
  changes the path at once. The failure above was measured with 500 ms. With 1.5 s, at 1,000 machines and 2,000/s, a relay's power loss failed no booking.

## Still open

A relay has no bound on its queue and no way to slow its senders. A relay that cannot reach a site passes those frames to the standby, which then
connects to everyone too.

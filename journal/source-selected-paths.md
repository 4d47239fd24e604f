# Few coordinators, and paths that the source selects

**Decision:** a new site has at most three coordinators. In a cluster of more than 40 machines, each site with several machines has up to
three active relays, which the topology determines. The source selects the whole path and repeats lost frames. No key configures this.

## Problem

The [first relays](relaying.md) were listed by hand, and one carried all of a site's traffic. Each hop chose the next one, so a failure
took 1.5 s to notice and aborted the calls in flight. Withdrawals, held frames, ingress nodes and announcements each patched one case, and
two cases stayed open ([cut links](bug-new-cut-link-of-relay.md)). With one coordinator for each node, messages grew with the square of the machines.

## Measurements

`loadbench -sites 8 -cores 1 -rate 2000 -duration 3s -warm-up 1s -records-per-site 1000`, one node on each machine. Counts are per booking.
Each row is one run of seed 1, with a verified final state. Rows marked *before* are from commit 61ec0f34, so they also lack the changes to failover and placement.

| machines a site | routing | messages | frames | socket writes | CPU, ms | peers | booking p50/p99, ms | retried |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | before: direct, 12 coordinators | 289 | 165 | 165 | 14.5 | 95 | 125/176 | 0 |
| 12 | before: direct, 3 coordinators | 124 | 60 | 63 | 5.7 | 95 | 124/176 | 0 |
| 12 | **relays, 3 coordinators** | 125 | 68 | 47 | 4.6 | 22 | 143/221 | 0 |
| 12 | the same, a relay's machine is killed | 126 | 69 | 47 | 4.6 | 22 | 144/327 | 0.6% |
| 12 | the same, paused | 127 | 69 | 47 | 4.6 | 23 | 144/478 | 1.4% |
| 12 | the same, cut off | 127 | 69 | 47 | 4.6 | 46 | 144/475 | 1.4% |
| 12 | the same, 10% of the relays run 50 ms in every 100 | 125 | 68 | 46 | 4.5 | 23 | 145/229 | 0 |
| 4 | **direct, 3 coordinators** | 100 | 23 | 23 | 2.5 | 31 | 125/180 | 0 |
| 4 | relays, 3 coordinators | 100 | 31 | 17 | 2.1 | 14 | 138/215 | 0 |

The rows with relays precede the rule for large transfers. With it, seed 2 has 145/230 ms, and seed 3 with a paused relay 146/547 ms.
On 42 real processes (14 sites of 3, four cores, 100 bookings a second), one relay was killed and another paused for 2 s: p99 was 235 ms,
0.26% of the bookings were retried, none failed, and the final state was verified.

Most of the gain at this size is from the coordinators. Relays cost about 20 ms at the median and 45 ms at p99, and bound the peers.

Below about 40 machines, relays save little and cost latency, so such a cluster has none. Forty machines with one node each are known to work
with direct connections. The threshold is not tuned further.

A relay's machine also leads a shard here. Its failure causes the retries and most of the tail in the rows with faults.
`TestFailedRelayAbortsNoTransaction` has relays without replicas, and no call aborts.

## Where frames are repeated

| option | result |
| --- | --- |
| In package `link`: retain bodies, and rebuild each trailer | Not built. A discarded frame may carry a revocation, a topology change or an incarnation, and each needs a guard. |
| Below it: repeat whole frames, in order | Built, as package `retransmit`. The link sees only a delay, which it must tolerate anyway, so no protocol rule changes. It costs a copy of each relayed frame and about 20 bytes. |

## What failed

- **A penalty for paths that had never worked.** At a start, the first path to answer won, and the others waited for 2 s. All sources
  then returned at once, under load: before frames were repeated, 2.6% of the bookings were retried. Only a path that has worked gets a penalty now.
- **Moving large transfers like small ones.** On 20 Mbit/s interfaces, a transfer's own queue made its path look slow, and repeating
  460 KB on the next path made that one look silent. The p99 of small transactions was 1.5 s. Keeping transfers on a slow path was not enough:
  32 of 36 seeds still exceeded 500 ms. Now a destination with over 32 KiB in flight moves only after its own timeout, and the 36 seeds have
  281 to 461 ms. The first relays had 317 to 603 ms.
- **A catch-up counted as lateness.** Fewer probe replies on detours changed the course of `TestCatchUpOnSlowLinksUsesTheirRateAndCausesNoElection`,
  which failed on 3 of 12 seeds before and after. The transfer's queue made its sender late, so the shard moved to the replica that had just
  caught up. [Lateness](leader-placement.md) now omits the windows of a catch-up.

## Not built

- [Later work](relay-planning.md) replaces and adds relays. At first, a failed relay was only avoided, and the selection did not use measured capacity.
  Envelopes name their path, so a plan that changes at run time needs no agreement between nodes.
- A node without a coordinator ran the snapshots that a client sent it, until [hop batches](hop-batches.md).

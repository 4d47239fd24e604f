# What relays cost on 480 machines

**Decisions:** behind relays, work moves for lateness only by a larger margin, and nodes keep their proposal interval. A relay bounds its socket writes,
a relayed frame's trailer is a delta, and no smaller machine replaces an avoided relay.

## The work at 60,000 bookings a second

`loadbench -sites 40 -machines 12 -nodes 3 -cores 2 -proposal-interval 20ms -rate 60000 -warm-up 1500ms -duration 500ms` at 05db98d2 took 13 minutes and 13 GB. Its even machines carried the rate, with a p99 of 269 ms.

| for each booking | messages | elements | bytes, counted once |
| --- | --- | --- | --- |
| Calls and replies | 65.4 | | 3,109 |
| Hop batches | 6.0 | | |
| Raft | 3.4 | | 3,931 |
| Outcomes | 1.2 | 78.4 | 2,142 |
| Last-commit queries and answers | 0.4 | 15.6 | 291 |
| Trailers of 62 frames | | | 4,897 |
| **All** | **77.2** | **94.0** | **42,782 on all hops**, in 14.9 socket writes |

| each second | relay | coordinator |
| --- | --- | --- |
| Socket writes and reads | 3,800 and 4,200 | about 1,000 of each |
| Frames | 55,000 forwarded | 14,000 sent and 14,000 received |
| Other work | 14 MB each way | 500 bookings and 500 quotes |

The frames, the bytes and the coordinator's column are computed. On [the real machines](runs-on-480-machines.md) at 9,000 a second, a relay's loop was busy for 0.31 of the time and got 0.21 cores. At 60,000 those were 0.59 and 0.26.
The tunnel and the host take the difference, and the limit is that one thread, not the two cores. Forwarding itself took 3.5% of a relay's profile, and growing buffers no longer showed.

## The fall after 7 seconds

At 20,000 a second, 95% of the real bookings were timely for 7 s. Then almost none were, and the cluster did not recover. We first blamed the balancer, which starts after a minute, and then a simultaneous garbage collection.
But the balancer had made no move, and `loadbench` showed the same fall in the same second:

```sh
go run ./internal/simulation/cmd/loadbench -sites 5 -machines 9 -nodes 3 -cores 1 -write-cost 170us -procedure-cost 500us -message-cost 10us \
  -call-cost 30us -rate 2500 -warm-up 0s -duration 16s -records-per-site 2000 -verify=false -uneven-machines 1 -seed 2
```

Where three nodes share a core, the load causes a few milliseconds of lateness, and a node's average needs some seconds to show them. Shards then moved to machines that already led one, and late coordinators passed on all their transactions.
Behind relays, both sides of each comparison now include 16 ms for the waits that no move shortens. That raises the margin from 2 to 10 ms.

| shared lateness | goodput | booking p50 / p99, ms | retried | leader changes |
| --- | --- | --- | --- | --- |
| None | 2,253 | 368 / 2,628 | 17% | 16 |
| 16 ms, only for new transactions | 2,359 | 262 / 909 | 0.8% | 16 |
| 16 ms, only for shards | 2,377 | 298 / 1,351 | 7% | 0 |
| 8 ms | 2,416 | 234 / 442 | 0 | 3 |
| **16 ms** | 2,414 | 235 / **429** | 0 | 1 |

It has a cost where moves help. On 45 lightly loaded machines of two cores with one node each, p99 rose from 283 to 299 ms, and that of quotes from 343 to 387 ms.
A better rule would ask whether the target's machine has idle cores, but a node's report has only its own threads.

## Changes

All figures are from one run of `loadbench`, unless stated.

| change | cluster | before | after |
| --- | --- | --- | --- |
| [One closed timestamp for each site](closed-timestamps-for-each-site.md) | 6 sites of 12 machines | 49 elements a booking | 12 |
| A flush checks one waiting link for each hop | 16 sites of 6, 12,000/s; the profile of the simulation | 5.5 s in `Set.Flush` without its frames | 3.7 s |
| **A bound on the writes to partners** | 30 sites of 5 uneven machines, 200 µs a write, 3,000/s | 2,678 writes a second; p99 777 ms, and 1,376 for quotes | 2,012; **467** and **792** |
| One bound for leaves and partners, of 18 hops | 20 sites of 10 uneven machines, 170 µs a write, 4,000/s | 18.2 ms of CPU a booking; p99 419 ms | 17.6; 415 |
| The proposal interval also applies without an entry in flight | The same | 17.6; 415 | 16.8; 429 |
| Trailers as deltas | 8 sites of 8, 2,500/s | 19,490 bytes a booking | 16,577 |
| No sort of all nodes for a new descriptor | 1,440 real nodes | 1.7% of their processor time | not measured |

- **Partners.** The first paths give each relay 13 partners. But each source leaves a slow path by itself, so on uneven machines all 39 are loaded, and the added writes make the relay slower still. Real relays sent up to 4,000 batches a second.
- **Deltas** are below package `link`, which gets the same bytes as before, so no rule changes. Sending the clock's monitoring fields less often would have saved about 27 bytes a frame against 44, and changed the evidence of rule F1.
  A base belongs to a process by the same 32 random bits as an acknowledgement.
- **Replacements.** At the one site with metrics, a relay had moved from two cores to one. The three relays then forwarded 42,000, 21,000 and 5,000 frames a second. Only a unit test shows the new rule.

## What failed

| option, on top of the bound | p99 of bookings and quotes, ms |
| --- | --- |
| None (30 sites of 5) | 451, 729 |
| A source leaves a path at 60 ms for 500 ms, in place of 25 and 100 | 462, 744; as many partners stay loaded |
| No early bundles for nested calls | 554, 894 |
| Closed timestamps become rarer only above 90 ms of queueing | 460, 754 |
| None (20 sites of 8 on one core, 110 µs a write) | 366, 542; 13.3 ms of CPU a booking |
| Bundles every 20 ms | 376, 610; 11.2 ms |

## What stands in the way

- **Offloading near capacity.** The command above, at 3,800 a second for 10 s, has a p99 of 2,378 ms and retries 21% of the bookings. Without the offloading of busy nodes it has 906 ms and 1.6%.
  Seed 3 at 3,500 went from 2,513 to 1,363 ms, but its failures rose from 1.6% to 5.6%. A threshold that is 48 ms higher gave 2,820 and 3,353 ms. We kept the offloading, because we had no run that shows what a hot site would lose.
- **Relays still change often:** 194 times in three minutes on half of the real machines, mostly because paths avoid one for 2 s. We did not measure whether that helps.
- **Real latency.** With fixed placement and bundles every 20 ms, 480 machines committed 57,616 of 60,000 a second. A call's overhead was 208 ms at the median and 736 at p99, and the busiest loops were saturated for a third of the time.
- **70 messages a booking:** calls and replies alone are 65.
- **A step of load** still halves the goodput for 2 s where bytes are the bottleneck and the capacity is tiny. There, the burst of the windows is 30 s of the relays' work. On 480 machines it is about 1 s, and no dip showed with processors as the bottleneck.

# What relays cost on 480 machines

**Decisions:** a relay bounds its socket writes to its partners, a relayed frame's trailer is a delta, and no smaller machine replaces an avoided relay.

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
| Socket writes and reads | 3,800 and 4,200 | about 1,200 of each |
| Frames | 55,000 forwarded | 14,000 sent and 14,000 received |
| Other work | 14 MB each way | 500 bookings and 500 quotes |

The frames, the bytes and the coordinator's column are computed. On [the real machines](runs-on-480-machines.md) at 9,000 a second, a relay's loop was busy for 0.31 of the time and got 0.21 cores. At 60,000 those were 0.59 and 0.26.
The tunnel runs in the difference. So one thread can make about 7,000 writes a second, and the limit is that thread, not the two cores. Forwarding itself took 3.5% of a relay's profile, and growing buffers no longer showed.

## Changes

All figures are from one run of `loadbench`, unless stated.

| change | cluster | before | after |
| --- | --- | --- | --- |
| [One closed timestamp for each site](closed-timestamps-for-each-site.md) | 6 sites of 12 machines | 49 elements a booking | 12 |
| A flush checks one waiting link for each hop | 16 sites of 6, 12,000/s; the profile of the simulation | 5.5 s in `Set.Flush` without its frames | 3.7 s |
| **A bound on the writes to partners** | 30 sites of 5 uneven machines, 200 µs a write, 3,000/s | 2,678 writes a second; p99 777 ms, and 1,376 for quotes | 2,012; **467** and **792** |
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
| The proposal interval also applies without an entry in flight | 368, 543; 12.6 ms |

## What stands in the way

- **70 messages a booking:** calls and replies alone are 65.
- **A step of load** still halves the goodput for 2 s where bytes are the bottleneck and the capacity is tiny. There, the burst of the windows is 30 s of the relays' work. On 480 machines it is about 1 s, and no dip showed with processors as the bottleneck.

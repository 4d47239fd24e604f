# Relays and hop batches on separate machines

## Questions

1. Does the whole script of T9 run on machines of one core with three nodes each, and what does an idle node cost there? Relays have run only in
   the simulator and as processes of one machine, which has no tunnels and no power loss. The smallest cluster that gets relays and allows every
   scenario has 5 sites of 9 machines.
2. Do 120 machines of 3 cores commit twice as much as 40 of them (T16), and does T9 hold on 1,000? **Neither was run.** Each step may follow only once the
   one before has passed, and both the simulator's thresholds and the check with 200 processes are missed.
3. Do the probes of sold-out counters bring `uneven` at 60,000 bookings a second within the service level on 40 machines of 8 cores? On one machine they do at
   25,000, and one machine cannot offer more.

## Rehearsal on 45 machines

Commit 8c97c9b5, 5 sites of 9 machines with three nodes each. Six machines of a site had two cores, and three had one. The rate was 7,500/s of `mix`, which gives each site
T9's bookings but, with 2 to 4 sites a booking, about a sixth of its calls. The scale was 0.125. Each row is one run, on one cluster in this order. The median steal time was 0.01 cores.

| scenario | result |
| --- | --- |
| `mix`, 20 s | Booking p50 182 ms and p99 326 ms; none failed. The nodes used 16.6 cores. |
| `coordinator-crash`, the site killed | The last of 62,409 lock holders went in 1.07 s. 295 bookings failed, nearly all with `conflict`, and the slowest took 4.3 s. |
| `long-bookings` | None of 12,500 holds was lost; 97.8% of goodput. |
| `clock-skew` | No report: the benchmark tried to correct the clocks of a node that it had killed. It now leaves those out. |
| `site-outage`, cut off | 22 of 179,560 bookings failed, and the slowest request took 5 s. |
| `faults` at 1,000/s, with six power losses | The history of 203,982 operations verified. 4 of 59,706 bookings failed. |

The script works. Three things were new to us:

- **The cost hardly depends on the rate.** The nodes used 15.0 cores at 1,000/s, with probes, and 16.6 at 7,500/s: 0.11 cores a node.
- **No recovery was observed after either outage,** although the goodput was back within 2 s. Recovery needs 90% of the bookings within 250 ms, and behind relays
  the median alone is about 185 ms.
- **Some requests wait for a whole deadline after a site fails,** also cancels that enter elsewhere. We did not trace them.

## Sold-out records on 40 machines

The new code is cff20045 with the changes of ff1d18f2, so it has no balancing, which single-node sites do not use. Each run had an empty cluster and
`--scenario uneven --rate 60000 --warm-up 10s --duration 60s`. The hosts were busier than in [the earlier runs](forty-machines-with-placement.md): they withheld a median of 1.1 cores from a
machine, and up to 5. The runs are in their order, and all verified.

| run | booking p50 / p99, ms | failed | quote p99, ms | exhausted records: p99, ms; failed | node CPU, ms | bytes between nodes |
| --- | --- | --- | --- | --- | --- | --- |
| new | 170 / 1,125 | 2.54% | 995 | 2,092; 23% | 0.884 | 7,381 |
| 412e638 | 230 / 1,388 | 7.75% | 1,043 | 3,394; 32% | 0.971 | 7,968 |
| new | 174 / 935 | 0.00% | 569 | 1,401; 28% | 0.857 | 7,279 |
| 412e638 | 234 / 1,256 | 2.30% | 857 | 3,519; 35% | 0.931 | 7,938 |
| new | 174 / 1,431 | 0.27% | 827 | 1,967; 34% | 0.876 | 7,320 |
| 412e638 (void) | 186 / 842 | 0.14% | 475 | 2,134; 6% | 0.859 | 7,862 |

A first run of the new code, for 120 s, had a p99 of 834 ms. It is unverified, because our schedule stopped its nodes during the final check.

Single runs of the new code:

| scenario | result |
| --- | --- |
| `mix` at 62,000/s for 120 s (void: the generator's lag was 23 ms) | 59,738 commits a second, a p99 of 825 ms, and 1.05% failed. 0.751 ms of node CPU, 6,199 bytes between nodes and 5,743 to disks. |
| `site-outage --fault kill` beside `uneven`, 40 s | Recovery took 0.89 s. 103 of 2.0 million bookings failed, and the slowest request took 3.9 s. |
| `coordinator-crash --fault kill` beside `uneven`, 40 s | No result for T4: all 50,000 holds were open, but the killed site's coordinator had none of them. Probably it had offloaded them. Bookings that enter there needed 10 s to recover. |

**The answer to question 3 is no, and our guess was wrong.** We had taken sold-out records for most of the tail. On these machines `mix`, which has no exhausted record, has a p99 of 825 ms too.
The p99 ranges of the two builds overlap. The median, and the latency of requests for exhausted records, are lower in each pair.

- A late booking spends 100 to 170 ms in `call_overhead`, 30 to 110 ms in admission and 24 to 70 ms before its first call, but under 40 ms in the callee. So it waits for processors and queues, and not for locks.
- Slow machines still lead. The machine that lost 4.8 cores was last for 25% of the late bookings of `mix`, and one that lost 3.5 for 29% in the third run. Each run had 28 to 52 handovers.
- A site of one machine has no better machine for a replica, so balancing within a site cannot help here.
- A quarter to a third of the requests for exhausted records fail, most with `conflict`. On one machine 0.7 to 2% do. The limit of 1 s turns the same slowness into refusals.

What remains untried is in the design: fewer thread wake-ups on a call's path, replicas that move to a near site, and an `Add` that any two replicas can prepare.

## Why the release has no run on 120 or 1,000 machines

Each size may follow only once the smaller step has passed. At the release, [200 processes on 8 cores](idle-cost.md) commit 256 bookings a second of the 450 required, and the
[simulator's thresholds](nested-calls-through-relays.md) for messages, socket writes and links are missed. By two separate counts, those three cannot be met with the real `mix` and
the design's own rules. We changed no threshold. [Forty machines of 3 cores](release-runs-on-forty-machines.md), the base of T16, do not carry their load either.

# Runs on 480 machines

## Questions

The fixes of bugs 124 to 131 have run only in the simulator and as processes of one machine, which cannot carry 1,440 nodes under load.

1. Is the cluster ready within 60 s after `bootstrap` and after a full restart, with one machine paused for its first 10 s (T23)? How long does `status` take, and how many connections has a machine?
2. What does `mix` commit at 9,000 to 60,000 bookings a second and at three times the best rate, and does the cluster recover afterwards (T9, T23)?
3. Which kinds of message and which functions take the time of relays and coordinators?
4. If the load holds: what do a site's outage and a power loss of all machines do?

## Method

The commit is 9b9ad112, with default settings and uncommitted counters for each kind of message. There were 40 sites of 12 machines with three nodes each, so 1,440 nodes, and ten generators.
A site's first six machines had two cores and the others one, 720 in all. The machines are virtual and their speeds differ. Their network is a tunnel on the same cores, which delays the first packet to a peer that was idle for 30 s.
The median machine lost under 0.1 cores to its host, and the worst about one.

All runs used one cluster, in the order below, with 10 s of warm-up. Each is a single run, and **every one verified**. The 36 nodes of one site recorded CPU profiles in seconds 4 to 12 of each run without a fault.

## Start and status

| step | result |
| --- | --- |
| New cluster, one machine paused for 10 s | Healthy **17 s** after the first process started. On b7c16c1d, two of three such clusters never served. |
| Power loss of all machines under 9,000/s, one paused for 10 s after its restart | Commits resumed 14 s after the last process started, and the cluster was healthy after **17 s**. No acknowledged booking was lost. |
| `status --check` | 0.2 to 0.3 s, against 7 s before. |
| Connections of a node | 28 to 46 on average, and at most 158. |
| TCP sockets of a machine | 140 to 330 at the median, and at most 571. The machine that answers `status` has 3,000. |

A second new cluster was to try `frame-interval = "20ms"`. We put that line in the wrong file without a rehearsal, so no node started and nothing was measured.

## Load

| workload, offered rate and seconds | goodput | booking p50 / p99, ms | failed | quote p50 / p99, ms | node cores | socket writes a second | messages a booking |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mix`, 9,000, 15 | 8,706 | 182 / 433 | 0 | 250 / 527 | 165 | 708,000 | 131 |
| `mix`, 20,000, 15 | 20,017 | 283 / 1,861 | 0.1% | 557 / 2,148 | 200 | 809,000 | 101 |
| `mix`, 40,000, 15 (void: lag 39 ms) | 31,914 | 740 / 5,001 | 17% | 1,452 / 5,005 | 254 | 917,000 | 111 |
| `mix`, 60,000, 20 | **41,604** | 840 / 5,153 | 26% | 1,606 / 5,005 | 252 | 976,000 | 96 |
| `mix`, 125,000, 15 | 41,619 | 5,001 / 5,145 | 66% | 5,001 / 5,005 | 230 | 921,000 | 87 |
| `plain`, 60,000, 15 | 54,244 | 398 / 4,354 | 2.0% | | 214 | 871,000 | 64 |
| `site-outage --fault kill` beside `mix`, 9,000, 24 | 8,683 | 190 / 777 | 0.06% | 288 / 1,185 | 183 | | |

**The cluster no longer collapses.** b7c16c1d committed under 400 a second at 20,000, even with bounded connections. Now three times the best rate costs no goodput.
At 125,000 the generators did not send 57% of the bookings, because too many were in flight, so the nodes saw a smaller overload.

**T9 and T23 are missed.** They need 60,000 and 54,000 a second. After the runs at 60,000 and 125,000, `status --check` failed until about 25 and 40 s after the load, where T23 allows 10. We did not record why.
After the site's outage, 90% of the bookings were timely again in 4.7 s, and the slowest request took 5.2 s.

## Where the time goes

The limit for a booking is about 118 ms: [110 ms](where-the-time-goes.md#the-limit) and two more hops each way, at up to 2 ms each.

| `mix`: p50 / p99 of committed attempts, ms | 9,000/s | 20,000/s | 60,000/s |
| --- | --- | --- | --- |
| Booking: admission | 0 / 2 | 0 / 448 | 4 / 608 |
| Before the last call | 0 / 124 | 0 / 640 | 0 / 480 |
| Wide-area delay of the last call | 72 / 80 | 64 / 80 | 56 / 80 |
| Its procedure | 0 / 144 | 0 / 248 | 0 / 304 |
| Its batching, relays, queues and replication | 72 / 272 | 112 / 544 | 184 / 672 |
| Decision | 23 / 40 | 27 / 232 | 31 / 368 |
| Quote: at the shard | 144 / 272 | 304 / 1,280 | 704 / 1,728 |
| **% of the median machine of two cores; of one** | | | |
| The nodes compute | 15; 17 | 18; 21 | 24; 27 |
| The nodes are in the kernel | 8; 7 | 10; 9 | 11; 9 |
| Sending: the tunnel and interrupts | **23; 25** | **31; 26** | **32; 26** |
| Waits for the disk | 3; 3 | 2; 3 | 1; 1 |
| Withheld by the host | 3; 2 | 4; 2 | 7; 4 |
| Idle | 42; 44 | 31; 37 | 22; 31 |
| **For each offered booking, at one site: originated; forwarded** | | | |
| Outcomes, with closed timestamps | **134; 649** | 66; 155 | 22; 67 |
| Last-commit queries and answers | 99; 198 | 20; 40 | 8; 17 |
| Calls and replies, originated | 56 | 92 | 45 |
| Raft, originated | 16 | 8 | 3 |

The counts assume that the site has a fortieth of the load. At 20,000/s it evidently had more.

- **Most of the cost is fixed.** Half of each machine is busy at 9,000 a second. Socket writes grow by only 38% from there to 60,000, and the tunnel costs about as much as the nodes.
  A relay spent 37% of its time in system calls, and 12% on the frames that it received.
- **The last ones wait for a core.** At 60,000, no node was last for even 1% of the late bookings. The busiest relays' loops were busy 77% of the time but got only 0.29 cores. The busiest coordinators were saturated 42% of the time.
- **Goodput oscillates** between 20,000 and 68,000 from second to second, so the machines can commit the rate for a while. At 20,000, 8% of the bookings were retried while a third of the cores idled.
- **Balancing reacts to a load that is high everywhere.** In ten minutes it moved 216 replicas, split three shards and added coordinators. The logs also have 4,186 transfers of leadership and 465 changes of relays.
  Applying topologies took 4% of the nodes' time. We did not measure whether the moves helped.

## Second set of machines

The simulator now shows the same symptoms, and predicts that a bound on a relay's socket writes lowers the p99 by 40%. Does it on real machines?
Do longer bundle intervals help further, and does the cluster do better with `fixed-placement`, which stops balancing, handovers and changes of relays?

These are other machines of the same sizes, with six generators. Each build got a new cluster and ran `mix` at 20,000 a second for 15 s, and then at 60,000 for 20 s. Every finished run verified.
The builds are experiments on top of main. *Bounded* limits a relay's writes to its partners and has shorter frames. *Fewer writes* also sends frames and bundles only every 20 ms.

| build and rate, in the order of the runs | goodput | booking p50 / p99, ms | quote p50 / p99, ms | node cores | socket writes a second | median machine of two cores: tunnel, steal, idle |
| --- | --- | --- | --- | --- | --- | --- |
| Fewer writes and `fixed-placement`, 20,000 | 19,351 | 254 / 800 | 413 / 1,275 | 163 | 455,000 | 19, 5, 46% |
| The same, 60,000 | **57,616**; 0.75% failed | 341 / 1,663 | 705 / 1,738 | 227 | 510,000 | 16, 10, 35% |
| Fewer writes, 20,000 | 19,261 | 338 / 1,534 | 597 / 1,879 | 214 | 545,000 | 24, 12, 27% |
| Bounded, 20,000 | 19,138 | 336 / 2,046 | 573 / 2,191 | 222 | 677,000 | 27, 9, 25% |

**With fewer writes and fixed placement, the cluster carries the rate,** at 50,000 to 64,000 in each second. The bound alone did not bring the predicted gain. The steal rose after the first build, which flatters that one.
With default placement, the larger machines logged about 700 transfers of leadership, 200 changes of relays and 46 moved replicas in three minutes.

- **The last two builds have no result at 60,000.** Our script's timeout ended both runs before their load began. It had waited for `status --check`, and loading the records a second time took up to a minute.
- **`status --check` fails while any node is slow,** and among 480 such machines one usually is. The first cluster was healthy after 10 s. The others were created after 22 and 24 s with all nodes reachable, but were still degraded 17 and 15 s later.

## Third set of machines

Does the cluster carry 60,000 a second with default settings, for long enough that balancing acts, once lateness no longer moves leaders and relays? What does three times that rate do?

The commit is 0915f0c1, with default settings, on other machines of the same sizes. With one machine paused for 10 s, the new cluster was healthy **16 s** after the first process started. Both runs verified, and neither was void.

| `mix` | goodput | booking p50 / p99, ms | failed | quote p50 / p99, ms | node cores | socket writes a second | messages a booking |
| --- | --- | --- | --- | --- | --- | --- | --- |
| From idle to 60,000/s, for 120 s | **58,385** | 224 / 1,132 | 0.04% | 338 / 1,439 | 212 | 636,000 | 77 |
| Then 180,000/s, for 12 s | **67,419** | 5,001 / 5,038 | 61% | 5,001 / 5,001 | 227 | | 79 |

**The cluster carries the rate, and keeps it in an overload.** Sold-out voyages rejected 2.7% of the first run's bookings. In the second, the generators did not send 56%, because too many were in flight.
The first set committed 41,604 a second, but on other machines and after several runs, so the pair is not a controlled comparison.

| at 60,000/s | |
| --- | --- |
| A booking's stages, p50 / p99 in ms | admission 0 / 176; before the last call 0 / 256; wide area 68 / 80; procedure 0 / 112; **batching, relays and replication 116 / 544**; after the call 9 / 22; decision 16 / 62 |
| A quote at the shard | 200 / 800 |
| % of the median machine of two cores | the nodes compute 19, and are in the kernel 8; tunnel 21; disk 2; withheld 5; idle 41 |
| Connections of a node | 33 on average, and at most 128 |

### What stood in the way

**T9 is missed:** the p99 is 9.6 times the limit and 2.8 times the target, and no more than 500 machines could be had. T23's goodput and start hold in this one run, but not its readiness after the load.
45 s after the load, all nodes answered, but one was slow and a replica was moving, so `status` said `degraded`.

- No node was last for even 1% of the late bookings. The five most frequent were on machines of one core, which three nodes share with the tunnel.
- The tail has episodes. Goodput fell to about 45,000 for 3 s at second 55, and to 50,000 for 2 s at second 98. In the other seconds the slowest request still took 0.7 s or more.
- Placement still changes under an even load. Over both runs, the larger machines logged 208 changes of relays, 205 transfers of leadership, 57 moved replicas and 7 splits. We did not test whether those cause the episodes.
- The faults have run only on the first set, at 9,000 a second.

## Fourth set of machines

1. Does T23 hold in full: three new clusters and three full restarts, each with a paused machine, an overload that the generators really send, bounded connections, and a passing `status --check` 10 s after the load?
2. Does placement stay still under an even load, and does the tail gain from that?
3. What do T4 to T7 and a power loss of all machines do at 60,000 bookings a second, and does `recover` finish at this size?

A rehearsal on 48 machines of one core, the smallest cluster with relays, checks the scripts first.

The commit is 0029768d, with default settings, on other machines of the same sizes and six generators of 8 cores. Each load had 10 s of warm-up. **Every run verified,** and no node logged a panic or an error.

### Starts

| one machine paused for its first 10 s | seconds from the first process until `status --check` passes |
| --- | --- |
| Three new clusters | 21, 17, 16 |
| Two restarts after SIGKILL of all nodes, with the data of the loads | 16, 15 |
| A restart after a power loss of all machines, with the load still on | 20 |

### Load

The last release, c821ef6d, ran once on the same machines, 18 minutes later. Other fixes also lie between the two commits. The counts of changes cover the 130 s of load, on all machines.

| `mix` from idle, 60,000/s for 120 s | c821ef6d | 0029768d |
| --- | --- | --- |
| Goodput | 58,042 | **58,423** |
| Booking p50 / p99 / p99.9, ms | 222 / 1,328 / 3,105 | 229 / **543** / 1,019 |
| Failed bookings | 0.61% | 8 of 7.2 million |
| Quote p50 / p99, ms | 327 / 1,533 | 340 / 740 |
| Lowest goodput of a measured second | 36,000 | 51,000 |
| Changes of relays | 109 | 15 |
| Moved replicas; splits | 44; 8 | 12; 4 |
| Transfers of leadership | 305 | 141 |
| Node cores; steal of the median and the worst machine | 212; 0.06, 1.1 | 214; 0.09, 1.3 |
| `status --check` in the 15 s after the load, beside the verification | passes once, at 14 s | passes from 2 s, and fails again at 7, 13 and 14 s |
| Most sockets of one node | 1,487 | 347 |

The old commit fell to 36,000 a second at second 55, as it did on the third set. Its balancers had just ended their first minute, and started 26 operations within 20 s.
The later failures of the check were true: one node's network delayed it by 26 to 465 ms. The busiest node of the median machine had about 100 sockets, and only the node that took the commands had over 207.

Then 180,000 a second for 15 s committed **68,559** a second, and the check passed from 5 s after the load. That run is void, because the generators lagged by 2.6 s and sent only 118,000 a second. Goodput had one trough of 2 s at 40,000.

| at 60,000/s, where the limit is 118 ms | |
| --- | --- |
| A booking's stages, p50 / p99 in ms | admission 0 / 21; before the last call 0 / 17; wide area 68 / 80; procedure 0 / 108; **batching, relays and replication 116 / 336**; after the call 9 / 21; decision 16 / 50 |
| A quote at the shard | 192 / 480 |
| % of the median machine of two cores; of one | the nodes compute 20; 22, and are in the kernel 8; 7. Tunnel 20; 20. Disk 1; 1. Withheld 8; 6. Idle 38; 42 |
| The last ones | No node was last for over 1.2% of the late bookings. The first three were on machines that lost 0.5 to 0.7 of their two cores. |

### Faults at 60,000 a second

Each is one run beside `mix`. Only 70% of the bookings take under 250 ms without a fault, so the benchmark's *recovery*, which needs 90%, is never observed. The table gives the goodput of each second instead.

| scenario | last lock free | goodput | failed bookings | booking p99; slowest, ms | verdict |
| --- | --- | --- | --- | --- | --- |
| T4: a site with 50,000 holds and 1.37 million lock holders is killed | 3.9 s | 46,000 for one second | 0.03% | 751; 5,255 | The cleanup is met. |
| T4: its coordinators' nine replicas are cut off for 11 s | **5.3 s**, and 8,410 intents stay in doubt | 38,000 on average, and 16,000 at least | 9.7%, and 19% of the quotes | 5,001; 5,255 | Missed. The time is an upper bound from polling 1,440 nodes. |
| T5: 100,000 holds of 30 sites | | 57,000 against 59,000 | 0.01% | 973; 4,715 | Met: no hold was lost, and extensions were 0.98% of the messages. |
| T6: 144 clocks are 4 s wrong, and the site is killed | 1.6 s | 46,000 for one second | 0.02%; 0.01% of the healthy ones | 917; 5,038 | The aborts are met. Only 19,832 of the holds were at the killed site, so the cleanup has no verdict. |
| T7: a site is killed for 15 s | 2.0 s | 50,000 for one second, and 53,000 at its return | **0.023%** | 645; 4,596 | Missed. A cancel took 5.1 s. |
| Power loss of all machines | | 0 for 24 s, and 64,000 within 2 s of the first commits | 31% of 80 s | | No acknowledged booking was lost, and 78,799 unknown outcomes were resolved. |

The processes started 10 s after the power loss, and the groups then waited for the paused machine, as after any full restart.

With two adjacent sites stopped, `status` took 0.9 s, the dry run of `recover` 1.5 s, and `recover --accept-loss` 14 s. We did not verify the records after that recovery.

### What stands in the way

**Every figure of T23 is reached, but its overload is void:** the nodes saw twice the rate and not three times, and each load ran once. **T9 is missed:** the p99 is 4.6 times the limit and 1.4 times the target, T4 and T7 are missed, and 480 machines are not 1,000.

- **The median is already 229 ms.** Half of it is the batching, the two relays and the replication of the slowest call. The machines are 40% idle, and their tunnel costs as much as the nodes compute.
- **Aborted transactions keep their locks after a site fails.** The failures of T7 were all conflicts. In one coordinator's log, cancels waited for their own earlier attempts, which had lost a call to the dead site.
  That fits the [limit on revocations](bug-revocation-limit-at-peak.md), which is far lower behind relays. We did not test a higher one.
- **A staggered outage ends requests for good.** In the rehearsal, 0.06% of the bookings failed at once. On one machine, six nodes of a site that were killed 50 ms apart reproduced that, and every error was `repeated_node_loss`:
  the retry had gone to the next node of the same site. The run of T6 had 227 unknown outcomes, whose reasons the report does not give.
- **Sockets can still burst.** The called node had 1,173 sockets in one sample, at the end of the recovery or in the `status` after it. The search for a delegate asks a whole site once three of its nodes have not answered within 600 ms, which may be the cause.
- **Four shards were still split,** at 42 to 65% of a core. That figure includes the waits for a processor.

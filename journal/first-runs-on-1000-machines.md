# The first runs on 1,000 machines

These figures are from the engine before [few coordinators, selected paths](source-selected-paths.md) and [hop batches](hop-batches.md). [Scaling to 1,000 machines](scaling.md) has the decisions of that time.
On 1,000 machines with 3,000 nodes, `mix` held 45,000 bookings a second for a short run. At 60,000 a second, goodput collapsed after 10 s. No run met the service level of 250 ms.

## Method

Each figure is from one run, with a single-threaded engine that preceded commit 0454574. The machines are virtual (AMD EPYC, 4 GiB a core), and their speeds differ by a factor of 2 or more. Their network is a
user-space tunnel on the same cores, so a frame costs about ten times as much as on loopback.

There are 40 sites, with emulated round trips of 10 to 80 ms, mutual TLS and fsync. Each machine runs three nodes: one leads a shard and a coordinator, and
the other two follow those of the neighbouring sites. The runs had one coordinator for each machine, relays chosen by hand, frames and log entries every 20 ms, and a `tick-interval` of 5 ms.

| machines | cores | layout | generators |
| --- | --- | --- | --- |
| 40 | 40 | No relays | On other machines |
| 120 | 240 | Each site's first relay is on 4 cores. All other machines have 1. | On other machines |
| 320, 1,000 | 511, 1,192 | Also each second relay on 2 or 3 cores, and one on 8 | 24 or 25, beside the second relays |

## Throughput

| machines | offered/s | measured for | goodput/s | p50, p99 ms | system aborts |
| --- | --- | --- | --- | --- | --- |
| 40 | 2,400 | 10 s | 2,274 | 272, 2,728 | 0.7% |
| 120 | 7,200 | 10 s | 6,958 | 233, 420 | 0 |
| 120 | 30,000 | 9 s | 24,927 | 353, timeout | 10% |
| 320 | 19,200 | 15 s | 18,555 | 236, 432 | 0 |
| 320 | 60,000 | 15 s | 44,080 | 598, timeout | 25% |
| 1,000 | 10,000 | 6 s | 9,554 | 230, 499 | 0 |
| 1,000 | 45,000 | 12 s | 43,699 | 242, 505 | 0.003% |
| 1,000 | 60,000 | 45 s | 12,580 | 466, timeout | 80% |

The final state of every row was verified. About 3% of bookings are business rejections, which are not goodput.

At 60 bookings a second for each machine, goodput per machine is level from 40 to 320 machines, but the relays need larger machines. In overload, goodput
per machine at 320 is 66% of that at 120.

![Goodput on 1,000 machines at 60,000 bookings a second](images/scaling-collapse.svg)

## Cost per node

Means over all nodes. The idle figures for 120 and 360 nodes are from one shared machine, with default intervals. The loaded ones are at 60 bookings
a second for each machine, or 45 at 3,000 nodes. The numbers are in [results.csv](../benchmarks/scaling/results.csv).

An idle node sends about 50 messages a second and uses about 3% of a core, at every size. With relays, a loaded node has 7 to 9 connections. A relay's
connections grow with its site, to 154 at 3,000 nodes. Idle memory grows by about 3 KiB for each node of the cluster.

![Idle messages](images/scaling-messages.svg) ![Idle CPU](images/scaling-cpu.svg)
![Idle memory](images/scaling-memory.svg) ![Connections under load](images/scaling-connections.svg)

| operation at 3,000 nodes | time |
| --- | --- |
| `init` to a memory file system, and an archive of it | 16 s. It writes 1 GB, because each node's directory has the cluster file. |
| `status`; with `--json` | 0.2 s; 0.5 s |
| The dashboard's data, which refreshes every 10 s | 0.15 s |
| The benchmark's load of 2 million records | 2 to 4 s |
| The benchmark's check of 2.9 million bookings | 15 s |

## Failures

| scenario | 320 machines at 19,200/s | 1,000 machines at 30,000/s |
| --- | --- | --- |
| `clock-skew`: 4 s on 10% of nodes | 0.01% of healthy bookings aborted | Goodput unchanged until the crash; 5 of 50,000 holds expired |
| Its crash: all replicas of the coordinators of 50,000 holds, with 1.3 million lock holders, are cut off | No lock seen from 3.8 s, confirmed at 5.7 s. Verified. | No lock seen from 3.9 s, confirmed at 5.9 s. Goodput then collapsed. **Not verified:** a shard was unreachable during the check. |
| `long-bookings`: 100,000 holds of 30 sites, through one coordinator a site | Extensions 2.0% of messages; no hold lost; 87% of timely answers. Verified. | Extensions 3.8%; 98,780 open, 632 expired. Goodput dipped from the start, before any hold. Verified. |
| A relay's machine loses power | One second at 82% of goodput. Verified. | Not run at this rate |
| `faults`: power loss, and a site's network cut off | At 3,000/s: history of 161,159 operations verified | At 2,000/s: no booking failed in four power losses, a relay's among them. About a third failed from the cut until the end, 10 s later. **Not verified:** the final read failed, and the history check was interrupted. |

The benchmark confirms a cleanup only while every shard has a leader, so both crashes miss its criterion of 5 s.

# Shorter intervals on machines with headroom

**Decision:** nodes with spare capacity halve their frame, proposal and query intervals among themselves. All others batch as [before](batching.md).

## Problem

On 40 machines of 8 cores that were 60% idle, batching, queues and replication added 53 to 64 ms to a booking's last call, and the decision took 22. Each needs one quorum round of 10 ms and a sync.
The intervals had been chosen for 40 nodes on one saturated machine.

## One call, hop by hop

Temporary counters in 6 real nodes with 4 processors each, `mix` at 7,000 a second. Each figure is a mean, in ms.

| wait | ms | times in a call | in a decision |
| --- | --- | --- | --- |
| The call waits for its frame to the farthest site | 4.2 | 1 | |
| An arrived frame waits for the loop's tick | 0.66 | 4 | 2 |
| Input waits in an executor's mailbox | 0.33 | 3 | 1 |
| Output waits for the loop | 0.14 | 3 | 1 |
| A record waits for its proposal round | 4.5 | 1 | 1 |
| A requested sync waits for the log's goroutine | 0.22 | 1 | 1 |
| The sync | 0.67 | 1 | 1 |
| A finished sync waits for the tick | 0.68 | 1 | 1 |
| The round trip to the nearest follower | 10 | 1 | 1 |
| The reply waits for its frame to the farthest site | 0.9 | 1 | |
| Sum | | 25.2 | 17.9 |
| The benchmark's stages | | 26.7 | 17.3 |

So the two proposal rounds and the call's frame are 13 of the 22 ms that are neither wire nor disk, and all ticks and hand-offs together are 7.

**Three suspicions were wrong.** Appends and acknowledgements are urgent, and leave in the iteration that produces them. Replies leave with their commit. A quorum waits neither for the slower follower nor, with both followers
answering, for the leader's own sync.

Execution traces of three busy nodes on the 40 machines, 2 s each and with up to 2.2 cores of steal time, agree. A woken executor ran after 0.1 ms on average and 0.9 at p99, the log's goroutine after 0.25 and 1.1, and a sync took 0.9 to 1.6.
No hand-off took more than 3 ms, and the loop never ran or waited for more than 8.
The rest of the 53 ms is the real network, which adds about 4 ms to each of the two round trips, the slack of near sites, and the slowest of 17 calls.

## Options

`loadbench -sites 40 -rate 30000 -warm-up 3s -duration 1s`, which is deterministic. "Slack" is the share of a near site's shorter round trip that is added to its frame interval.

| far frames, proposals, query rounds, ms; slack | booking p50 / p99 | quote p50 / p99 | writes a second of a node | CPU a booking, ms |
| --- | --- | --- | --- | --- |
| 10, 10, 10; a half (before) | 125 / 184 | 151 / 169 | 2,701 | 0.98 |
| 5, 5, 10; a half | 116 / 174 | 148 / 163 | 3,743 | 1.11 |
| 2.5, 2.5, 10; a half | 113 / 170 | 147 / 161 | 5,267 | 1.29 |
| 2.5, 2.5, 5; a half | 113 / 171 | 144 / 158 | 5,278 | 1.35 |
| **5, 5, 5; a quarter** | 115 / 164 | 138 / 154 | 5,140 | 1.33 |

The last row has the best tails for its frames, needs half the syncs of the rows with 2.5, and amounts to halving every interval, which is the rule that we kept.

At 8,000 a second, each interval by itself:

| change | booking p50 / p99 | quote p50 / p99 |
| --- | --- | --- |
| None | 125 / 176 | 163 / 196 |
| Frames every 2.5 ms | 122 / 167 | 150 / 185 |
| Proposals every 2.5 ms | 120 / 162 | **174** / 203 |
| Both | 113 / 146 | 155 / 188 |

Shorter proposal rounds alone slow quotes down: an entry then closes timestamps less far ahead, and its outcomes no longer leave with their commit.

A loop without ticks, tried on the 6 real nodes beside intervals of 2.5 ms, cost a further 25% of CPU. An arrived frame still waited 0.49 ms, because Go's timers have a resolution of 1 ms and emulated delay needs one for each frame.
An entry took the same 13.3 ms from proposal to commit as before both changes. We did not keep it.

## The rule

A frame costs both ends, and an entry all three replicas. So each node puts one flag into its health report, and an interval is short only if every node that pays for it has the flag.
The [manual](../docs/operations/scaling.md#intervals) has the thresholds. A node that exceeds one returns to the long intervals within 0.5 s, and keeps them for at least 2 s.

## Result

Real processes with `GOMAXPROCS=4` on one quiet 32-core machine, 7 s after a warm-up of 6 s. The parent and this change ran alternately, three times each, and every final state was verified. `uneven` ran without exhausted records.

| run | build | booking p50 | booking p99 | quote p50 / p99 | cancel p50 | node CPU a booking, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `mix`, 16 sites, 16,000/s | before | 126, 125, 126 | 147, 145, 146 | 144 / 166 | 189 | 0.64, 0.50, 0.57 |
| | after | 117, 116, 116 | 133, 132, 132 | 131 / 151 | 171 | 0.65, 0.62, 0.64 |
| `uneven`, 12 sites, 14,000/s | before | 125, 126, 126 | 148, 148, 147 | 140 / 164 | 184 | 0.47, 0.46, 0.45 |
| | after | 117, 117, 117 | 135, 133, 136 | 129 / 152 | 166 | 0.54, 0.52, 0.53 |
| `mix`, 6 sites on 8 cores, 40,000/s | before | 152, 149, 146 | 231, 238, 254 | 160 / 259 | 207 | 0.17, 0.17, 0.17 |
| | after | 139, 137, 134 | 202, 215, 166 | 147 / 203 | 187 | 0.16, 0.16, 0.16 |

Quotes and cancels are the median run. With headroom, a booking costs 12 to 16% more CPU, 7 to 9% more bytes between nodes and 17% more bytes to disks.
The last pair is nearly saturated, and its equal bytes between nodes show that it kept the long intervals. We do not know why it is faster, and claim only that it is no worse.

In `loadbench` with 16 sites and saturated executors (`-rate 24000 -procedure-cost 600us`), goodput, latency and CPU are identical before and after. With pauses, at 6,000 a second and seeds 1 to 3:

| case | build | booking p50 | booking p99 | quote p50 | quote p99 |
| --- | --- | --- | --- | --- | --- |
| `uneven`, `-uneven-machines 1` | before | 150, 154, 155 | 270, 251, 263 | 190, 200, 210 | 336, 318, 330 |
| | after | 137, 142, 141 | 253, 249, 249 | 177, 180, 184 | 308, 308, 307 |
| `mix`, also `-pause-threads` | before | 190, 196, 189 | 358, 426, 366 | 232, 226, 240 | 402, 425, 406 |
| | after | 174, 182, 177 | 343, 378, 362 | 202, 210, 223 | 362, 408, 393 |

The first version judged the disk by its mean sync. Each pause raised that, so nodes often lost their headroom, and at 12,000 a second the median gained 0 to 4 ms. The rule now takes the median sync.

## On 40 machines

`mix` at 62,000 a second on machines of 8 cores, one run each. 38 nodes had headroom.

| intervals | length | booking p50 / p99 | quote p50 / p99 | last call's overhead, ms | node CPU a booking, ms |
| --- | --- | --- | --- | --- | --- |
| Halved | 120 s | 138 / 362 | 155 / 283 | 45 | 0.75 |
| Halved, with rarer collections | 120 s | 137 / 274 | 154 / 256 | 43 | 0.76 |
| Not halved | 40 s | 144 / 208 | 167 / 243 | 49 | 0.66 |

The medians gain 6 and 12 ms, for 13% more CPU and a quarter more time in the machines' network tunnel. **The p99 shows no gain, and the run without the change had the best one.** Three runs of `uneven` on one build had a p99 of 218, 266 and 344,
so these runs cannot tell whether the added frames lengthen the tail on busy hosts. We kept the change for the medians. Alternating runs of equal length would settle it.

## What stands in the way

On the quiet machine a booking takes 116 ms against a limit of 110. On the 40 machines the last call still has 45 ms of overhead against 23, because it is the slowest of 17 calls on a real network and on busy hosts.
The tail comes in bursts from leaders whose host withholds processors, sometimes [during a garbage collection](garbage-collection.md#collections-on-busy-hosts). Two such machines were last for 44% of the late bookings.

## Alternating runs on 40 machines

Do the halved intervals lower or raise the p99 of `uneven` at 60,000 a second, and are they worth their CPU and bytes? One machine cannot offer that rate, and has no idle cores near it.

The commit is c821ef6d, with and without the rule. Each run had a new cluster on the same 40 virtual machines of 8 cores, 10 s of warm-up and 45 s of load. The rows are in the order of the runs. Every run verified, none was void, and **all six met the service level**.

| intervals | booking p50 / p99 / p99.9, ms | quote p50 / p99 | cancel p99 | exhausted records: p99; failed | node CPU, ms | bytes between nodes; to disks | steal: median, worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Halved | 135 / 213 / 429 | 153 / 206 | 272 | 1,074; 1.00% | 0.94 | 7,570; 7,159 | 0.3, 1.8 |
| Not halved | 141 / 193 / 443 | 163 / 203 | 268 | 927; 0.47% | 0.85 | 7,208; 6,749 | 0.2, 3.7 |
| Halved | 136 / 190 / 412 | 154 / 194 | 262 | 819; 0.08% | 0.95 | 7,605; 7,147 | 0.3, 2.5 |
| Not halved | 144 / 229 / 448 | 164 / 217 | 291 | 871; 0.17% | 0.85 | 7,167; 6,712 | 0.2, 3.8 |
| Halved | 136 / 217 / 429 | 151 / 198 | 269 | 947; 0.63% | 0.93 | 7,493; 7,083 | 0.3, 4.3 |
| Not halved | 142 / 206 / 477 | 163 / 202 | 274 | 1,078; 0.91% | 0.86 | 7,175; 6,754 | 0.2, 3.5 |

The bookings' p99 includes the repeats. These hosts withheld about half as much as those of the earlier runs, which missed the service level.

**The rule stays.** It gains 7 ms at the median of bookings and 11 ms at that of quotes, in every pair. The p99 of bookings is equal, at a mean of 207 against 209 ms, and that of quotes is 8 ms lower.
It costs 10% more node CPU, 5% more bytes, and 2.5 points more of a machine in the tunnel, all on machines that are mostly idle. The earlier sign that it lengthens the tail was noise.

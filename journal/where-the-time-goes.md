# Where the time goes

## Questions

One machine cannot offer 60,000 bookings a second, so these need 40 servers of 8 cores and six generators.

1. Which stages make up the median and the p99 of a booking in `mix` and `uneven`, and how much of the tail do the exhausted records cause?
2. What do the machines do meanwhile, and why are the last ones last, also when the busiest site fails?
3. Does this engine still collapse on three cores, where b7c16c1d did not?

## Method

The commit is 3cf9fe6b, with default settings. `benchmarks/cluster.sh` gave each run an empty cluster, 10 s of warm-up and a fresh seed. Every run verified, and none was void. All runs are listed.
The machines are virtual and were taken as they came. Their speeds can differ by a factor of 2, and their network is a tunnel that uses the same cores. *Steal* is the number of cores that the hosts withheld from the median and from the worst server.

The stages are those of the benchmark's report, for committed attempts. The machines' times are from `/proc/stat`, over the first 25 measured seconds. All nodes recorded a CPU profile for 8 s in `mix`, in the second `uneven` and on three cores.

## The limit

A booking needs about **110 ms**: 80 ms to its farthest site, 10 ms for the quorum round of that shard, 10 ms for that of the decision, and 10 ms for the real network and the syncs.
The real network's least round trip was 2 ms, and a booking has three round trips and two syncs in sequence. A fresh quote needs one wide-area round, so about 85 ms.

## The table

| 45 s of | `mix`, 62,000/s | `uneven`, 60,000/s | `uneven` again | `uneven --no-exhausted-records` |
| --- | --- | --- | --- | --- |
| Goodput | 60,238 | 50,522 | 50,441 | 58,614 |
| Booking p50 / p99, ms | 158 / **291** | 156 / **327** | 166 / **317** | 167 / **330** |
| p99 as a multiple of the limit | 2.6 | 3.0 | 2.9 | 3.0 |
| Failed bookings | 0 | 7 | 3 | 1 |
| Quote p50 / p99 | 182 / 286 | 179 / 287 | 192 / 304 | 189 / 319 |
| Cancel p50 / p99 | 247 / 386 | 246 / 401 | 258 / 407 | 261 / 426 |
| Exhausted records: p99; failed | | 1,226; 16% | 1,183; 10% | |
| Node CPU for each booking, ms | 0.78 | 0.91 | 0.94 | 0.79 |
| Steal | 1.1, 4.8 | 0.8, 5.0 | 1.1, 4.9 | 1.4, 4.9 |
| **A booking's stages:** p50 / p99 (mean of those over 200 ms) | | | | |
| Admission | 0 / 0 (5) | 0 / 29 (15) | 0 / 40 (12) | 0 / 25 (7) |
| Before the last call, with earlier rounds | 0 / 0 (11) | 0 / 136 (86) | 0 / 124 (34) | 0 / 68 (16) |
| Wide-area delay of the last call | 68 / 80 (52) | 68 / 80 (49) | 68 / 80 (50) | 64 / 80 (54) |
| Its procedure, with waits for locks | 0 / 76 (11) | 0 / 184 (92) | 0 / 192 (57) | 0 / 64 (8) |
| Its batching, queues and replication | **56 / 176** (136) | **52 / 136** (84) | **62 / 176** (113) | **64 / 176** (124) |
| After the call | 5 / 11 (5) | 5 / 11 (5) | 5 / 11 (5) | 5 / 11 (5) |
| Decision | 17 / 34 (22) | 17 / 32 (20) | 18 / 40 (24) | 19 / 44 (26) |
| **A quote's stages:** p50 / p99 | | | | |
| Wide-area delay | 54 / 80 | 54 / 80 | 54 / 80 | 54 / 80 |
| At the shard | **88 / 168** | **88 / 144** | **96 / 176** | **96 / 168** |
| Batching and queues | 24 / 68 | 22 / 64 | 26 / 68 | 24 / 72 |

The latencies of `uneven` omit requests for exhausted records, but its stages include those that committed. Its goodput omits the bookings that sold-out records reject.

| % of a machine's 8 cores: median, 90th percentile, highest | `mix` | `uneven` | `uneven` again |
| --- | --- | --- | --- |
| The node computes | 11, 17, 18 | 10, 23, 25 | 12, 18, 24 |
| The node is in the kernel | 4, 5, 6 | 3, 5, 5 | 4, 5, 6 |
| Sending: the tunnel and interrupts | 12, 14, 15 | 11, 14, 16 | 12, 14, 15 |
| Waits for the disk | 2, 2, 3 | 1, 2, 3 | 1, 2, 3 |
| Withheld by the host | 14, 34, 65 | 10, 46, 63 | 15, 51, 61 |
| Idle | 57, 75, 78 | 61, 75, 80 | 56, 72, 76 |

## Why the last ones were last

**The machines mostly wait.** The nodes used 47 of 320 cores, and no listed executor was saturated for more than 9% of the time.

- **The typical booking** loses about 40 ms inside its last call, which takes 52 to 64 ms where one quorum round and a sync need 15. A quote's call replicates nothing and still has 22 to 26 ms of batching and queues.
- **The tail comes mostly from a few slow machines that still lead their shards.** In `mix`, two machines that lost 2.0 and 2.7 cores were last for 53% of the late bookings, with little work.
  One that lost 2.6 was last for 33% in the second `uneven`, and one that lost 3.8 for 36% without exhausted records. Placement did avoid the machine that lost 5.
- **More work comes second.** The busiest site's node was last for 25% and 17% of the late bookings of `uneven`. Its coordinator's executor was 65% busy.
- **The exhausted records do not explain the others' tail.** The p99 was the same without them, although that run had more steal.
- **Quotes miss the service level too.** They wait at the shard for longer than they travel.

## A failure at the peak

`site-outage --fault kill` ran beside `uneven` for 40 s, with a steal of 1.3 and 4.9. Bookings had a p50 of 187 ms and a p99 of 1,237 ms, and 334 of 2.0 million failed. The last lock went in 0.44 s.
T7 is missed: 90% of the bookings were timely again only after 9 s, and the slowest request took 5.1 s.

**The node's return hurt as much as its death.** From 4 s after the restart until the end, 9 s later, only a fifth to two thirds of the bookings were timely. Its log shows that its coordinator took the leadership back before the node had caught up, and then refused requests.

## Three cores

The nodes were confined to three cores for 25 s of `mix` at 62,000/s. The tunnel kept the other five, so this is milder than [machines of three cores](release-runs-on-forty-machines.md#machines-of-three-cores).

| one run of | goodput | booking p50 / p99, ms | node CPU, ms | the listed nodes' loops, busy | steal |
| --- | --- | --- | --- | --- | --- |
| 3cf9fe6b | 59,905 | 189 / 426 | 0.651 | 29 to 43% | 1.7, 4.6 |
| b7c16c1d | 59,965 | 161 / 281 | 0.594 | 21 to 31% | 1.2, 4.6 |

Neither collapsed. The newer commit was slower, but it also had more steal, so one pair does not show a regression.

## After the changes

Do the changes since 05db98d2 lower the p99 of `uneven` and `mix` on such machines, in turn with that commit and b7c16c1d? Do rarer garbage collections and the halved intervals help there, and is a site's outage shorter?

The new commit is 0915f0c1. These are 40 other servers, whose hosts withheld less, so compare only within this section. The rows are in the order of the runs. Every run verified, and none was void.

| run | booking p50 / p99, ms | quote p50 / p99 | cancel p99 | exhausted records: p99; failed | node CPU, ms | bytes between nodes | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **`uneven`, 60,000/s for 45 s** | | | | | | | |
| 05db98d2 | 144 / 402 | 174 / 328 | 451 | 1,180; 15% | 0.77 | 7,150 | 0.5, 2.6 |
| **0915f0c1** | 137 / **266** | 156 / 271 | 324 | 854; 0.17% | 0.83 | 7,536 | 0.6, 4.3 |
| b7c16c1d | 144 / 427 | 167 / 406 | 504 | 2,732; 27% | 0.75 | 7,723 | 0.4, 4.3 |
| **0915f0c1** | 138 / **218** | 157 / 250.2 | 289 | 834; 0.09% | 0.85 | 7,519 | 0.6, 4.7 |
| **0915f0c1**, with a profile of one node | 143 / **344** | 158 / 331 | 405 | 1,078; 0.93% | 0.85 | 7,523 | 0.7, 4.0 |
| **`mix`, 62,000/s** | | | | | | | |
| 05db98d2, 45 s | 147 / 256 | 172 / 262 | 345 | | 0.65 | 6,153 | 0.5, 3.7 |
| **0915f0c1**, 120 s | 138 / **362** | 155 / 283 | 409 | | 0.75 | 6,576 | 0.6, 3.4 |
| The same with rarer collections, 120 s | 137 / 274 | 154 / 256 | 338 | | 0.76 | 6,553 | 0.6, 4.0 |
| The same without halved intervals, 40 s | 144 / 208 | 167 / 243 | 291 | | 0.66 | 6,180 | 0.7, 4.6 |

No ordinary booking of `uneven` failed on the new commit, against 7 and 54 on the old ones. Its `mix` had a goodput of 60,386 and one failure.

- **`uneven` is better in all three runs, at 2.0 to 3.1 times the limit, but misses the service level.** The second run missed it only by the quotes' 0.2 ms. Requests for exhausted records met their target in two of three.
- **`mix` shows no gain at p99.** Its new run is the longer one. In its three parts of 40 s, 2.2, 1.0 and 4.5% of the bookings were late, against 1.2% in the old run. A generator also paused for 0.9 s.
- **Halved intervals** gain 6 ms at the median and 12 ms for quotes, for 13% more node CPU and a quarter more time in the tunnel. The run without them was the only one to meet the service level.
- **Rarer collections** doubled the memory. Runs of one build differ as much as either variant does from it, so single runs cannot rank their tails.

| a booking of 0915f0c1: p50 / p99, ms | `uneven`, first | second | third | `mix` |
| --- | --- | --- | --- | --- |
| Admission | 0 / 2 | 0 / 0 | 0 / 5 | 0 / 22 |
| Before the last call | 0 / 108 | 0 / 104 | 0 / 144 | 0 / 96 |
| Wide-area delay of the last call | 76 / 80 | 76 / 80 | 72 / 80 | 72 / 80 |
| Its procedure, with waits for locks | 0 / 120 | 0 / 120 | 0 / 128 | 0 / 36 |
| Its batching, queues and replication | 34 / 144 | 34 / 116 | 38 / 128 | 34 / 176 |
| After the call | 2 / 9 | 2 / 9 | 3 / 9 | 2 / 9 |
| Decision | 16 / 28 | 16 / 28 | 16 / 28 | 16 / 26 |
| A quote at the shard | 76 / 152 | 76 / 144 | 72 / 128 | 72 / 128 |

In the second `uneven`, the median machine computed for 10% of its time and was in the kernel for 4%. It spent 12% in the tunnel, waited 1% for the disk, lost 9% to its host, and idled for 63%.

`site-outage --fault kill` beside `uneven` then met all that T7 requires. Recovery took 1.39 s, one of 2.0 million bookings failed, the slowest request took 1.54 s, and the p99 was 303 ms.
The killed node had no open transaction, though, against 1,702 in the first run, so this was the easier case.

## On one machine

These are alternating runs of 40 sites on one quiet machine of 32 cores, with fresh seeds. Every run verified. A void run has a star, and in the first pair the processors waited 92 s for the host, against 7 s.

| 30 s after 10 s of warm-up | 05db98d2 | 64ce3f59 |
| --- | --- | --- |
| `mix`, 46,000/s: booking p99, ms | 5,001\*, 210, 200 | 189, 182, 242 |
| Quote p99 | 5,001\*, 208, 199 | 205, 200, 245 |
| Node CPU for each booking, ms | 0.70\*, 0.47, 0.45 | 0.47, 0.46, 0.46 |
| `uneven`, 40,000/s: booking p99 | 500\*, 303, 327 | 433, 269, 316 |
| Quote p99 | 431\*, 285, 302 | 375, 256, 289 |
| Exhausted records: p99 | 1,536\*, 1,230, 1,054 | 1,176, 1,112, 1,106 |
| Their failures | 11%\*, 7.9%, 4.0% | 3.3%, 0.9%, 0.8% |

This machine is nearly saturated at those rates, and the bytes between nodes are equal, so its nodes kept the long intervals. Only the failures for exhausted records differ by more than the runs of one build do.

| `mix`, 13,000/s, 20 s after 5 s | [the baseline](baseline.md), 9ce8b5b | 64ce3f59 |
| --- | --- | --- |
| Booking p50 / p99, ms | 165 / 325, 169 / 285, 156 / 246 | 134 / 157, 133 / 152, 133 / 152 |
| Quote p50 / p99 | 140 / 295, 143 / 247, 131 / 211 | 160 / 196, 157 / 189, 157 / 190 |
| Node CPU for each booking, ms | 1.77, 1.71, 1.74 | 0.93, 0.90, 0.90 |

The median quote is slower than the baseline's. We did not examine why.

## Whether to keep the halved intervals

They stay. They lowered the median in every comparison, and the p99 in the alternating runs on a quiet machine and in simulated time with pauses. The one run on 40 machines that speaks against them was shorter than its rival.
They cost 13% more CPU and 6 to 17% more bytes, and only while processors are idle. [Alternating runs on 40 machines](adaptive-batching.md#alternating-runs-on-40-machines) later showed an equal p99.

## What stands in the way

The machines still mostly wait, and the tail comes in episodes. In most seconds under 1% of the bookings are late, and in a few 10 to 48%.
Two machines that lost about 2 cores each were last for 44% of the late bookings of `mix`. In `uneven`, the busiest site was last for 19 to 52% of them, with no executor over 51% busy.
A quote still waits at the shard for 72 to 76 ms at the median, which leaves its p99 no room below 250 ms.

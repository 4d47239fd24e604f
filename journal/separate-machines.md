# Throughput on separate machines

## Problem

The target is 60,000 `mix` bookings a second on 128 server cores, within the service level. docs/performance.md has the figure.
Unless a section says otherwise, the runs here have 40 virtual machines of 3 cores, one node on each, and emulated round trips. The machines have other tenants, and differ by a factor
of 2 to 4 in a memory-bound test. Their network is a user-space tunnel on the same cores. Each table is one set of machines, and sets are not comparable.

The first runs met the service level at 12,000 a second (goodput 11,654, 11,665 and 11,645; p99 211, 221 and 217 ms), missed it at 20,000 (325 ms) and
saturated near 25,000.

## Attempt 1: use the other two cores

The engine runs on one core at a time. Single runs of 10 to 15 s, on the fastest 40 of 60 machines, with 40,000 a second offered:

| design | goodput | p99, ms | node CPU per booking, ms |
| --- | --- | --- | --- |
| One node a machine | 36,448 | 1,711 | 1.06 |
| TLS and sockets on their own goroutine (eeefdc5) | 36,198 | 1,315 | 1.10 |
| Two nodes of one processor, each with a shard and a coordinator, frames every 20 ms | 30,553 | timeout | 1.19 |
| Two nodes, one with the shard and one with the coordinator (84d89ea); six generators, with which one node gave 33,347 | 19,120 | 3,344 | 1.92 |

- We expected system calls to be a third of the loop on virtual machines. They were a tenth of the node, so moving them gained little and was dropped.
- We expected the split by role to win, because it only doubles the frames where two full nodes quadruple them. But the tunnel and the kernel already take
  about 0.65 of a core outside the node, and system time rose from 0.7 to 1.1 cores. Frames per machine are the scarce resource here.

## Attempt 2: remove contention from the one core

An execution trace at 30,000 a second showed 22 goroutines waiting for the engine's mutex on average. The scheduler turns parallel when tasks block, and it
took a descheduled thread, or a request that arrived just after a short batch, for that. 2a01f70 requires three stalls in a row, and lets no task start while the loop runs.

That made it worse, although the trace had looked conclusive. Tasks now had only 2 ms of each iteration, so a saturated node spent its
time switching. Alternated runs of 10 s, 36,000 offered, 1 ms tick, on the fastest 40 of 46 machines:

| scheduler | goodput | p50, ms | p99, ms | node CPU per booking, ms |
| --- | --- | --- | --- | --- |
| Before 2a01f70 | 33,896, 34,628 | 240, 225 | 1,139, 913 | 1.04, 1.04 |
| 2a01f70 | 32,277, 29,047 | 305, 2,648 | 1,716, timeout | 1.03, 1.07 |
| The worker continues beside the loop after 2 ms | 33,838, 34,623 | 238, 215 | 987, 724 | 1.02, 1.01 |
| Tasks get up to 8 ms (2b99857, chosen) | 35,783, 34,824 | 245, 188 | 801, 466 | 0.96, 0.96 |

There are two runs of each, not three. A blocked task still ends the wait after 2 ms.

## Attempt 3: shorter waits

| tick | p50 at 26,000 a second, two runs, ms | p50 at 30,000, one run, ms |
| --- | --- | --- |
| 2 ms | 970, 225 | 189 |
| 1 ms (chosen on several processors) | 213, 168 | 170, with the separate transport goroutine |

Frames every 20 ms gave p50 191 and p99 352 ms against 189 and 406, and 5% less CPU, in one run. That is within this network's noise, so the default stays.

After these three, the service level held at 22,000 a second, and overload gave 40,203.

## Attempt 4: find out what the loop does

At 30,000 a second the loop was busy for 72% of the time on the median machine, and over 90% on the slowest. A lookup in a 25 MB map took about 250 ns
there, so the cost is cache misses. One or two runs of 12 s each:

| change | offered | p99, ms | unchanged, ms |
| --- | --- | --- | --- |
| Spin in place of sleeping | 30,000 | 311 | 669 |
| The same | 20,000 | 214, 234 | 229, 233 |
| Proposals every 3 ms | 20,000 | 226, 266 | 229, 233 |
| Frames every 5 ms; every 20 ms | 20,000 | 268; 244 | 229, 233 |

We expected a thread that never sleeps to keep its caches. Its work cost the same, so we dropped spinning. We also expected shorter batches to be free on idle
cores. They made the same procedures a fifth slower, so total CPU time matters as much as the serial part.

## Attempt 5: less work, three threads, fewer pauses

The steps in order. Rows come from different sets of machines, so they show the course and not each gain; the linked entries have those.

| after | offered | goodput | p99, ms |
| --- | --- | --- | --- |
| Nothing; then, on the same machines, the next row's changes | 30,000 | 29,006; 29,131 | 358; 234 |
| Cheaper [calls](call-path.md) and [shards](shard-data-path.md), and [three threads](engine-threads.md) | 60,000 | 56,133 | 1,013 |
| More of those, and eight generator processes in place of two | 62,000 | 60,202 | 344 |
| [Frames at commits](batching.md), [rarer collections](garbage-collection.md), none in the generators | 62,000 | 59,807 | 326 |
| Bounded steps, and two nodes on each of 20 larger machines | 63,000 | 60,466 | 304 |
| Hedged appends and fewer frames to near peers, on the same machines | 63,000 | 60,509 | 290 |
| `GOMAXPROCS=4`, on the same machines | 63,000 | 60,628 | 263 |
| The three machines with most steal time replaced; 120 s | 63,000 | 61,079 | 237 |

We took spikes every 2 s for the nodes' collections. The largest were the generator's, whose schedule stopped for 100 to 500 ms in each of its own.
The sign was that quotes, bookings and cancels all had the same p99.

## What stands in the way

- **Other tenants.** A booking waits for the slowest of its 17.5 sites, so one slow node is in 44% of bookings. A quiet second has 0.1 to 0.4% of late bookings.
  In the run with timing probes, all 25 executor steps above 45 ms were on one machine, which lost at least 28% of its time to its host in 16 of the seconds. Steal time moves
  between machines within minutes, so choosing them helps only in part. We did not find the cause of the last 5 s of the run with a p99 of 307 ms.
- **The shard executor** is 40% busy on the median machine, and 60 to 70% on a slow one, where a collection or a stolen core then builds a queue.
  A tenth of it is Pebble reads for cancels of old bookings.
- **The tunnel** takes about 0.7 of a core for each node.

Next we would read the store off the executor's thread, give each shard its own executor, and try the berth fallback speculatively when its first choice is far away.

## Real against emulated delay

4 sites at 1,000 a second, three runs each. Emulation is the slower one, probably because a held frame leaves only at a tick of the sender's loop.

| delay | p50, ms | p99, ms |
| --- | --- | --- |
| emulated | 145, 144, 144 | 194, 192, 192 |
| in the network | 132, 127, 128 | 172, 170, 171 |

## The figures of 0.1.0

On 128 server cores, `mix` commits 61,000 bookings a second for 120 s; 60,000 are required. The service level held in four runs of five, **and in neither
of two runs with a variation**. A booking waits for its slowest site, so one machine whose host is busy for a few seconds breaks it. **The goal, 120,000 `plain` bookings within the service level, is missed.**

| | |
| --- | --- |
| Commit | 7bd78a5 to 866129a |
| Servers | 16 virtual machines of 6 cores and 4 of 8 (AMD EPYC), chosen from 41 for speed and low steal time; for the fifth `mix` run and the last two of `clock-skew`, from 35 others. Each runs the nodes of two opposite sites, with `GOMAXPROCS=4`. |
| Network | A user-space tunnel on the servers' cores, which adds about 3 ms to each emulated round trip |
| Generators | Three more machines of 8 cores, each with `GOGC=off fencetx bench --join PRIMARY:7000` and the primary's `FENCETX_TOKEN` |
| Deployment | As in [scaling](../docs/operations/scaling.md), with `NODES_PER_HOST=1`, the host list twice, and no relays or tuning. Each run starts an empty cluster. |
| Command | `fencetx bench --url URL --generators 3 --listen :7000 --scenario mix --rate 63000 --warm-up 30s --duration 120s` |

| Scenario | Offered/s | Duration, s | Goodput/s | p99, ms | System aborts |
| --- | --- | --- | --- | --- | --- |
| `mix` | 63,000 | 120 | 61,079, 61,121, 61,037, 61,126, 61,093 | 237, 222, **307**, 235, 212 | At most 0.03% |
| `mix` without `GOMAXPROCS` | 63,000 | 120 | 61,107 | **287** | Under 0.01% |
| `mix` with timing probes in the build | 63,000 | 120 | 60,927 | **468** | 0.35% |
| `plain` | 100,000 | 120 | 96,754 | 220 | 0 |
| `plain` | 95,000 | 30 | 91,036 | **464** | 0.32% |
| `plain` | 125,000 | 30 | 120,748 | **293** | 0.03% |

In `mix` the nodes use 41 cores together, and at most 1,140 MiB each. When the full load starts at once, the first 5 to 20 s miss the service level,
while caches fill and memory is first touched.

Faults on the same machines, at 60,000 a second. The crash is `--fault cut-off-site`.

| Scenario | Result |
| --- | --- |
| `coordinator-crash --duration 50s` | Last lock free in 0.78 s; bookings for those records recover in **2.13 s** |
| `long-bookings --duration 80s` | 97.6% of goodput; extensions 0.19% of messages; no hold lost; 1,293 MiB |
| `clock-skew --duration 50s` | Last lock free in **1.77, 1.36, 1.22 s**. Of healthy bookings, **1.52%**, 0.04%, 0.03% failed; under 1% is required. In the first run nearly all were refused as overload, in the 6 s after the crash. |
| `site-outage --duration 21s`, cut off | Bookings for the site recover in 1.73 s |

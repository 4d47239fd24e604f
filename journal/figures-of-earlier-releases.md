# Figures of earlier releases

These runs stood in the manual until it was reduced to the figures of the present code. They measure release 412e638, 9e281f6 or earlier commits, and their targets are those of that time.
[Performance](../docs/reference/performance.md) has the current ones.

Unless a section says otherwise, a run has 40 sites, three replicas, fsync, mutual TLS, default settings and emulated round trips of 10 to 80 ms.
The 40 nodes and the generator share one virtual machine with 32 AMD EPYC vCPUs, 125 GiB and ext4, whose host has other tenants. A list in a cell has every run, and bold figures miss a target.
Every run verified its final state, except the two that are marked unverified. A run is void if the generator's lag exceeds 20 ms at p99.

## Release 412e638

Each figure is from one run of `fencetx bench --scenario SCENARIO --rate RATE`. The rate is the offered number of bookings a second, and p99 is that of bookings.

### One machine of 32 cores

| Scenario | Rate | Result |
| --- | --- | --- |
| `mix` for 30 s | 52,000 | 50,380 commits a second, with a p99 of 203 ms and 0.38 ms of node CPU for each booking |
| `mix` for 120 s, two runs | 52,000 | **48,086** and **35,267** commits a second, with a **p99 above 4 s**. The second run is void: the host withheld about two cores. |
| `mix` for 120 s, three runs on a quiet, older machine | 52,000 | A p99 of **2,349** (void), **308** and **265** ms. Release 9e281f6, run in turn with it, had 307, 207 and 211 ms. Node CPU is 4% higher than in that release. |
| `mix` on such a machine (void) | 60,000 | **35,144** commits a second |
| `uneven` | 25,000 | A p99 of 193 ms. Bookings of sold-out records have 1.2 s, and none fails. |
| `uneven` | 40,000 | A p99 of **285 ms**. Bookings of sold-out records have 1.7 s, and **11% fail**. |
| `slow-node` | 25,000 | Recovery takes **6.75 s**, and **8%** of the bookings that avoid the slow node fail. |

## Throughput on one machine

`mix` commits 50,650 bookings a second for 300 s within the service level; 50,000 are required. **The goals of 80,000 and of 0.35 ms of CPU a booking are not reached.**

`fencetx bench --scenario mix --rate 52000 --warm-up 10s --duration 300s`, with the two commits in turn on one fresh machine. CPU includes the generator.

| Commit | Goodput | Booking p50 / p99, ms | Quote p50 / p99, ms | CPU per booking, ms | Refused | Largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| e5457c1 | 50,653 | 154 / 228 | 174 / 239 | 0.47 | 0 | 493 |
| | 50,670 | 153 / 210 | 173 / 219 | 0.47 | 0 | 480 |
| | 50,675 | 153 / 223 | 173 / 232 | 0.47 | 0 | 481 |
| 0.1.0 | 47,677 | 248 / **1,371** | 221 / **1,335** | 0.55 | **6.1%** | 387 |
| | 50,088 | 177 / **498** | 156 / **404** | 0.51 | **1.1%** | 369 |
| | 49,997 | 177 / **480** | 157 / **381** | 0.51 | **1.4%** | 384 |

The host withheld half a core in the first run of 0.1.0. That release's [emulation of delay](emulated-delay.md) adds latency, and its quotes are not always fresh.

`plain` was last measured at 8cfddb0: at 56,000 a second for 120 s it committed 54,463, 54,213 and 54,352, with a p99 of 193, **328** and **289** ms.
The one disk limits it.

| Compared with | Workload | Goodput | p99, ms | fencetx's ratio |
| --- | --- | --- | --- | --- |
| Commit 9ce8b5b: its highest run of 20 s within the service level | `mix` | 9,699 | 223 | 5.2 |
| | `plain` | 15,441 | 223 | 3.5 at 8cfddb0, for the run that met it |
| PostgreSQL 18.6, 40 unreplicated servers, three runs of 20 s | `plain` | 91 to 93 | 924 to 1,047 | 590 at 8cfddb0 |
| | Uniform keys | 1,682 to 1,826 | 289 to 332 | 30 at 8cfddb0, with fencetx on `plain`'s Zipf keys |

Benchmarks has the PostgreSQL commands, to which these runs add `--duration 20s`.

## Separate machines

On 40 machines of 3 cores, `mix` commits 61,300 bookings a second with no refusal; 60,000 are required. **The service level is missed there, and so is the required 0.45 ms of node CPU a booking.**
On 8 cores each, single runs of `mix`, and of `uneven` without exhausted records, meet the service level. The [journal](unchosen-machines.md) has the cause.

The servers are virtual machines (AMD EPYC), taken as they came, whose speeds differ by up to a factor of 2. Their network is a user-space tunnel on the same cores.
The generators have four to six more machines. `benchmarks/cluster.sh` starts an empty cluster for each run, with `--warm-up 10s`.
The runs on 8 cores are at da4ec7e, and the others at 837cb7d.

| Scenario | Cores each | Rate | Duration, s | Goodput | Booking p50 / p99, ms | Quote p50 / p99, ms | Node CPU per booking, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mix` | 3 | 63,000 | 120 | 61,315 | 163 / **273** | 195 / **312** | **0.66** |
| | | | | 61,339 | 164 / **283** | 196 / **321** | **0.66** |
| | | | | 61,331 | 165 / **286** | 197 / **312** | **0.66** |
| `mix` | 8 | 63,000 | 30 | 60,950 | 144 / 186 | 171 / 207 | 0.85 |
| `mix --protocol grpc` | 3 | 63,000 | 30 | 61,312 | 234 / **510** | 300 / **594** | 0.75 |
| `mix --feed-consumers 4` | 3 | 60,000 | 30 | 58,159 | 162 / 240 | 196 / **268** | 0.67 |
| `plain` | 3 | 130,000 | 15 | 125,012 | 194 / **336** | | 0.35 |
| `application` | 3 | 55,000 | 15 | 52,920 | 184 / **292** | | 0.87 |
| `uneven --no-exhausted-records` | 8 | 60,000 | 60 | 58,722 | 145 / 204 | 170 / 221 | 0.85 |
| `uneven`, unverified | 3 to 6, 128 in all | 60,000 | 120 | 51,527 | 171 / **388** | 210 / **463** | 0.83 |
| `mass-expiry`, unverified | 3 | 60,000 | 120 | 58,415 | 183 / **398** | 225 / **416** | 0.75 |
| `long-bookings` | 3 | 60,000 | 70 | 57,897 | 183 / **796** | 227 / **691** | 0.73 |

- Under 0.01% of bookings failed, except in `long-bookings` and for exhausted records. The two unverified runs lost their cluster during the final check.
- In `mix` a booking sends 6.1 KB between nodes and writes 5.7 KB to disks, and a node has at most 914 MiB.
- The change feed lagged by 433 ms at p99, and by at most 619 ms.
- At about the same use of processors, `application` has **42%** of the goodput of `plain`; 60% is required.
- In `uneven`, requests for exhausted records had a p99 of **1.7 s**, and **1.8%** failed. 1 s and 1% are required.
- In `mass-expiry`, 994,126 reservations expired in 105 s. Meanwhile **88%** of bookings took at most 250 ms, and 98% before.
- In `long-bookings` no hold was lost, 0.64% of bookings were refused, and timely goodput fell to **72%**. Beside `uneven`, a void run **collapsed**, with 6,534 holds lost or not ended.
- **The recovery targets beside `uneven` at this rate are not met.** After a coordinator's kill the last lock was free in 0.85 s, or 0.65 s with clock skew, and **6.2%** or **6.5%** of ordinary bookings failed. The [journal](failures-at-peak.md) has those runs.

## Roofline

A `mix` booking, with its quote and a tenth of a cancel, makes about 25 calls, of which 19 change a voyage. The roofline is an estimate for this protocol
at 60,000 a second, with minimal binary IDs. The measurements are the runs on one machine above.

| For each booking | Roofline | Measured | Ratio |
| --- | --- | --- | --- |
| Node CPU, ms | 0.18 | 0.412, 0.410, 0.409 | 2.3 |
| Between nodes, KB | 1.2 | 5.3, 5.3, 5.3 | 4.5 |
| To disks, KB | 1.5 | 5.6, 5.5, 5.5 | 3.7 |

Bytes must not exceed those of 0.1.0, at least 7 KB between nodes and 7.5 KB to disks, which holds. **The goal of half is missed.** [The journal](store-work.md) divides the disk bytes by source.

| Part of the roofline | Count and unit cost | CPU, µs | Between nodes, bytes | To disks, bytes |
| --- | --- | --- | --- | --- |
| Frames | 1.7 of 37 µs (measured) and 50 bytes | 63 | 90 | |
| Syncs | 0.07 of 240 µs (measured) and 2 KiB of padding | 17 | | 140 |
| Wake-ups and client requests | 0.33 of 20 µs, and 2.1 of 5 µs | 17 | | |
| Calls, replies and outcomes | 25 of 1.5 µs and 13 bytes | 38 | 330 | |
| Cache misses | 260 of 0.1 µs | 26 | | |
| Locks and commits in the log | 19 of 11 bytes, on 3 replicas | | 420 | 630 |
| Booking records and decisions | 1.1 of 80 and 25 bytes, on 3 replicas | | 320 | 350 |
| Checkpoints | 110 bytes, on 3 replicas | 13 | | 330 |
| Encryption, checksums and copies | 2 ns a byte | 5 | | |

## Idle latency

`fencetx bench --scenario idle --warm-up 5s --duration 15s`, one run at 428ec2e: the median booking takes its largest round trip plus 28.8 ms, and the
90th percentile plus **30.5 ms**. At most 30 ms is required. The scenario does not time quotes or repeats.

## Faults

`fencetx bench --rate 36000 --warm-up 5s --scenario` with the arguments below, one run each at 9f96b6b unless a row names another commit. For the runs at 9f96b6b, memory was touched
once beforehand, because the first use of a page stalls a process. The targets are defined beside `uneven` at 60,000 a second; these runs are beside `mix` at the lower rate.
A crash orphans 50,000 bookings with 1 million lock holders.

| Scenario | Figure | Run | Required | Goal |
| --- | --- | --- | --- | --- |
| `coordinator-crash --duration 50s` | Last lock free, s | **0.51** | 5 | 0.5 |
| | Bookings for those records recover, s | 0.93 | 3 | 1.5 |
| | Bookings that enter at the site recover, s | **1.53** | 3 | 1.5 |
| The same with `--fault cut-off` (void) | Last lock free, s | 4.35 | 5 | |
| `clock-skew --duration 50s` | Last lock free, s | 0.64 | 5 | 1 |
| | Aborts among 1.46 million healthy bookings | **176** | 1% | 0 |
| `site-outage --duration 18s` | Bookings for the site recover, s | 0.64 | 3 | 1 |
| | Bookings that enter at the site recover, s | **1.94** | 3 | 1 |
| The same with `--fault cut-off` | Bookings for the site recover, s | **1.44** | 3 | 1 |
| | Bookings that enter at the site recover, s | **1.54** | 3 | 1 |
| `overload --duration 30s` at 91d68da: 108,000 a second for 15 s (void) | Goodput, % of that before | 137 | 80 | 95 |
| | Service level back, s | 0.45 | | 1 |
| | Largest node, MiB | 321 | Bounded | |
| | Share that the generator sent, % | 100 | 95 | |
| `overload --duration 60s` at 01f83a7: the same for 30 s, with 2.1 cores of steal (void) | Goodput, % of that before | 98 | 80 | 95 |
| | Service level back, s | **1.75** | | 1 |
| | Largest node, MiB | 302 | Bounded | |
| | Share that the generator sent, % | **46** | 95 | |

- In `clock-skew` no hold was lost and no activity expired. Bookings that enter at the crashed site took **4.02 s** to recover. The kill without skew failed no healthy booking.
- A cut-off group leaves in-doubt intents until it returns, 2,299 in this run. It takes three sites with it, which 81% of bookings need. Of the healthy bookings, 0.8% failed.
- The generator's lag at p99 in the void runs was 6.2, 0.3 and 1.0 s, in the table's order.
- With 1 million running procedures (`--orphans running --duration 90s --rate 16000`), last measured at 7a20a30 or shortly before it, the last lock was free in **1.32 s**
  and bookings recovered in **2.61 s**. With `--fault cut-off` the last lock was free in 4.77 s.

## Long bookings

`fencetx bench --scenario long-bookings --rate 36000 --warm-up 5s --duration 80s` keeps 100,000 holds open at 30 sites each. Goodput counts answers within 250 ms.
This is one run at 01f83a7, with 1.1 cores of steal. Over the whole run, which includes opening the holds, the p99 of bookings was **370 ms**.

| Figure | Run | Required | Goal |
| --- | --- | --- | --- |
| Goodput, % of that before | 97.2 | 90 | 97 |
| Extensions, % of messages | 0.26 | 1 | |
| Holds lost | 0 | 0 | |
| Largest node, MiB | 592 | | |

## Amendments and reservations

These are from a busy 32-core AMD EPYC virtual machine, with a load average above 70.

| command | result |
| --- | --- |
| `roll-over` of the example, on `dev --sites 6 --rtt 10ms-80ms` | 60 bookings in 0.39 to 0.48 s, and 1,000 in 2.4 s |
| `fencetx bench --scenario mass-expiry --sites 4 --records-per-site 2000 --scale 0.25 --rate 1000 --warm-up 2s --duration 110s` | 250,000 reservations expire in 47 s. Meanwhile 99.88% of bookings take at most 250 ms, and 99.96% before. |
| Operations by size, through Go, gRPC and JSON | An amendment takes 23 to 38 ms with 4 slot requests, and 49 to 61 ms with 1,000. A reservation with its confirmation takes 34 to 55 ms, and 67 to 87 ms. |

## Ranges and listings

Operations by size, on a 32-core AMD EPYC virtual machine. A cell has the milliseconds for a page of 10 and of 1,000.

| page | Go | gRPC | JSON |
| --- | --- | --- | --- |
| A range, from a snapshot | 2.6, 6.5 | 3.3, 7.4 | 2.9, 16 |
| A range under its lock, with the commit, in a procedure; in a session | 6.1, 13; 5.1, 12 | | |
| `ListBookings` | 3.1, 8.2 | 4.8, 11 | 3.6, 21 |
| `FindFreeWindows` | 3.9, 13 | 6.3, 12 | 4.5, 12 |

On a busy machine, with 1.2 million bookings that 0.1.0 had stored on three sites, listings worked 19 s after the upgrade. The TypeScript client's medians were then 15 and 57 ms for a range of bookings,
21 and 116 ms for a listing, and 13 and 16 ms for free windows. The three commands took 0.04 to 0.15 s for about 1,000 elements.

Freight's indexes cost each replica 1.6 µs and 98 bytes a booking, which is 1% of a booking's CPU time (`go test ./internal/engine/index ./freight -run '^$' -bench 'Checkpoint|Candidates|Terms'`).
A shard finds ten candidates in 0.05 ms among 30,000 records, and in 5 to 7 ms among 2.5 million, its share of 100 million on 40 sites.

## The first success

One transaction with a `CallFirst` whose losers block, on a 32-core AMD EPYC virtual machine without emulated delay. These are ranges over three runs of
`go test ./benchmarks/operations -run '^$' -bench Operations/call-first -benchtime 3x`.

| alternatives | procedure | Go session | gRPC | HTTP/JSON |
| --- | --- | --- | --- | --- |
| 3 | 5.4 to 5.8 ms | 6.8 to 7.0 ms | 8.0 to 8.9 ms | 8.1 to 8.7 ms |
| 4,000 | 85 to 122 ms | 95 to 107 ms | 73 to 117 ms | 108 to 130 ms |

## Stored bookings

100 million bookings need 75 GB on 40 sites. These runs store 10 million on 4 sites, which gives each node the same share.
They are at 8fdd2ba, whose uncompressed tables took 3.4 GB a node.

```sh
GOMAXPROCS=4 fencetx bench --sites 4 --rate 26000 --warm-up 15s --duration 45s --stored-bookings 10000000
GOMAXPROCS=3 fencetx bench --sites 4 --rate 6000 --warm-up 20s --duration 110s --stored-bookings 10000000 --scenario node-rebuild
```

| Figure | Result | Target |
| --- | --- | --- |
| Goodput in overload, % of an empty cluster's | **85**, 93, 99 | Required: 90 |
| Restart of a node, s | 1.6, 3.2, **10.8** | Goal: 5 |
| Rebuild of a wiped node | 74 s, at 96% of goodput | |
| Memory of a node, MiB | 494 to 506; 703 to 750 in overload; 1,183 in a rebuild | Bounded |

## Backup and restore

2,028,171 freight records (2,000,001 inventory records and 9,088 bookings), a file of 53.7 MB, 3 sites with 40 ms round trips. The nodes and the
command shared 3 cores of a busy 32-core AMD EPYC virtual machine, at the lowest priority. Each figure is one run.

| command | time | records/s |
| --- | --- | --- |
| `backup`, 3 shards | 3.1 s | 650,000 |
| `restore --check` | 1.2 s | 1,650,000 |
| `restore`, all five steps, into 6 shards | 13.0 s | 156,000 |
| `export --inventory i.csv --bookings b.jsonl` | 6.3 s | 317,000 |

```sh
fencetx dev --sites 3 --rtt 40ms --empty &
fencetx bench --url http://127.0.0.1:7400 --scenario plain --rate 500 --duration 15s --seed 1 --records-per-site 666667
time fencetx backup cluster.backup
```

On the same cores, with 4 million records and backups running back to back, that `bench` had a goodput of 486 bookings/s and a median of 174 ms,
against 487 and 171 ms with 2 million records and no backup. No booking failed. The effect at peak load has not been measured.

## Archiving

A replica compacts its tables after its next checkpoint, once the freed bytes are half of their size and at least 1 MiB. That count restarts with the node, and smaller amounts
return with the ordinary compactions.

Each figure is one run on 3 sites with 40 ms round trips, on a 32-core AMD EPYC machine that other work kept busy. Up to 32 shards are processed at a time.

| bookings | `archive` | one node's store, before and after | full backup | incremental backup | restore of both |
| --- | --- | --- | --- | --- | --- |
| 100 with a UUIDv7 and one window | 1.1 s | 0.05 and 0.12 MB, with the floors | 0.3 s | 0.3 s | 2.3 s |
| 200,000 of those | 23 s | 39 and 13 MB, with the change feed | 2.4 s, 33 MB | 2.7 s, 0.33 MB for the last 1% | 6.2 s |
| 200,000 of full size, with other IDs and two windows | 49 s for the last 95% | 80 and 25 MiB, with the tombstones | 10 s, 134 MB | 2.2 s, 20 MB after archiving | |

The first two rows are `go test ./freight -run '^$' -bench Retention -benchtime 1x`. The last is the commands, after `bench --stored-bookings 200000`. There `archive` was first killed
four times, and its sorted lines equalled those of an earlier `export`. The effect of a running `archive` on bookings at peak load has not been measured.

## Adding a node to a hot site

Three runs of `bench --url URL --scenario hot-site --rate 4000 --duration 25s` on one shared machine: 8 sites of one node, round trips of 10 ms, and 4 shards at the hot
site. During each, `topology add-node` and `rebalance` moved 4 replicas to a second node. All were verified, and no booking failed.

| figure | runs |
| --- | --- |
| Duration of `rebalance` | 3.6, 3.3, 3.1 s |
| Bookings answered within 250 ms, in the worst second | 95%, 94%, 95% |
| Slowest booking | 480, 462, 591 ms |
| CPU of the hot site's node before, in percent of a core | 52, 51, 50 |
| CPU of the old and the new node afterwards | 57 and 50, 45 and 31, 46 and 32 |

The new node takes work, but the old one saves little at this rate. The gain in peak rate is not measured.

## Metrics and traces

Shares of the nodes' CPU profiles under `fencetx bench --scenario plain --rate 2500 --url URL`, against `dev --sites 7 --rtt 10ms-80ms` on 3 cores
of a shared AMD EPYC virtual machine. Each run has 15 s of profiles from all nodes, so 0.1% is about two samples.

| part | share of CPU time |
| --- | --- |
| Counters, histograms and hot-record sampling, which are always on | 0.38% to 0.73% in 3 runs |
| Tracing at the default ratio, 0.001 | 0.10% to 0.33% in 3 runs |
| One open dashboard, and a scrape of every node in 15 s | 0.48% and 0.54% in 2 runs |
| Tracing at ratio 1 | 22% in 1 run |

A status request or a scrape visits no transaction. A listing stops at its limit, and a search by prefix releases an executor's mutex after every 1,024 records.

## The transport

Measured with [a mesh benchmark](transport.md) on a shared 32-core AMD EPYC virtual machine: 40 processes,
156,000 frames a second of 0.2 to 5 KB, both ends counted, three runs.

| node loop | CPU per frame | cores |
| --- | --- | --- |
| polls every 2 ms | 37 to 38 µs | 5.9 |
| wakes at each arrival | 71 to 72 µs | 11.1 |

Linux uses epoll, so idle connections cost nothing per poll. macOS uses `poll(2)`, whose cost grows with the number of connections.
`go test -tags portable_poller ./internal/transport` tests that code on Linux.

## The simulator

34,162 seeds ran at commit 428ec2e, shortly before the release with cluster version 4. None reported a wrong view or a lost commit, and one left a node slow. That simulator lacked the undo and extension probes, and
missed three wrong answers of that release.

A core of an AMD EPYC virtual machine runs about 0.7 seeds a second. Replay one with `go run -tags invariants ./internal/simulation/cmd/simulate -first-seed SEED -count 1 -trace`.

| quantity | count |
| --- | --- |
| seeds | 17,189 hybrid, 8,527 eager, 8,446 lazy |
| simulated time | 294 h |
| transactions | 15.5 million: 6.9 million committed, 0.4 million with an unknown outcome |
| reads and escrow results | 58 million, of which 6.5 million in activities that did not commit |
| results that an activity received after an ancestor had ended | 239,256 |
| views of aborted activities and snapshots | 7.7 million |
| process faults | 23,435 crashes, 4,326 cluster crashes, 13,538 pauses, 19,394 executor stalls, 12,614 slow processors, 11,301 graceful restarts, 44,069 handovers, 23,208 outages |
| disk faults | 4,821 old, 6,872 empty, 14,911 stalls, 7,545 errors, 5,074 damaged logs, 10,113 damaged stores |
| loss beyond the promise | 7,578 losses of two or three disks, 5,173 restores |
| link faults | 26,688 partitions, 15,218 one-way partitions, 27,097 partial isolations, 38,235 cuts, 27,188 resets |
| periods of frame faults | 15,348 loss, 15,038 delay, 15,212 duplication, 15,393 reordering |
| clock faults | 17,739 offsets, 6,964 wall steps, 6,834 monotonic steps, 9,839 rates, 12,221 slow deposed leaders |
| topology changes | 12,272 nodes and 6,156 sites added, 16,545 nodes and 10,261 sites removed, 98,779 recorded changes of voters |

The [journal](simulator-findings.md#runs) lists the runs on earlier commits and the bugs that they found. One safety bug took 104,000 seeds
and another was found only by reading, so a run of this size does not exclude rare ones. Random seeds miss some narrow interleavings, among them reads at a
deposed shard leader. `test/hazards` forces those.

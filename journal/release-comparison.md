# The cost of the fixes since 4d098ff

After 4d098ff the engine gained final rejections, fresh snapshots, queued effects, assertions and bounded steps, and then work on speed. `mix` on one machine had to stay
within 5% of that release. Goodput, CPU and booking latency do. **Quote latency does not**: that is the cost of [freshness](fresh-snapshots.md).

## Comparison

`fencetx bench --scenario mix --rate 40000 --warm-up 10s --duration 20s` on a fresh machine of 32 AMD EPYC vCPUs, alternating, with 4d098ff first. All runs verified.
Bytes are the kernel's counters of the loopback interface and the disk over 12 s of the load, divided by goodput.

| | 4d098ff | c56acb6 | Change of the median |
| --- | --- | --- | --- |
| Goodput | 38,652, 38,675, 38,640 | 38,697, 38,618, 38,600 | -0.1% |
| Booking p50, ms | 170, 162, 170 | 165, 171, 168 | -1% |
| Booking p99, ms | 246, 209, 235 | 217, 239, 228 | -3% |
| Quote p50, ms | 149, 141, 149 | 195, 199, 197 | **+33%** |
| Quote p99, ms | 213, 179, 201 | 234, 251, 242 | **+20%** |
| Cancel p99, ms | 345, 305, 339 | 318, 345, 331 | -2% |
| Repeat p50, ms | 275, 263, 275 | 167, 173, 170 | -38% |
| Node CPU for each booking, ms | 0.559, 0.543, 0.546 | 0.557, 0.552, 0.543 | +1.0% |
| The same with the generator, ms | 0.626, 0.610, 0.613 | 0.626, 0.620, 0.611 | +1.3% |
| Host CPU of the whole command, s | 926, 874, 860 | 916, 912, 893 | +4.4% |
| Loopback, KB for each booking | 7.93, 7.80, 7.84 | 6.75, 6.73, 6.74 | -14% |
| Disk, KB for each booking | 8.98, 8.70, 8.94 | 6.26, 6.15, 6.17 | -31% |
| Steal time, s | 10, 3, 26 | 6, 24, 21 | |

Each CPU median lies within the range of 4d098ff, so these runs show neither a cost nor a gain. The offered rate fixes the goodput; the peaks of the two commits were not compared.
Quotes now reach the limit of 250 ms first. They alone missed it in one of these runs, and at 46,000 and 51,500 a second ([performance](../docs/reference/performance.md)).

## Before the work on speed

70cac82 had most fixes of wrong answers, no work on speed, and no clock alignment. `mix` at 36,000 a second, with 5 s of warm-up and 15 s measured, had equal goodput:

| | 4d098ff | 70cac82 |
| --- | --- | --- |
| Host CPU of the whole command, s | 646, 578, 572 | 617, 603, 605 |
| Booking p50 / p99, ms | 172 / 246, 162 / 209, 159 / 204 | 171 / 229, 164 / 217, 163 / 212 |
| Quote p50 / p99, ms | 151 / 211, 141 / 178, 138 / 175 | 212 / 255, 208 / 247, 207 / 243 |

These runs do not separate the fixes. [Bytes to disks](disk-bytes.md) and [wake-ups](thread-wake-ups.md) have other runs between these commits.

## Superseded figures

The manual of 4d098ff had the sections below. They use the targets of that time, quotes were not fresh, and the machine's memory was touched before the runs.

### Throughput on one machine

`fencetx bench --scenario SCENARIO --rate RATE --duration 120s`, at 8cfddb0 (48,000 and 62,000 at 2e10c1b). CPU includes the generator.

| Scenario | Rate | Goodput | p50, ms | p99, ms | CPU per booking, ms | Service level |
| --- | --- | --- | --- | --- | --- | --- |
| `mix` | 42,000 | 40,914, 40,918, 40,936 | 161 to 163 | 217, 207, 212 | 0.58 to 0.59 | Met |
| `mix` | 48,000 | 46,580 | 210 | **445** | 0.55 | Missed |
| `plain` | 56,000 | 54,463, 54,213, 54,352 | 160 to 174 | 193, **328**, **289** | 0.42 | Met in one run of three |
| `plain` | 62,000 | 59,378 | 163 | **330** | 0.41 | Missed, in the last 25 s |

The required 15,000 a second and the goal of 0.5 ms are met. **The goal of 60,000 a second is missed**, and 56,000 is not reliable. The processors limit `mix`, and the
one disk limits `plain`: at 62,000 the 40 nodes write 465 MB/s, and 580 once compactions run. Compactions grow with the store, so a longer run sustains less.
One of 295 s at 64,000 committed 59,217 a second and **refused 5%**. A busy host costs more: while it took 10 of the 32 processors, `mix` at 48,000 committed 22,146.

![Latency against load](../docs/images/latency.svg)

Each point is one run: of 10 s below 40,000 a second, and from the table above that.

### Idle latency

`fencetx bench --scenario idle --duration 15s`, one run at 8cfddb0: the median booking takes its largest round trip plus 26.1 ms. The goal is 30 ms.

### Faults

`fencetx bench --rate 42000 --scenario` with the arguments below, at 8cfddb0; the rows with running orphans are at 7a20a30 or shortly before it.
A crash orphans 50,000 bookings with 1 million lock holders or running procedures. Bold figures miss a target.

| Scenario | Figure | Runs | Required | Goal |
| --- | --- | --- | --- | --- |
| `coordinator-crash --duration 50s` | Last lock free, s | 0.84, 0.77 | 5 | 1 |
| | Bookings for those records recover, s | 1.23, 1.29 | | 2 |
| The same with `--fault cut-off` | Last lock free, s | 4.04 | 5 | |
| `coordinator-crash --orphans running --duration 90s --rate 16000` | Last lock free, s | **1.32** | 5 | 1 |
| | Bookings for those records recover, s | **2.61** | | 2 |
| The same with `--fault cut-off` | Last lock free, s | 4.77 | 5 | |
| `clock-skew --duration 50s` | Last lock free, s | 0.57 | 5 | 1 |
| | Aborts among 1.7 million healthy bookings | **150** | 1% | 0 |
| `site-outage --duration 18s` | Bookings for the site recover, s | 0.83 | | 3 |
| The same with `--fault cut-off` | Bookings for the site recover, s | 1.94 | | 3 |
| `overload`: 126,000 a second for 30 s | Goodput, % of that before | 129, 115 | 80 | 95 |
| | Service level back, s | 0.45, 0.45 | | 2 |
| | Largest node, MiB | 425, 400 | Bounded | |
| | Share that the generator sent, % | 98, **93** | 95 | |

- In `clock-skew` no hold was lost and no activity expired. The failed bookings were refused as overload, or lost their coordinator. The crashes
  without skew failed 311 and 139 healthy bookings.
- A cut-off group leaves in-doubt intents until it returns. It takes three sites with it, which 81% of bookings need.
- [The journal](orphans-at-scale.md#above-the-peak) has runs at 44,000 a second.

![Goodput through a coordinator crash](../docs/images/crash-goodput.svg)

### Long bookings

`fencetx bench --scenario long-bookings --duration 90s` keeps 100,000 holds open at 30 sites each. No run lost a hold. Goodput counts answers
within 250 ms; 90% is required and the goal is 97%. The limits for extensions are 5% and 1%.

| `--rate` | Commit | Goodput, % of that before | Extensions, % of messages | Largest node, MiB |
| --- | --- | --- | --- | --- |
| 42,000 | 8cfddb0 | **96.7**, **96.3** | 0.26 | 651, 673 |
| 44,000 | 2e10c1b | **73.7** | 0.26 | 721 |

## Superseded roofline measurements

The measurements are three runs of `fencetx bench --scenario mix --rate 36000 --warm-up 8s --duration 20s`,
at 4d63152 with the entry compression of 90ab7e8.

| For each booking | Roofline | Measured | Ratio | 4d098ff |
| --- | --- | --- | --- | --- |
| Node CPU, ms | 0.18 | 0.592, 0.595, 0.588 | 3.3 | 0.581, 0.577, 0.575 |
| Between nodes, KB | 1.2 | 6.0 | 5 | Not reported |
| The same with clients and TCP headers, KB | | 6.8 | | 7.9 |
| To disks, before compactions, KB | 1.5 | 5.5, 5.5, 5.6 | 3.7 | Not reported |
| The same at the device, KB | | 6.3, 6.4, 6.3 | | 9.1, 9.2, 9.3 |

## The first design on one machine

`fencetx bench --scenario mix --rate RATE --warm-up 10s --duration DURATION`. Each commit ran on a fresh machine. CPU includes the generator.
Steal is the time that the vCPUs waited for the host, divided by the command's wall time.

| Rate | Duration, s | Commit | Goodput | Booking p50 / p99, ms | Quote p50 / p99, ms | CPU per booking, ms | Steal, cores | Service level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 300 | 91d68da | 38,965 | 162 / 212 | 190 / 225 | 0.62 | 0.0 | Met |
| 40,000 | 20 | c56acb6 | 38,697 | 165 / 217 | 195 / 234 | 0.63 | 0.1 | Met |
| 40,000 | 20 | c56acb6 | 38,618 | 171 / 239 | 199 / **251** | 0.62 | 0.6 | Missed |
| 40,000 | 20 | c56acb6 | 38,600 | 168 / 228 | 197 / 242 | 0.61 | 0.5 | Met |
| 43,000 | 20 | 91d68da | 41,681 | 189 / **296** | 219 / **308** | 0.59 | 0.6 | Missed; the machine's first run |
| 46,000 | 20 | 91d68da | 44,489 | 176 / 240 | 206 / **258** | 0.56 | 0.2 | Missed |
| 51,500 | 20 | 91d68da | 49,855 | 179 / 245 | 209 / **260** | 0.52 | 0.0 | Missed |
| 44,000 | 15 | 01f83a7 | 35,873 | 308 / **817** | 312 / **792** | 0.61 | 4.3 | Void; **15%** failed |
| 51,500 | 15 | 01f83a7 | 39,356 | 319 / **680** | 316 / **670** | 0.58 | 4.0 | Void; **21%** failed |

## Cost of the fixes

The [fixes](../CHANGELOG.md) of cluster versions 5 to 7 cost about 4% of the nodes' CPU, and 18 ms of a booking's p99. `fencetx bench --scenario mix --rate 52000 --warm-up 10s --duration 40s`
ran with the two commits in turn on one fresh machine, after one run of each that is not listed. In no listed run did its CPUs wait for the host's for more than 1 s.

| Commit | Goodput | Booking p50 / p99, ms | Quote p50 / p99, ms | Node CPU per booking, ms |
| --- | --- | --- | --- | --- |
| 2928f5f, version 7 | 50,408 | 154 / 211 | 173 / 206 | 0.414 |
| | 50,359 | 153 / 208 | 172 / 204 | 0.407 |
| | 50,439 | 155 / 219 | 174 / 215 | 0.413 |
| 9e281f6, version 4 | 50,473 | 149 / 193 | 169 / 198 | 0.396 |
| | 50,431 | 150 / 193 | 170 / 198 | 0.400 |
| | 50,482 | 150 / 197 | 169 / 205 | 0.395 |


# Runs of the release on one machine

The questions were whether the restructuring since 412e638 has made the main job slower, and where T2, T3, T18, T21 and T22 stand.
Each of three series had a fresh virtual machine with 32 AMD EPYC cores and one ext4 disk, which ran all nodes and the generator with default settings and fresh seeds.
Every run is listed. Steal is the number of cores that the host withheld, and a run is void if the generator's lag exceeds 20 ms at p99. CPU is that of the nodes for each booking.

## T2: this release against 412e638

`fencetx bench --scenario mix --rate 50000 --duration 120s --data-dir data`, in the order of the rows. The target is 60,000 a second for 300 s. Time was short, so the runs used the known limit of 412e638.
Steal is the mean of the whole command. Every run verified.

| commit | seed | goodput | p50 / p99, ms | failed | CPU, ms | bytes to peers / disks | lag p99, ms | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 412e638 | 6376194872053907 | 43,666 | 579 / 5,259 | 8.53% | 0.543 | 5,743 / 5,366 | 3,889, void | 0.69 |
| bd18fabb | 4949235256495069 | 46,393 | 182 / 5,001 | 4.24% | 0.487 | 5,580 / 5,358 | 1,206, void | 0.57 |
| 412e638 | 2637074162218035 | 48,687 | 157 / 258 | 0.00% | 0.435 | 5,369 / 5,287 | 5.0 | 0.03 |
| bd18fabb | 7010682195154896 | 46,767 | 178 / 5,001 | 3.16% | 0.484 | 5,570 / 5,364 | 672, void | 0.15 |
| 412e638 | 7057772493258841 | 48,633 | 158 / 245 | 0.00% | 0.437 | 5,358 / 5,277 | 4.7 | 0.04 |
| bd18fabb | 1629894468526011 | 48,626 | 158 / 234 | 0.00% | 0.436 | 5,410 / 5,327 | 4.7 | 0.01 |

The three quiet runs have the same goodput and CPU time, so they show neither a slowdown nor the gain of 1.2 times that T2 requires. The largest node had 558 MiB, against 455 and 464.
Only one of those runs is of the new code. Its other two were overloaded, one with little steal, and these runs cannot tell whether it tolerates a busy host less well than 412e638 does.

The third series tried the target's rate on a very busy host, with `fencetx bench --scenario SCENARIO --rate 60000 --duration 20s --data-dir d` at 59cfa48b.
All four runs are void and verified. In `mix`, most failures are requests that the lagging generator did not send.

| scenario | seed | goodput | p50 / p99, ms | failed | CPU, ms | lag p99, ms | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mix` | 633006714582792 | 4,865 | 5,001 / 5,001 | 91.7% | 2.41 | 517 | 17.0 |
| `mix` | 7551299900799138 | 27,439 | 5,001 / 5,001 | 53.9% | 0.78 | 538 | 3.4 |
| `mix` | 1422198011781969 | 29,026 | 5,001 / 5,001 | 52.9% | 0.65 | 683 | 7.1 |
| `plain` | 6879332145113246 | 47,606 | 400 / 2,798 | 16.0% | 0.40 | 46 | 7.5 |

## T3: idle latency

This section and the next two are the second series. They and the third series ran 59cfa48b and d91cd9f2, which have the same code. Every run verified, and each cell lists three runs.

| command | measurement | ms |
| --- | --- | --- |
| `fencetx bench --scenario idle --duration 12s --data-dir d` | Median of a booking less its largest round trip, of 58 bookings | 27.2, 26.5, 26.3 |
| | The same at p90 | 28.8, 27.5, 27.8 |
| | The largest | 40.7, 40.8, 45.3 |
| `fencetx bench --scenario mix --rate 200 --duration 15s --data-dir d` | Median of a booking | 124, 124, 123 |
| | Median of a repeat, of 20 to 28 | 121, 121, 124 |
| | Median of a quote | 101, 102, 101 |
| | p99 of a quote | 240, 250, 253 |

The largest round trip is 80 ms, so the medians of repeats and quotes leave no room for a second full round. The rounds were not counted, and the quotes' tail was not explained.

## T18: an application's own procedures

`fencetx bench --scenario SCENARIO --rate RATE --duration 20s --data-dir d`, alternately. No booking failed, and no run is void.

| scenario and rate | goodput | p50, ms | p99, ms | CPU, ms | node cores | steal |
| --- | --- | --- | --- | --- | --- | --- |
| `plain`, 50,000 | 48,426, 48,354, 48,374 | 148, 143, 142 | 188, 179, 176 | 0.404, 0.377, 0.373 | 19.6, 18.3, 18.1 | 0.31, 0.53, 0.05 |
| `application`, 30,000 | 29,049, 29,030, 29,066 | 158, 162, 154 | 218, 227, 202 | 0.775, 0.781, 0.760 | 22.5, 22.7, 22.1 | 0.13, 0.10, 0.08 |

The ratio of the goodputs is 60% only because the offered rates have that ratio, and `plain` has more headroom. For the same processor time it is 52, 48 and 49%. Neither peak rate was searched.

## T22: continuous backup

Each run had a new cluster, and runs with and without the backup alternated. The backup shared the disk and the processors with the nodes.

```sh
fencetx dev --sites 40 --rtt 10ms-80ms --empty --data-dir d/a &
fencetx backup --continuous "file://$PWD/d/bk"     # and then backup --status every 2 s
fencetx bench --url http://127.0.0.1:7400 --scenario mix --rate 40000 --duration 30s
```

| backup | goodput | p50 / p99, ms | failed | CPU, ms | lag p99, ms | steal | highest age, s | files, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| off | 38,761 | 155 / 229 | 0.00% | 0.542 | 4.3 | 0.20 | | |
| on | 35,501 | 177 / 3,111 | 7.67% | 0.629 | 60, void | 0.09 | 14.9 | 1,905 |
| off | 38,777 | 165 / 266 | 0.00% | 0.541 | 5.4 | 0.91 | | |
| on | 37,344 | 248 / 2,796 | 2.37% | 0.617 | 9.1 | 0.61 | 5.1 | 2,172 |
| off | 38,841 | 150 / 209 | 0.00% | 0.523 | 4.1 | 0.02 | | |
| on | 38,811 | 162 / 244 | 0.00% | 0.550 | 4.8 | 0.10 | 2.1 | 2,520 |

The backup cost 8.4, 3.7 and 0.1% of goodput, and 16, 14 and 5% more CPU for each booking. Two of its three runs lost the service level by far, and steal does not explain the first.
The cause was not traced. The files include 2 million loaded records beside about 1.4 million bookings, but are much larger than the estimate of 400 bytes a booking.

`fencetx restore d/bk` wrote the first backup's 5,992,905 records into a new cluster of 40 nodes in 46 s, which is 130,000 a second. That was one run, and the restored records were not compared.
At that rate, 10 million bookings with three records each would take nearly 4 minutes, and T22 allows 2.

## T21: a site that grows

`taskset -c 24-31 growth -binary bin/fencetx -workers 4000 -duration 210s`, built from `benchmarks/growth`, on the busy host of the third series.

| steal | first peak | last rate | failed bookings | last failure after the addition |
| --- | --- | --- | --- | --- |
| 5.9 | about 8,800 | 48,199 | 1,912,962 of 5,862,945 | within 90 s |
| 2.0 | 11,278 | 45,034 | 286,886 of 5,088,454 | within 50 s |

Both runs made three splits unaided, and their last rates agree with the [earlier quiet run](balancing.md#measurements). The first peaks are low, so the ratios of 5.5 and 4.0 overstate the gain.
Failures began before the nodes were added, and the first of each run was a refusal for overload. None occurred during the last two splits.

**Neither run verified.** Our own limit of 290 s on the command ended each during its final read. The program then printed "Lost holds: 0" instead of its count, so the number of lost holds is unknown too. It now prints the count.

## Collapsed runs that do not verify

Two collapsed runs of [200 processes](idle-cost.md#the-check-of-200-processes) had ended with `verified` false, and their reasons were lost. To repeat that, one cluster of 8 sites with 6 nodes each and `GOMAXPROCS=1` ran
`fencetx bench --url URL --scenario mix --rate 500 --duration 12s --records-per-site 1000` three times at 5e954925, on a busy development machine.

| cores for the load | cores for the check | goodput | unknown outcomes | result |
| --- | --- | --- | --- | --- |
| 2 | 2 | 25 | 561 | Verified in 39 s |
| 1 | 1 | 1 | 712 | Not verified. The repeat of an unknown outcome had no answer within its minute, so no record was read. |
| 1 | 2 | 0 | 645 | Verified in 46 s |

So a starved cluster gives `verified` false with no wrong record, and no run showed a difference. That is the likely reason of the two lost runs, but no proof.

The reason was only on standard error. The report now has it, with the outcome `differs` or `incomplete`. The change also keeps the contradictions among earlier answers, which the report dropped if an outcome stayed unknown.

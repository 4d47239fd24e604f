# The release on forty machines

## Questions

One machine cannot offer 60,000 bookings a second, and its pauses are our own imitation of a busy host. So these questions need 40 servers, one for each site, and six machines for the generators.

1. Do [the changes to offloading and lateness](pauses-and-load.md) and to [the processor count](processor-count.md) bring `uneven` at 60,000 a second within the service level on machines of 8 cores (T12, T17)?
   [The last runs](runs-on-many-machines.md) had a p99 of 0.9 to 1.4 s, and the simulator now predicts 316 to 366 ms. The release and 412e638 run in turn, three times each.
2. Do the targets for faults and overload hold at that rate (T4 to T8, T11)? Last time the killed coordinator had offloaded its holds, so T4 had no result.
3. Do [local quotes](replicated-counters.md) reach a p99 of 25 ms at 600,000 a second (T19)? What do a stock gRPC client and an application's own procedures cost (T14, T18)?
4. What does a booking of `mix` cost in bytes (T15), and in processor time on machines of 3 cores (T1, T17)? The code of the [continuous backup](continuous-backup.md) is present, but no job runs.

## Method

The release is cf7ca9ea, with default settings. The machines are virtual and were taken as they came. Their speeds can differ by a factor of 2, and their network is a tunnel that uses the same cores.
`benchmarks/cluster.sh` gave each run an empty cluster. Unless a row says otherwise, a run is `--rate 60000 --warm-up 10s --duration 60s` on 8 cores a server, with a fresh seed, and the rows are in the order of the runs.
*Steal* is the number of cores that the hosts withheld from the median and from the worst server.

## Uneven traffic

`--scenario uneven`. Every run verified, and the generator's lag was at most 6 ms at p99. The reports of 412e638 have no steal time.

| run | booking p50 / p99, ms | failed | quote p99, ms | cancel p99, ms | exhausted records: p99, ms; failed | node CPU, ms | bytes between nodes | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| release | 155 / 387 | 9 bookings | 328 | 443 | 1,133; 9% | 0.872 | 7,109 | 1.1, 4.0 |
| 412e638 | 209 / 954 | 12.19% | 591 | 792 | 2,949; 30% | 0.986 | 7,637 | |
| release | 161 / 862 | 13 bookings | 414 | 695 | 1,368; 18% | 0.876 | 7,200 | 1.3, 3.1 |
| 412e638 | 206 / 1,295 | 5.72% | 1,108 | 1,228 | 3,135; 48% | 0.980 | 7,569 | |
| release | 160 / 383 | 3 bookings | 391 | 450 | 1,110; 9% | 0.915 | 7,196 | 1.3, 3.7 |
| 412e638 | 178 / 783 | 0.12% | 524 | 755 | 2,990; 22% | 0.939 | 7,764 | |

**The answer to question 1 is no, but the gap is smaller.** The release has the lower p99 in each pair, although its worst run is slower than the best of 412e638. Of 3.2 million ordinary bookings and repeats, almost none fails now.
These runs do not say which change did that.

- A late booking spent 16 to 37 ms in admission, against 30 to 110 ms in the last runs. It still spent 99 to 143 ms in the overhead of its last call, as the simulator had predicted, and 56 to 69 ms before its first call.
- In the first run the worst machine lost 4 cores and was last for no booking, so placement avoided it. In the second, a machine that lost 2.6 cores was last for 25% of the late bookings.
  Most of that run's tail is one episode of about 6 s, in which only 35 to 81% of the bookings were timely. We did not trace it.
- The busiest site's node was last for 16 to 25% of the late bookings, with its shard's executor about half busy.
- The processor time is unchanged from the last runs. A node uses 1.1 cores on average, far above the threshold for a single processor.

## Faults

Each is one run beside `--workload uneven`, at the busiest site. All verified.

| scenario | result | booking p99, ms | steal |
| --- | --- | --- | --- |
| `coordinator-crash --fault kill` | The coordinator had all 50,000 holds, with 1,058,554 lock holders. The last lock was free in 0.64 s. Bookings for those records recovered in 1.02 s, and those that enter at the site in 1.82 s. 35 of 3.0 million bookings failed. | 415 | 1.1, 4.5 |
| `site-outage --fault kill` | Recovery took 0.82 s, and 66 of 3.0 million bookings failed. **The slowest request took 3.7 s.** | 471 | 1.1, 4.5 |
| `long-bookings` | None of 100,000 holds was lost. Extensions were 0.15% of messages and 0.04% of bytes. 0.82% of bookings were refused. Timely goodput was 116% of that before the holds, which only shows that the first 12 s were slow. | 857 | 1.1, 4.5 |
| `clock-skew --fault kill` | 2 of 2.1 million healthy bookings aborted, and no hold was lost. The last of 1,060,837 lock holders went in 0.64 s. Bookings that enter at the killed site needed 4.3 s to recover. | 432 | 1.0, 4.3 |
| `overload` | While the rate was tripled, the cluster committed 94,949 bookings a second, against 59,963 before. The largest node had 2,158 MiB in the first half and 2,445 in the second. The service level returned only 14.7 s after the end. **The generator sent 82% of the load,** and the scenario needs 95%. | 5,001 | 1.1, 3.9 |
| `slow-node` | **63 of 98,336 bookings that avoid the site failed, and the service level did not return.** 2.1% of all bookings failed, nearly all in the first 3 s. After those, 90% or more were timely in 14 of 17 seconds. | 1,446 | 0.9, 4.2 |
| `coordinator-crash --fault cut-off` | **No result for T4.** All 50,000 holds were open, but the site's coordinator had none, so it had probably offloaded them again: its node had called itself late after 4 s. 28% of all bookings failed, because most need one of the three sites that were cut off. 3% of the healthy bookings failed, and the goodput was unsteady even before the fault. | 1,551 | 1.4, 4.2 |

So the benchmark cannot yet make sure that the coordinator which it stops has the holds. It had them in two of three runs.
After each kill, a few requests that arrived in the next second ended only about 3.5 s after it. The [last runs](runs-on-many-machines.md) had them too, and they are still not traced.

## Local quotes

`--scenario stale-quotes` offers 600,000 quotes a second. The run verified, with a lag of 12 ms and a steal of 1.3 and 4.9 cores.

**T19 is missed by far, and the quotes take the bookings with them.** Quotes had a p50 of 179 ms, and 10% failed. 15% of the bookings failed. Both had the timeout of 5 s as their p99. The nodes used 68 of their 320 cores.

A node has one executor for all snapshots. It was 61% busy on the median node and 92% on the worst, and the mean quote spent 126 of its 148 ms in admission.
The mean quote also spent 11 ms on the wire, against 51 ms for a fresh one, so probably a fifth of them or more went to a shard.
The simulated run had a fortieth of this rate, and could not show the limit. Several executors for snapshots, or a quote that starts no transaction, would be the next step.

At a quarter of the rate, for 30 s, nothing failed, and quotes had a p50 of 9 ms and a p99 of 185 ms. The bookings' p99 was 455 ms, and the steal 0.9 and 3.4 cores. That run verified too.
Runs of `many-quotes` and `plain` at that rate followed, but we ended the cluster before we had copied their reports, so nothing is known of them.

## Other clients and workloads

Each is one verified run.

| scenario | goodput | booking p50 / p99, ms | failed | quote p99, ms | node CPU, ms | bytes between nodes, and to disks | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uneven --protocol grpc` | 50,799 | 191 / 482 | 0.00% | 401 | 1.144 | 7,692; 6,586 | 1.2, 3.9 |
| `plain` for 30 s | 57,906 | 149 / 266 | 0 | | 0.559 | 4,924; 5,026 | 0.8, 3.0 |
| `application` for 30 s | 57,960 | 165 / 397 | 0 | | 0.939 | 10,152; 8,017 | 1.0, 4.0 |
| `mix --rate 62000` for 120 s | 59,997 | 152 / 406 | 0.59% | 327 | 0.804 | 6,136; 5,748 | 0.8, 4.0 |

- The goodput of `uneven` omits the bookings that sold-out records reject. With the Go client it was 50,772 to 50,871, and gRPC needs 1.25 to 1.31 times that client's node CPU.
- `application` takes 16 ms longer than `plain` at the median, so it has no second round trip. `plain` needs 60% of its CPU. T18 compares peak rates, which we did not search for.

## Machines of three cores

These are 40 other servers, on which a node has two processors, with `--scenario mix --rate 62000`. Every run verified, and the generator's lag was at most 10 ms at p99. We added the last two runs because the first was so poor.

| run | goodput | booking p50 / p99, ms | failed | quote p99, ms; failed | node CPU, ms | bytes between nodes, and to disks | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| release, 120 s | 45,272 | 606 / 5,005 | 25.7% | 3,035; 8.2% | 0.865 | 6,352; 5,727 | 0.3, 1.6 |
| 412e638, 45 s | 47,076 | 228 / 837 | 22.6% | 560; 1.3% | 0.716 | 6,288; 5,409 | |
| release, 45 s | 39,158 | 621 / 5,001 | 35.3% | 2,931; 11.9% | 0.942 | 6,552; 5,680 | 0.4, 1.7 |

**T1 and T17 are missed, and here the release is worse than 412e638.** These machines overload both builds, whereas [an earlier set](figures-of-earlier-releases.md#separate-machines) carried 61,300 a second.
412e638 refuses the excess and answers the rest soon. The release lets requests wait until their timeout, and spends 21 to 32% more CPU on each commit. The old build has only one run, so the size of the difference is uncertain.

We did not isolate the cause, but the reports show two differences:

- In the runs of 45 s, the coordinators' executors of the ten listed nodes were saturated for 25 to 39% of the time in the release, and for at most 2% in 412e638. In the run of 120 s, a committed booking spent 171 ms in admission.
- The five slowest machines of 412e638 had offloaded their transactions, and their coordinators' executors were 8 to 10% busy. In the release, the slowest kept theirs at about 50%.

That fits the new rule that offloading needs three windows of delay, and the rule for starved executors does not apply below four processors. But any commit since 412e638 could be the cause.
The next experiment is this workload on such machines, with and without [those changes](pauses-and-load.md).

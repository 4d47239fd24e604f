# A node uses one processor while that is enough

**Decision:** `fencetx node` sets `GOMAXPROCS` to 1 while its work fits, and restores it after one busy interval of 50 ms. `parallel-utilization` is that threshold. Its default stays 0.2,
because 0.9 saves a quarter of the CPU only on a quiet host, and [lengthens the tail](#with-steal-time) on a busy one.

## Problem

A node with seven processors cost 1.6 times as much as one with a single processor ([remaining costs](remaining-booking-costs.md#seven-processors-a-node)).
With two processors, `perf` showed 22% of a node in Go's scheduler and its wake-ups, and the kernel counted 3,600 time slices a second for 1,000 ticks.

While a processor is idle, Go wakes a thread whenever a timer fires or a goroutine becomes runnable. A tick does that three times or more, even if the loop runs the executors itself:
its sleep ends, it yields to the tasks, and they return to it. The woken thread finds nothing, or takes the work to a core with a cold cache.

## Options

All figures are from one 32-core AMD EPYC virtual machine, with processes from `fencetx init`, one node a site, and round trips of 10 to 80 ms.

In one run of `mix` on 18 sites at 26,000 a second, each variant was two nodes of the same cluster. The heaps were still growing, which explains much of the spread.

| variant | cores | time slices a second |
| --- | --- | --- |
| Two processors | 0.80, 0.68 | 3,968, 3,646 |
| A tick of 2 ms, which adds about 6 ms to a booking | 0.64, 0.61 | 3,137, 3,126 |
| The executors stay on the loop up to 0.9 of a processor | 0.71, 0.69 | 4,147, 4,079 |
| The loop sleeps in `nanosleep`, without a Go timer | 0.64, 0.75 | 3,687, 3,939 |
| The same as a raw system call, on a third processor | 0.69, 0.89 | 4,531, 5,123 |
| **One processor**, with a tick of 1 ms | 0.51, 0.32 | 1,108, 1,241 |

**Our first guess was wrong.** We had expected most of the gain from keeping the executors on the loop. In one pair of whole clusters each, that changed a booking's CPU from 0.422 to 0.416 ms
with two processors, and from 0.474 to 0.443 with seven, and it added time slices. Only the absence of an idle processor stops the wake-ups.

Running the loop as a coroutine beside the tasks was not built. A task may block, so it needs a watchdog every 2 ms, whose timer would bring back half of the wake-ups.

## The rule

Every 50 ms a goroutine takes the larger of two measures:

- The process's processor time, which covers compactions, clients' connections and procedures that compute.
- The elapsed time of the loop and the executors, plus the lateness of the loop's wake-ups. This covers steal time, and a system call that blocks the only processor.

One sample above the threshold restores all processors. The node returns to one when the mean of a whole second is below the threshold. The same work costs more with several processors, which gives the
hysteresis. A garbage collection and spinning procedures add their processors as before. A node inside another program, such as a test, never changes `GOMAXPROCS`.

## Result

17 sites, 14 or 20 s after a warm-up of 10 or 15 s, with `GOMAXPROCS` as the limit. Each row is one pair, the parent and then this change with the threshold 0.9, and every final state was verified.
These runs precede the term for late wake-ups. With it, one unpaired run like the first row had 0.419 ms on another host, and the last pair in the table of simultaneous runs saved 22%.

| workload | limit | node CPU a booking, ms | time slices a second | booking p50/p99, ms | quote p99, ms |
| --- | --- | --- | --- | --- | --- |
| `mix`, 26,000/s | 2 | 0.496, 0.348 | 3,585, 1,493 | 130/177, 131/179 | 173, 170 |
| | 7 | 0.508, 0.355 | 4,509, 1,266 | 129/176, 131/179 | 170, 170 |
| | 7 | 0.459, 0.339 | 4,616, 1,699 | 129/175, 131/179 | 168, 169 |
| `mix`, 44,000/s, near the threshold | 2 | 0.397, 0.311 | 2,934, 1,794 | 138/195, 135/187 | 190, 179 |
| | 2 | 0.357, 0.290 | 3,255, 1,654 | 133/186, 135/187 | 175, 176 |
| `uneven`, 22,000/s | 7 | 0.663, 0.481 | 4,495, 2,018 | 129/167, 130/170 | 171, 171 |
| | 7 | 0.621, 0.440 | 4,583, 1,595 | 129/168, 130/172 | 169, 170 |

So a booking costs 19 to 30% less, and takes up to 2 ms longer at the median and 4 ms at p99.

## With steal time

With `--uneven-machines 1`, pauses restore the processors most of the time, and no gain repeats. `mix` at 22,000 a second with a limit of 3:

| pair | node CPU a booking, ms | booking p50/p99, ms | quote p99, ms |
| --- | --- | --- | --- |
| Before the term for late wake-ups | 0.500, 0.453 | 191/553, 193/559 | 473, 507 |
| With it, on a busy host | 0.494, 0.538 | 200/800, 208/762 | 607, 591 |
| With it, on a host that withheld 7 cores; the parent's run is void | 0.855, 0.620 | 469/2,877, 329/2,284 | 2,482, 1,418 |

We had already made 0.9 the default when the host became busy. Five more pairs of `mix` at 26,000 a second then had these results. The steal time changed between the two runs of a pair, so they settled nothing.

| limit | steal time, of 32 cores | node CPU a booking, ms | booking p99, ms |
| --- | --- | --- | --- |
| 2 | not recorded | 0.483, 0.369 | 254, 190 |
| 7 | not recorded | 0.460, 0.476 | 179, 384 |
| 7 | 6.7, 4.7 | 0.540, 0.521 | 196, 205 |
| 7 | 7.0, 15.0 | 0.541, 0.556 | 189, 2,677 (void) |
| 2 | 5.6, 16.3 | 0.496, 0.655 | 201, 2,726 (void) |

So two clusters ran at the same time, with the thresholds 0.2 and 0.9, for 10 s each. At 0.2 the executors then left the loop from 0.05, and now do from 0.2.

| clusters | limit | steal time | node CPU a booking, ms | booking p50/p99, ms |
| --- | --- | --- | --- | --- |
| 8 sites at 16,000/s, on 16 cores each | 2 | 12.2 | 0.322, 0.373 | 178/348, 190/453 |
| | 2 | 8.1 | 0.361, 0.325 | 137/290, 142/317 |
| | 2 | 8.5 | 0.355, 0.320 | 142/236, 143/228 |
| | 7 | 14.6 | 0.389, 0.375 | 177/354, 182/379 |
| | 7 | 10.2 | 0.405, 0.382 | 141/221, 140/204 |
| | 7 | 4.1 | 0.376, 0.294 | 129/177, 133/183 |

Three void pairs on five shared cores of another machine had a p99 of 703 and 780, 613 and 729, and 950 and 1,189 ms. So 0.9 had the longer tail in seven of nine pairs, by up to 30%, and its saving shrinks as the steal time grows.
We did not trace why. One withheld processor stops the whole node, and each change of `GOMAXPROCS` waits for every running thread. The service level matters more than the CPU, so the default went back to 0.2.
The next thing to try is a longer wait before each reduction that follows a short one.

## Not measured

- The final default against the parent under load. Above 0.2 both use all processors, with the same threshold for the executors.
- Separate machines. Their nodes used about one core at 60,000 a second, and had steal time, so they may stay above the threshold and gain nothing.
- Data that exceeds the cache on a slow disk, whose reads block the only processor.
- The 40 nodes of `fencetx bench` on 32 cores have one processor each, so this changes nothing for them.

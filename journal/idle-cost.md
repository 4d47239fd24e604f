# What an idle node costs

## Problem

200 processes on 8 cores must commit 450 of 500 bookings a second ([late paths](late-paths.md#real-processes)). That leaves each node 4% of a core, and an idle one used 6%.

## Sources

48 idle nodes of one processor, on a busy virtual machine, used 6.5% of a core each in 1,050 time slices a second. By `perf`:

| part | share |
| --- | --- |
| Sleeping and waking in Go's scheduler and poller, and in the transport's | 28% |
| Reading frames, holding them for the emulated delay, and handling them | 17% |
| Writing frames | 15% |
| The engine's timers and executors | 20% |
| The runtime's monitor thread | 8% |
| Syncs of the log, for the shards' leases | 6% |
| All other periodic goroutines together | 3% |

So the number of frames sets the cost, and the periodic goroutines and the collector hardly matter. A throwaway patch classified the socket writes of
`loadbench -sites 8 -machines 25 -cores 1`, in simulated time. Real processes made 185 to 193 idle writes a node, against 180 here. The figures are rounded sums
of the 30 largest classes, and include the delayed closed timestamps that were dropped below.

| writes a second, of 200 nodes | idle | at 500 bookings a second |
| --- | --- | --- |
| Raft: heartbeats, entries and their answers | 18,000 | 52,000 |
| Relayed frames and their acknowledgements | 10,000 | 31,000 |
| Hop batches | 0 | 24,000 |
| Probes of relays and of direct links | 6,000 | 6,000 |
| Other direct frames | 2,000 | 12,000 |

The idle relayed frames are the marks that each leader sends to a fixed witness ten times a second. Each takes three hops, and its acknowledgement three more.

## Changes

Each variant was three nodes of one cluster of 15 sites, in three runs on a machine with much steal time. The figures are medians of those nine nodes, and each row adds to the one above.

| variant | idle: cores, time slices a second | at 30 bookings a second |
| --- | --- | --- |
| Before | 0.114, 889 | 0.152, 1,370 |
| **The log uses [asynchronous writes](monitor-thread.md) after 512 KiB, and not only after its first 8 MiB** | 0.099, 565 | 0.125, 643 |
| The loop rounds its wait up to a whole millisecond, so that Go's poller wakes once. Dropped. | 0.101, 536 | 0.123, 621 |

The first gain lasts only until a node fills its first segment, which takes an idle one about two minutes after each start. The earlier figure of 6% probably included that period too.
An idle node with four processors also wakes less often if it [uses only one](processor-count.md): 534 against 811 time slices, measured with the threshold 0.9.

## The check of 200 processes

**It is still missed.** 8 sites of 25 loopback hosts from `fencetx init` became healthy on 32 cores, and `taskset` then moved them and the generator to fewer. `mix` ran at 500 a second for 12 s,
with `GOMAXPROCS=1` unless stated. Each row is one run. All are void, because the generator lagged on those cores. The share of probes was not counted.

| code | cores | host | goodput/s | booking p50/p99, ms | verified |
| --- | --- | --- | --- | --- | --- |
| Before | 8 | quiet | about 300 in the last two seconds | p99 7,373 | not recorded |
| Before | 8 | busy | 1 | timeouts | no |
| With both dropped changes | 8 | busy | 305 | 3,369/5,386 | yes |
| After | 8 | very busy | 178 | 5,317/7,868 | no |
| After | 8 | quiet | 256 | 3,822/5,444 | yes |
| With the rounded wait | 12 | quiet | 484 | 730/2,370 | yes |
| After | 12 | quiet | 498 | 630/2,943 | yes |
| After | 6 | quiet | 2 | timeouts | yes |
| After, with `GOMAXPROCS=7` and the threshold 0.9 | 12 | very busy | 416 | 1,050/4,309 | yes |

The two unverified runs had collapsed, and we did not keep their reports, so we do not know whether the final read failed or found a difference. The run on 6 cores tried to repeat that, and verified. A [later repeat](release-runs-on-one-machine.md#collapsed-runs-that-do-not-verify) ended so because its check timed out.
Idle nodes alone still use 3.7% of a core each, which is 7.4 of the 8 cores. The check needs about 12 of these virtual cores, or half as many frames.

## What failed, or was not built

| option | result |
| --- | --- |
| A relay keeps closed timestamps for up to 50 ms, until it has something else for their destination | Hop batches fell from 103 to 90 a booking, but all writes only from 260 to 255. Dropped. |
| A tick of 10 ms | In the last two seconds of one run each on 8 cores, 198 and 225 bookings committed, against 263 and 341. A saturated node batches anyway. |
| Fewer heartbeats, answers or marks | Not built. They set the time to detect a failure, and the age of the evidence of a loss. |
| No wake-up for a frame that an emulated delay will hold | Not built. It would help only the benchmark. |

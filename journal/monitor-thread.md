# The runtime's monitor thread

## Problem

A node with one processor used 0.52 cores, and its CPU profile explained 0.36. `/proc/PID/task/*/schedstat` showed one thread with 19% of the process's time and 72% of
its context switches, and `perf` named it: `runtime.sysmon`, which Go's profiler does not sample.

That thread sleeps for 20 µs at a time, and starts to back off, to 10 ms, after 50 rounds. It starts again whenever it takes the processor from a blocked system call, or a
system call wakes it. Each sync of the log did the first, and each read or write of a client's socket the second. On these virtual machines one sleep costs about 35 µs.
The processor also moved to another thread at every sync.

## Options

| option | verdict |
| --- | --- |
| A large timer slack for that thread | Not built. Another thread's slack needs `CAP_SYS_NICE`, and the threads that it starts would inherit it. |
| io_uring | Not built. Container runtimes commonly refuse it. |
| Raw system calls on clients' sockets | Chosen. |
| Linux AIO for the log: one write with `RWF_DSYNC`, awaited in the netpoller through an eventfd | Chosen. |
| A raw `io_submit` too | Rejected. It gains nothing clear, and on a stalled disk it would stop the node. |

Each variant was one node of the same cluster: `mix` on 4 sites at 5,200 a second, on an overloaded machine, two runs.

| variant | cores, one processor | two | the monitor's wake-ups a second, one processor | two |
| --- | --- | --- | --- | --- |
| Before | 0.43, 0.47 | 0.63, 0.69 | 1,654 | 2,199 |
| Raw sockets | 0.41, 0.46 | 0.63, 0.62 | 898 | 1,759 |
| And AIO | 0.36, 0.37 | 0.56, 0.58 | 171 | 338 |
| And a raw `io_submit` | 0.38, 0.43 | 0.52, 0.57 | 214 | 182 |

Part of a sync now runs in the kernel's worker threads, which these figures omit.

`mix` on 40 sites and 32 otherwise idle cores, at 52,000 a second for 8 s, in three alternating pairs:

| | before | after |
| --- | --- | --- |
| Node CPU a booking, ms | 0.462, 0.453, 0.463 | 0.433, 0.440, 0.440 |
| The whole machine's CPU for the command, s | 558, 481, 498 | 453, 456, 467 |
| Bookings' p50 / p99, ms | 252 / 468, 206 / 323, 216 / 347 | 181 / 255, 186 / 296, 183 / 260 |
| Timely bookings in the worst of the first six seconds, % | 0, 72, 92 | 99, 98, 98 |

So most of what looked like a cold start was this. A busy machine gains less CPU, probably because the monitor thread waited for a core too.

## Consequences

- A write that extends a file completes within `io_submit`, so a new segment first gets its size, as a hole. That started with the first rotation, and now [starts sooner](idle-cost.md#changes).
- A kernel must refuse an undefined write flag before the log trusts it with `RWF_DSYNC`. Otherwise, and whenever a request is refused, the log uses `fdatasync`.
- The crash tests observe `vfs.File`, so they do not reach this path.
- Any other system call that blocks now keeps its processor for up to 20 ms.

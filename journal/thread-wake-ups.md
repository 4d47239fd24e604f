# Page faults, wake-ups and the shard executor

## Problem

On 40 virtual machines of 3 cores, `mix` at 63,000 a second cost 0.76 ms of node CPU a booking, and the worst shard executors were 74 to 88% busy.
Profiles, execution traces and the kernel's statistics showed costs that belong to no booking.

| observation | size |
| --- | --- |
| Functions that first touch a page, while a cold heap grows to 1 GiB | About 7% of CPU, on the loop and the executors |
| Go's scheduler and channels | About 8% of CPU, for 10,000 goroutine switches a second. A switch wakes a thread whenever a processor is idle. |
| The executors' goroutines, runnable and waiting for a thread | 160 to 230 ms in a second |
| Entries of two followers | About 8% of the shard executor |
| Threads on the kernel's run queue | 0.5 to 1.9 s in a second, against 1.0 to 1.4 s of running |
| Marking | Only 50 to 90 ms in 20 s, but nearly all in fractional workers, which run ahead of runnable goroutines |

We had expected mark assists to matter. They had one sample in 5,457.

## Changes

| change | result |
| --- | --- |
| A background thread populates the heap 10 s ahead of the allocation rate | On the 40 machines, `memmove` and `memclr` fell from 8.0% of CPU to 3.4%. Populating took 1.5%. |
| `GOMAXPROCS` is at least 4 during a collection, which gives one dedicated marker | Not measured by itself |
| The loop runs the shards' followers, and one goroutine runs an executor's steps and tasks | With 10 nodes of 3 processors at 28,000 a second, the shard executor fell from 33 to 37% busy to 31 to 33%, and the loop rose from 10% to 12%. |
| Tasks are coroutines | In one pair on the 40 machines, p50/p99 fell from 185/334 ms to 178/315, and time slices from 8,800 a second to 7,750. CPU stayed at 0.69 ms, with the profiler on only after. |
| A node leaves one core to the kernel | In one run with `GOMAXPROCS=2` on the same machines: 175/292 ms, 0.633 ms of CPU, and run-queue waits of 0.55 s a second against 0.94. Not measured above 3 cores. |
| A second iteration of the loop in each tick, when both executors finish | In three pairs with those 10 nodes, p50 fell from 138 to 139 ms to 132, and p99 from 182 to 184 to 174. The median CPU stayed at 0.27 ms. Three earlier pairs, and one on the 40 machines, were dominated by steal time. |
| Eight stalls in a row make the scheduler parallel, not three | Descheduled threads had turned a slow node parallel, and its tasks then queued for one mutex. Not measured by itself. |

The first three rows did not lower the total. In three pairs of runs on one 32-core AMD EPYC machine, the median node CPU a booking was 0.304 ms before and 0.303 after
with those 10 nodes, and 0.570 and 0.573 with 40 nodes of one processor at 40,000 a second. In one pair on the 40 machines it was 0.730 and 0.764, with a p99 of 442 and
633 ms. That p99 follows the steal time of the worst machine in that minute.

## Coroutines

`cpu-per-booking.md` rejected them, because a task's own goroutines may park too. A second obstacle is that the runtime ends the process if a coroutine
switches under `runtime.LockOSThread`. Package `scheduler/goroutine` answers both questions from the goroutine's descriptor. It finds the field by locking and
unlocking a thread at startup, so it assumes no layout. Any other caller, and every task on an architecture without the assembly, parks on a channel.

## What failed, or was not built

| option | result |
| --- | --- |
| `GOMAXPROCS=5` on 3 cores | p50 224 ms against 220, and 0.805 ms of CPU against 0.758. We had guessed that goroutines lack processors. |
| `tick-interval` of 5 ms | 8% less CPU, and a p50 of 240 ms against 201 to 213 |
| A third executor for the followers | Not built. It adds a wake-up in each tick, and the loop has time to spare. |
| An executor for each group | Not built. By default a node leads one shard and one coordinator, so it would gain nothing until shards split by load. `Quiesce`, `RaiseQuiesce` and nested replies would also need the address of an executor: one that never received a call must not acknowledge its `Quiesce`. |
| Procedures in parallel with their executor | Not built. By the profile, about two thirds of a root's time is under the executor's mutex. |

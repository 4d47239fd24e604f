# Rounds and quorums in sequence

## Problem

On 40 machines, bookings over 200 ms spent 56 to 76 ms before their last call. We blamed the second berth, and planned to claim both choices at once.

## Count

A temporary patch logged each attempt with the paths that it took. `loadbench -sites 20 -rate 4000 -duration 8s -uneven-machines 1`, and real processes on four cores with
`fencetx bench --sites 10 --rate 4000 --duration 20s`; one run each. The share of the slowest 1% is that of `loadbench` with `mix`.

| attempt of a booking | `mix`, `loadbench` | `mix`, processes | `uneven`, processes | what it adds | of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| One round, also a repeat or a rejection | 92.9% | 94.4% | 84.5% | | 43% |
| A fallback at another site | 4.6% | 4.5% | 1.9% | A second quorum and a near round trip: 33 ms at that shard | 10% |
| A shard refused a call during a handover | 1.2% | 0 | 0 | A round: 81 ms before the last call | 22% |
| A rejection after a fallback, or after a lock wait | 0.8% | 0.7% | 0.6% | A wide-area round trip inside the call | 13% |
| A commit after a lock wait | 0.2% | 0.1% | 0.3% | The holder's round | 5% |
| A repeat that waits for its original | 0.2% | 0.1% | 0.6% | The same | 5% |
| A repeat in a deadlock with its original | 0.01% | 0.02% | 0.1% | 150 ms until the preemption, and a retry | 1% |
| A follower of a probe | 0 | 0 | 8.9% | The wait for the epoch | |
| A contender | 0 | 0 | 2.4% | A round, 101 ms, and the wait for the epoch | |

No attempt needed a round of prepares. **The second berth was never an earlier round.** That time is of refused calls, and in `uneven` of contenders, whose records are sold out.

## Changes

| change | the affected call, mean ms | booking p99 | cancel p50, p99 |
| --- | --- | --- | --- |
| Before | fallback 142, its rejection 178, first choice 130 | 258 | 220, 366 |
| The call of an operation leaves before its caller's locks commit | fallback 134 | 254 | 210, 334 |
| A fallback's insert is not a required operation | its rejection 135 | 256 | 209, 338 |

**Operations.** Rule F4 made every nested call wait for its caller's entry, because a callee is not fenced by its caller's lease. But an operation runs no user code, and its result
goes only to the caller, which checks that lease. The model showed one leak: the facts on a later operation let an earlier procedure read the first one's write. Such a call still waits.
The change applies to every procedure that accesses another shard.

**Rejections.** The insert of the last choice was required, so that the booking's waits at other shards would end early. But a procedure gets that failure only after the root has
acknowledged it, and its reply then crosses the same distance again. Now such a booking waits for a scarce counter like any other.

**Sites of several shards.** The fallback record usually has another shard than the window. A claim wrote it and then inserted the window, and a release went to the window's shard, read the record and then deleted.
Now the claim does both in parallel, and the release goes to the record. In `loadbench -sites 6 -machines 4 -rate 1500`, the booking p99 fell from 149 to 142 ms, and a cancel's p50 and p99 from 173 and 258 to 160 and 240.

## Other shapes, and real processes

| | before | after |
| --- | --- | --- |
| 30% of first choices taken, `loadbench -sites 12 -rate 2000 -uneven-machines 0.3 -seed 5`: booking p50 / p99, ms | 130 / 258 | 126 / 204 |
| The same: cancels | 187 / 300 | 177 / 284 |
| `CallFirst` of two procedures that each write at their site and at a third, with round trips of 40 ms in virtual time | 200 | 160 |
| The same without the third site: one round, one quorum and the decision | 120 | 120 |
| 40 sites on one machine ([the runs](snapshot-repeats.md#real-processes)): p99 of the last call's procedure in a booking | 112; 88; 84 | 44; 42; 40 |
| The same: booking p99 | 343; 295; 286 | 289; 295; 287 |
| The same: cancel p50 | 297; 264; 253 | 249; 247; 239 |
| The same: cancel p99 | 457; 403; 390 | 378; 383; 371 |

## What stands in the way

**The booking p99 of the standard workload has hardly moved.** A fallback is now 4 to 10 ms slower than a first choice. In most runs, half to three quarters of the slowest 1% take one round, and wait for a paused machine.
Most others meet a handover. On 40 processes with pauses, 0.9 to 1.4% of the bookings had a refused call, which left again after 140 to 190 ms on average. They were 16 to 56% of the slowest 1%, on a busy host.

A repeat that overlaps its original deadlocks with it in about 1.5% of all repeats, and then takes about 500 ms. That is under 0.1% of the bookings of `uneven`.

## Not built

| option | why not |
| --- | --- |
| Claim both choices in the first round | It would now save 4 ms for one booking in twenty, and lock a needless window for all. |
| The call of a procedure leaves early too, with the lease as its quiesce time | It would save a quorum in each cancel's two releases. But only about 300 ms of the lease remain, so such calls would expire on a slow link, and each needs a second message. |
| A leader announces its handover a round trip ahead, and the successor buffers calls | By estimate it cuts a distant caller's delay from 80 to 30 ms. It does not shorten the handover itself, which is most of the wait on a pausing machine. |
| Preempt a repeat at once | It would still take two rounds. |

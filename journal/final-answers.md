# Final answers and skipped locks

## Problem

A `Book` ended in `outcome_unknown` behind a 3 s delay, its repeat was rejected, another customer cancelled, and the first request
committed. A rejection left no record, and neither did an error under an idempotency key. Separately, a `skipLocked` booking at one node was
rejected 80 times of 80 for a window that a cancel, acknowledged at another, had freed: it skipped the cancel's prepared lock.

The figures are from a shared 32-core virtual machine that was running other work.

## Recording a rejection in the booking's round

| option | verdict |
| --- | --- |
| A second transaction after the abort | Not built. It doubles the latency of 3% of bookings, which is the p99. |
| Prepare two values, and let the decision select one | Not built. Every commit would log an unused value, and the reason is not known in time. |
| Run the reservations in a subtransaction, which is undone | Not built. Each call would have a path of depth 2, which costs an allocation and a map lookup, and the undone shards would hold their stock until the decision was logged. |
| Undo the root's children afterwards, by facts in the decision | Unsound. A later call on the same record passes their locks to the root, and no fact covers those. |
| The decision carries the record's value, and a flag that it is the only write | Chosen. A commit logs the same decision as before. |

The root must know that the record is prepared. A procedure's reply does not say what it wrote, so the insert became an operation
that the root sends itself. That is one more call if the ID shares a shard with other work, and no goroutine if it does not. It also logs one lock
in place of a read and a write. Windows use the same insert, which removed their upgrade deadlock.

| three alternating runs | before | after |
| --- | --- | --- |
| `BenchmarkBook`, allocations a booking | 123, 123, 122 | 115, 113, 114 |
| `mix`, 6 sites, 1,500 a second for 10 s: MB between nodes | 43.4, 43.3, 43.3 | 43.0, 42.9, 42.8 |
| thousands of messages | 393, 385, 387 | 408, 402, 397 |
| node CPU, ms a booking | 1.30, 1.23, 1.28 | 1.31, 1.31, 1.32 |

Five simultaneous pairs of `BenchmarkBook` on one core each took 55.7 s of user time before and 56.2 s after, and single pairs differed by 6% either
way. Both benchmarks are near the worst case, because with few sites the ID usually shares a shard. At 40 sites 44% do; that was not measured.

| median ms, 6 idle sites with round trips of 10 to 80 ms | 0.1.0 | now |
| --- | --- | --- |
| `Book`, committed | 109 | 109 |
| `Book`, rejected | 96 | 108 |
| `Hold`, rejected | 96 | 252 |
| `AbortHold` | 1 | 96 |

A hold cannot use the one-round path: a prepared ID could stay in doubt, and a hold's locks must expire. It is aborted and then recorded.
So is a shortage that a snapshot finds. One run of `sell-out`, where that is common, had a p99 of 798 ms before and 787 ms after.

An unknown record is an error and is not recorded, so that a mistyped request does not use up its ID. It therefore resolves no unknown outcome.

A keyed output above 64 KiB is written in a second round. Otherwise a megabyte for each run would pass through the coordinator's log and checkpoints.

## Which locks to skip

Skipping every unprepared holder would include the read lock of a transaction that has been answered, which nothing waits for. So only an
exclusive lock of an open interactive transaction is skipped. A one-shot writer is prepared within its call anyway.

`Session.Abort` still returns at once, and `AbortHold` adds `WaitForRelease`. A wait in every abort would delay each retry of an interactive transaction by a
round, or by a deadline during an outage.

## Wrong guesses

- The first `WaitForRelease` took the root's participants for complete if the abort had quiesced within 150 ms. A call that had timed out earlier
  names none of its nested calls' shards. The simulator failed on about 1 seed in 150. Any aborted call now means a wait for the release time.
- It also sent the queued releases early, so that its query would not overtake them. During a step-down that sent the release of a transaction
  whose commit was proposed, and lost half of that commit. The simulator found it; the mutant `release-sent-at-step-down` keeps it fixed.

# An independent check of local quotes

**Problem.** [Local quotes](replicated-counters.md) are on by default, and only their author had tested them. A model-labelled tester who wrote none of the code read it,
and aimed scripted faults at each promise of [rule N16](../docs/internals/protocol.md#n16-replicated-counters). No test produced an inconsistent state. Three produced a quote that was older than its 500 ms.

## Finds

All three are in the fallback, which takes its timestamp from the fence clock. They were shown in the deterministic harness, and not on real processes.

| trigger | cause | test |
| --- | --- | --- |
| A machine is suspended for a second, and its monotonic clock omits that. | The copies compared the wall clock too and refused. The fallback looked only for a jump of the monotonic clock. The earlier test cut the node off, so no fallback could succeed. | `TestStaleSnapshotAfterSuspension`, `TestStaleSnapshotAfterEvaluatedSuspension` |
| Two nodes pause together, and then hear only each other for over a second. | Any frame counted as proof that the clock had caught up. | `TestStaleSnapshotAfterSharedPause` |
| After a pause, every frame to the node is 450 ms late. | The clock trails by the delay. The manual had this exception, and `verify` skipped every delay because of it. | `TestStaleSnapshotAfterPauseAndDelay` |

The rule was "fresh for a second or a lease after a pause, and while isolated". It had been patched twice, so it is replaced by evidence.
After a start, a pause or a forward jump of the wall clock, the fallback is fresh until a later call with a read index has been answered within 250 ms.
That reply has the clocks of a majority of a shard's replicas. A quote reads the wall clock itself, which also covers a pause between the loop's clock update and its taking of requests.

| option | why it lost |
| --- | --- |
| A third clause, for the wall clock | It leaves the other two finds. |
| Every fallback is fresh | Snapshots of other records would lose their staleness for good, in any application that declares a counter. |
| The reply alone, without a minimum time | When all nodes pause, every clock omits the pause, and a timestamp 250 ms below the clock precedes the last commits. So the fresh runs also last 500 ms (`TestStaleSnapshotAfterClusterPause`). |

The cost is one reading of the wall clock for each stale quote, which was not timed. A node that gets no reply within 250 ms keeps running its fallbacks as fresh ones.

## What held

- `TestCopiesConserveAmounts` moves amounts between 160 records, a quarter of them not replicated, with overlapping prefixes, pages of 8 counters and a cache of 4 KiB.
  It creates, deletes and retypes them, delays one coordinator's commits and restarts leaders. Thirty seeds had about 59,000 reads from copies and no wrong sum. Two seeds remain as a test.
- A leader reads exactly 80 pages a second under 2,000 requests, and refuses a poll with other prefixes. Neither had a test.
- Five real processes of `fencetx dev --rtt 10ms-60ms`, with `bench --url URL --scenario faults --faults partition,one-way-partition,link-cut,delay,wall-clock --records-per-site 200 --rate 60 --scale 0.4 --duration 100s`,
  while a script paused one, two or all nodes 18 times for up to 2 s. The history, with 8,000 stale quotes and 9,557 reads from copies, was verified. That is one run, after the fix.
- The simulator passed 29 seeds from 7700000 with the stricter check.
- By reading only: a client cannot call the poll procedure, and a partner's rights are checked before a snapshot starts. Splits, restores and forced recoveries got no new directed test.

**A wrong guess:** that a clock trails a distant coordinator's by the one-way delay, which could exceed the 60 ms that a copy's age leaves free. The clocks slew towards each other, so no test was written.

**What remains, by reasoning.** A node and most replicas of a shard can lose the same time and agree with each other. After a pause of all nodes, a copy's timestamp can precede the last commit
if the node's clock trailed the coordinator's by more than the commit's latency. The guide names such shared pauses as an exception.

## The checkers

- The simulator's restore phase had drawn a staleness of 500 ms in place of 250. That is the same without replicated counters, but the other seeds lost the snapshot that bypasses the copies. It now draws both.
- The simulator checked the staleness only of quotes that the copies answered, and so not of the fallback. It now checks all, still only in seeds without clock faults, which include pauses.
- `verify` had checked no stale quote before, so it lost nothing. It now also checks those during a delay. It still skips those near a monotonic-clock fault, a restart of all nodes, and in `eager` a large wall-clock step.

## The page of promises

It was compared, promise by promise, with its text at a69ec0f1. None had become weaker. Three had lost a condition, and have it again: correct clocks for a reservation's outcome, the repeated `archive`
for freed IDs, and "after it was written" for damaged data. The page also named checks for adjustments and timers that cover neither, or only reservations.
An amendment's repeat now "gets the current status", which the freight guide promises too, so it stays.

# A failed required Add contradicted the rest of its view

**Found by** the model-labelled audit of the documents. With x=0 and y=1, a procedure got `ErrOutOfBounds` for x, a transfer moved the unit from y to x, and the
procedure got `ErrOutOfBounds` for y. It showed on five real processes of 9e281f6, with two operations in a row and within one batch.

**Cause.** The failure took no lock, [by design](scarce-counters.md), and the manual exempted it from the promise of consistent views.

**Fix.** The failure locks its bound, like that of any `Add`, and does not overtake an older increase. Withdrawal and epochs keep that lock short. The exemption
is gone, and the simulator checks these results as part of each view. A required insert and an absent counter already took locks.

**Tests.** `TestRequiredFailureLeavesView` with its mutant, `TestRefundWaitsOnlyForEarlierRequiredFailures` and
`TestRefundBesideAHoldWaitsOnlyForOneShotFailures`. The case passes on real processes.

**Failed attempt.** With the lock alone, 73% of the cancels of the workload `hold` aborted: any blocked increase beside an open hold was a conflict at once. An
increase now waits if the lowest ceiling belongs to a one-shot transaction, and decreases wait behind it.

**Cost.** A refund waits for the failures before it, and each failure is logged. The failure of an interactive transaction refuses refunds until it aborts, so
they need a retry. With 60 clients that booked or held one exhausted voyage on five real processes, none of 600 cancels failed, and their p99 rose from 1.0 s to
between 1.1 and 1.3 s. Where both kinds ran together, 49 of 402 bookings failed, the last with the conflict of a hold; the same run of 9e281f6 was overloaded,
and is no comparison. The table has one run of `BenchmarkScarceCounters` each. No class had over 0.2% of aborts.

| p99 ms: account, voyages, cancels | before | after |
| --- | --- | --- |
| `uneven` | 584, 1,058, 868 | 486, 1,010, 1,034 |
| `low-rate` | 272, 494, 638 | 392, 534, 922 |
| `rare-cancels` | 300, 1,042, 540 | 572, 740, 966 |
| `many-cancels` | 306, 1,394, 1,148 | 474, 710, 948 |
| `unequal-counts` | 410, 376, 542 | 578, 782, 1,002 |
| `single-voyages` | none, 420, 824 | none, 496, 1,036 |
| `hold` | 320, none, 544 | 506, none, 930 |

# An independent check of splits, probes and hop batches

**Problem.** Splits (S2 to S5), probes (N15) and hop batches (N14) were tested only by their authors. A model-labelled tester who wrote none of them read the code behind each
promise and aimed at it, for about 40 minutes on 4 oversubscribed cores. The samples are therefore small. No run lost a record or gave a wrong answer, and no product code changed.

## What ran

| change | test | result |
| --- | --- | --- |
| Splits | 810 scripted runs of the simulator. Three holds, a one-shot transaction that has voted, a long-running call and a callee with a failing local child span two splits, while rivals try to write their records. The source's or the target's leader crashes, pauses or hands over around the first cut. All three variants, round trips of 2 and 30 ms, relays, and a checkpoint after each entry. | Every value was exact, and every hold survived. 15 such runs remain as `TestTransactionsSpanTwoSplits`. |
| Splits | 20 simulated runs in which 18,000 increments, a third of them undone, fill several last pages, and a leader crashes around their delivery | The sampled counters were exact. |
| Splits | Holds on 3, 12 and 20 values of 1 MiB | Exact. The split with 20 was postponed until the holds had committed. |
| Splits | Real processes: 72 incremental backups and 91 paged listings during 8 splits | No error. The chain restored to the final state, and two of its prefixes to states whose slots agree with their bookings. |
| All three | 8 histories on real processes, of 30 to 50 s each and with 40 splits in all. A checker replayed every kind of request. Seven had faults. One had a deadline of 900 ms and retention, and two had parallel executors with `lazy` and `eager`. | No violation |
| Probes | Three of those histories used a build in which one failure makes a counter oversubscribed. They sent at least 1,445 probes. | No wrong rejection |
| Probes | A borrowed lock across a handover, a failover, a split and a pause of the coordinator, and a probe that the source forwards | Each view stayed consistent. All but the pause remain as hazard tests. |
| Hop batches | Two of those histories had relays on 16 and 18 processes. They sent at least 23,821 elements, and one changed its relays 8 times. | No violation |

Forwarded evidence, suspensions and absences were only read. That reading noticed two gaps of the absence and wrongly took them for too narrow to test. No test here reordered two chosen elements of hop batches.

## The aborted holds

An earlier run on real processes killed a source right after its cut, and lost 4 of 20 holds while the host withheld about half of the processors. Eight more runs, with two such kills each, lost none.
In the simulator, a partition of the two followers delayed the source's failover. The table has the holds lost of 20, at a round trip of 20 ms.

| delay of the election | no split | killed after the cut |
| --- | --- | --- |
| up to 2.3 s | 0 | 0 |
| 2.4 s | 0 | 1 |
| 2.5 s | 9 | 20 |
| 2.6 s | 20 | 20 |

So a cut takes under 100 ms from the margin, because the root may learn of the target only from the new leader. A failover that just exhausts the margin loses some holds and not others, with or without a split.
That fits the earlier run, but its logs are gone, so the cause is not proven. A [later check](independent-check-of-the-release.md#the-holds-that-a-split-seemed-to-lose) found a likelier one.

## Suspicions that were wrong

- **A local child's failure stays at its shard, so its moved write commits.** A reply lists the failures of all descendants.
- **A rejection names the target, of which the root does not know.** A transaction keeps one topology, so the replacement names the shard that it called.
- **A second borrow overwrites the first lender.** Only the first batch of a root follows probes.
- **A delayed element answers the query of a restarted node.** Each process starts its rounds at a random number.

## Changed tests

Each test that lost a line since cluster version 8 was listed, and those of the engine, the consensus and the commands were read. Three check less than before.

| test | change | judgement |
| --- | --- | --- |
| `TestSuccessorExtendsWithinInheritedLease` | The deposed leader's read may now fail. | A refusal is correct, and the test still catches its mutant. |
| `TestScarceCounterIgnoresRank`, `TestQueueRefusesScarceWaitersAlone` | The assertions on the restart of a batch and on the early refusal are gone. | Both rules were deleted. The first test still catches its mutant. |

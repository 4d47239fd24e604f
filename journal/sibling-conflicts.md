# Conflicts among siblings, and starving writers

## Escrow

Siblings took turns on a counter even far from its bounds, so two children that added to X and Y in opposite order deadlocked on every attempt.
An `Add` now treats the deltas of concurrent siblings as it treats those of strangers: its result must hold whether they precede it or not, and
it must keep their results true.

The second half needs a bound on the committed value that accounts for later siblings. Tightening the earlier entries would need a new kind of log
record. Computing it in the holder's summary needs to know which entries were concurrent, and merges forget that. So the new entry carries the
tightest earlier bound, shifted by its own delta. The log format is unchanged. The bound can be too tight, in which case the `Add` waits for its
siblings as before. Taking the bound from concurrent entries only was the first idea, and is wrong: a second `Add` of the same child would lose the
first one's delta. The lock table's property test checks every subset of concurrent siblings, and passed 200,000 cases.

## Other deadlocks

Two children that each read and then write one record still deadlock.

| option | result |
| --- | --- |
| Undo the younger child and run it again | A local child's read locks pass to its parent, so the deadlock stays. A remote call would run twice in one attempt. |
| Random delays on a retry | Does not end for 60 siblings. |
| Take exclusive locks for reads on a retry | Does not help with opposite orders. |
| **Run the retry's siblings one at a time** | Chosen. One virtual lock for each tree, under Moss's rules, gates every operation and call. |

The lock gates operations and not the start of a child, because a client may open two subtransactions before it uses either. The coordinator's
node remembers the transaction by its age, which a retry keeps, so no client needed a change. Restarting the root inside the engine would have
broken `WithMaxAttempts(1)`. The unary `Run`, whose callers often drop the age, repeats once by itself.

A future that ran until it was cancelled kept that lock, and so blocked the parent that would have cancelled it.

| option | result |
| --- | --- |
| Let an ancestor's operation pass the lock | Not built. A hedged pair of calls would still block. |
| Fail the wait, and make the next retry parallel | Not built. A program with both patterns would alternate for ever. |
| **Exempt a child that blocks a relative for half a deadline** | Chosen. Slower siblings can deadlock again, so a root doubles the time after each deadlock. A called activity does not know the count, and keeps the first time. |

## A starving writer

One-shot work does not wait for an open interactive transaction. Three clients that kept reading a record for 200 ms each made a writer fail 176
attempts in 30 s. Letting it wait once all holders are younger fails for readers that outlast the 1.5 s limit of a wait, and it would hold its other
locks meanwhile. A refused transaction that a younger one has overtaken now leaves a claim for 1 s, behind which younger interactive ones queue.
The property test found a lost wake-up in the first version, when an older claimant replaced the claim's class.

# An undone Add below a blind write blocked other Adds

**Found by** a model-labelled reading of the lock table.

**Symptom.** A child set a counter of 5 to 100, took 50 and failed. Another transaction's take of 1 then waited until the first transaction ended.

**Cause.** The `Add` had read only the 100, but its result was protected as if it depended on the committed value. A descendant's entry kept its bounds. An entry that was merged with the write's kept a shared lock.

**Fix.** An `Add` leaves a blind write blind. The bounds below such a write do not count for the holder, and its undo removes the escrow entries of its descendants.
A `Get` after the write keeps its lock, and so does an `Add` before it.

**Cost.** None in formats. A leader of an earlier release restores the former, stricter locks.

**Tests.** `TestUndoneAddBelowBlindWriteKeepsNoLock` and `TestUndoneBlindWriteKeepsBoundOfEarlierAdd` failed without the fix. The lock model required that a sibling waits for such an undone `Add`.
It now exempts it as it does the undone `Put`, and still replays its result.

**A false alarm of the model.** The model-labelled tester of the lock fixes found that `TestEscrowNetsSettledSiblings` failed with the rapid seed 373687. The model let an `Add`
that ran after the child's failure come between that child's `Put` and its `Add`, which no serial order allows. It now omits that order. 12,000 further checks pass.

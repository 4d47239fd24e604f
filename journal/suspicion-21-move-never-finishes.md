# The move of seed 154834081868251 never finished

**Found by** the simulator at 7dfe07c, where it still repeats. A shard's checkpoint had grown to thousands of chunks, and the cause was unknown.

**Cause.** Counting the checkpoint's pairs at each transfer gave 36, 9,605 and 16,901 parts of state, beside about 65 other pairs. The sampled parts repeated the logged removal of two locks.
A commit in steps removed a lock, a waiter in the transaction's range recreated it, and so on without end. The small snapshot window, which was the earlier guess, only made that visible.

**Fix.** None was needed: 2320ea5 had fixed that loop, and nobody had connected it with this seed. With only that change, enabled in the middle of the run so that the earlier transfers
were identical, the next checkpoint has 55 parts and the seed passes.

**Test.** `TestCommitInStepsEndsBesideWaiterInItsRange`.

This entry does not cover a rebuild that is slower than its log.

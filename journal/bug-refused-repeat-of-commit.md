# TypeScript hid why a repeated commit stayed unknown

**Found by** a model-labelled tester of the clients, 5 times in 1,728 transfers under faults.

**Symptom.** A delegated child was open, and the owner's first `commit` timed out. Each repeat returned that first timeout, although the node answered at once. The repeats renewed the transaction, so it kept its locks for as long as the owner followed the manual.

**Cause.** The coordinator refused each repeat for the open child. That does not exclude the first copy, which can arrive after the child has ended, so the outcome really is unknown. But the client dropped the refusal.

**Fix.** The error names the refusal, and says that `abort` decides the outcome. So does the manual.

**Not changed.** The client could abort by itself, but the child may be about to finish, and the owner could then still commit. A refused commit could omit the renewal, but programs that poll with `Commit` rely on it.
So an owner that only repeats, and never reads the error, still keeps the locks, as one that renews an open transaction does.

**Test.** "a refused repeat of a commit with an unknown outcome names the refusal".

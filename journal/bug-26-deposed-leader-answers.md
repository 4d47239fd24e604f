# A deposed leader reported an aborted child as committed

**Found by** the model-labelled parsers tester. After a successor had reported an abort, the former leader answered `COMMITTED` for a child and `OPEN` for the
transaction.

**Cause.** It answered from memory, without proof of its term.

**Fix.** Those answers, and that of a renewal, wait for a later log entry. A step-down turns them into `unavailable`. `BeginChild` and `Emit` state no outcome
and do not wait.

**Tests.** `TestDeposedLeaderDescribesSession` fails with its mutant.

**Cost.** A child's commit, `GetOutcome` of an open transaction and a renewal each take one more round trip to the nearest follower, with a sync.

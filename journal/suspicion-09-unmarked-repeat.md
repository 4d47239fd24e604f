# A proxy's unmarked repeat applied an operation twice

**Found by** a model-labelled review of the manual. The tests below reproduce it, one with a proxy in front of real processes.

**Cause.** An operation on a handle had no identity, so no client could protect itself.

**Fix.** Each writing operation has an optional `operation_id`, which the TypeScript client always sets. The coordinator keeps a transaction's IDs, and answers a second copy with `outcome_unknown`.
It forgets an ID after `overloaded`, which permits a repeat. Between nodes the ID takes the place of a field that requests on a handle never used, so older nodes ignore it.
The Go client's stream is no HTTP request that a proxy repeats.

**What no node can fix.** Without an ID, a repeat has the same bytes as a deliberate second request. A `Run` without `idempotency_key`, and an operation without `operation_id`, still run twice behind such a proxy, as the manual says.

**Not chosen.** A generated key for every TypeScript run would store a record for each, and lower its limit of output from 4 MiB to 1 MiB.

**Cost.** One map entry for each such operation until its transaction ends. The protection needs the receiving node and the coordinator to be upgraded.

**Test.** `TestUnmarkedRepeatRunsTwice`, with its mutant, and "an operation that a proxy repeats without a mark takes effect once" in `client.test.ts`.

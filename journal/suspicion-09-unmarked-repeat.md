# A proxy's unmarked repeat applied an operation twice

**Found by** a model-labelled review of the manual. The tests below reproduce it, one with a proxy in front of real processes.

**Cause.** An operation on a handle had no identity, so no client could protect itself.

**Fix.** Each writing operation has an optional `operation_id`, which the TypeScript client always sets. The coordinator keeps a transaction's IDs, and answers a second copy with `outcome_unknown`.
It forgets an ID after `overloaded`, which permits a repeat. Between nodes the ID takes the place of a field that requests on a handle never used, so older nodes ignore it.
The Go client's stream is no HTTP request that a proxy repeats.

**An attempt that was undone.** The TypeScript client gave a run a generated key if it [detected a proxy](bug-new-refused-unmarked-repeat.md). The model-labelled tester of the clients' fixes showed a worse bug:
under a key, `RecordError` records its error in the key's record, so behind any proxy, also one that repeats nothing, a finally rejected request ID later committed.
The known issue `unmarked-repeat-without-id` therefore stays. Left to try: a keyed run that also commits the `Insertion`'s value. The commands and the Python example send only writes that have an ID.

**What no node can fix.** Take two executions. In one, a plain client deliberately sends two equal `Add`s, or two clients each send one. In the other, a client sends one and its proxy repeats it. The nodes receive the same bytes at the same times,
so they act alike. The first execution requires two effects, and the second one. Refusing every second equal request, or every request without an ID, would break the API's plainest use. The manual therefore requires IDs behind such a proxy,
and `TestEqualRequestsWithoutIDBothRun` shows the first execution.

**Cost.** One map entry for each such operation until its transaction ends. The protection needs the receiving node and the coordinator to be upgraded.

**Test.** `TestUnmarkedRepeatRunsTwice`, with its mutant, and "an operation that a proxy repeats without a mark takes effect once" and the expected failure "a run without a key that a proxy repeats takes effect once" in `client.test.ts`.

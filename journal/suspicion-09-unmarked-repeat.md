# A proxy's unmarked repeat applied an operation twice

**Found by** a model-labelled review of the manual. The tests below reproduce it, one with a proxy in front of real processes.

**Cause.** An operation on a handle had no identity, so no client could protect itself.

**Fix.** Each writing operation has an optional `operation_id`, which the TypeScript client always sets. The coordinator keeps a transaction's IDs, and answers a second copy with `outcome_unknown`.
It forgets an ID after `overloaded`, which permits a repeat. Between nodes the ID takes the place of a field that requests on a handle never used, so older nodes ignore it.
The Go client's stream is no HTTP request that a proxy repeats.

**An attempt that was undone.** The TypeScript client gave a run a generated key if it [detected a proxy](bug-new-refused-unmarked-repeat.md). The model-labelled tester of the clients' fixes showed a worse bug:
under a key, `RecordError` records its error in the key's record, so behind any proxy, also one that repeats nothing, a finally rejected request ID later committed.
A keyed run that also commits the `Insertion`'s value was designed and not built: a generated key would still lower the output limit from 4 MiB to 1 MiB, make `IsOneShotRoot` false, and store a record for each run.
The commands and the Python example send only writes that have an ID.

**The fix for TypeScript's runs.** Behind a proxy the client begins an empty transaction, and sends its handle in the header `Fencetx-Claim`. The receiving node uses operation ID 1 on that handle, aborts it, and then runs the
request unchanged. Only one copy can do so, and any other gets `outcome_unknown`. Nothing is stored, and no message between nodes changes. It costs a `Begin`, two requests to its coordinator and one counted abort for each attempt.
If that coordinator's leader changes in between, the run gets `outcome_unknown` without running. Older nodes ignore the header. Runs with `idempotent`, and built-in procedures, take no claim.
The model-labelled tester of the clients' fixes found a regression: behind HAProxy, a partitioned node could confirm no claim, and 41 of 160 runs got `outcome_unknown`. After the reason `claim_unconfirmed` the client now uses operation ID 1 itself,
and retries if it was first. It does not after a lost response, because an older node runs the request and leaves the claim unused. "a run whose claim a node cannot confirm is repeated, but one with a lost response is not" fails without that.

**What no node can fix** (`unmarked-repeat-without-id`). Take two executions. In one, a plain client deliberately sends two equal `Add`s, or two clients each send one. In the other, a client sends one and its proxy repeats it. The nodes receive the same bytes at the same times,
so they act alike. The first execution requires two effects, and the second one. Refusing every second equal request, or every request without an ID, would break the API's plainest use. The manual therefore requires IDs behind such a proxy,
and `TestEqualRequestsWithoutIDBothRun` shows the first execution. `TestUnmarkedRepeatWithoutIDRunsTwice` shows the second.

**Cost.** One map entry for each such operation until its transaction ends. The protection needs the receiving node and the coordinator to be upgraded.

**Test.** `TestUnmarkedRepeatRunsTwice`, with its mutant, and "an operation that a proxy repeats without a mark takes effect once" and "a run without a key that a proxy repeats takes effect once" in `client.test.ts`.
The last one and `TestRepeatOfClaimedRunRunsTwice` fail without the claim.

**Later moved to the [limits](../docs/reference/limits.md).** An expected failure says that a fix is owed, and here any fix would break two deliberate equal requests.
Refusing every write without an ID would break plain clients that have no proxy. `TestUnmarkedRepeatWithoutIDRunsTwice` now requires that both requests run.

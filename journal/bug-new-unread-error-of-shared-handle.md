# Another holder of a handle committed past an error that no code had read

**Found by** the model-labelled core tester.

**How it showed.** A Go session started a debit as a future, a child or a batch step, and never read its error. Another holder of the handle committed the credit alone, in 9 of 9 cases.

**Cause.** Only the `Session` that started a child checked it, in its own `Commit`.

**Fix.** A shared session keeps an empty subtransaction open while a child runs or would fail its `Commit`. Every release's coordinator refuses a commit then, and leaves the transaction open.
A check of receipts at the coordinator was rejected by reasoning: it misses a call that failed in the client or has yet to arrive, and released clients send no receipt for an error.

**Test.** `TestOtherHolderCommitsAfterUnreadError` fails without the fix, and has a mutant.

**Cost.** In a shared session, one request when the first future starts or a batch step fails, and one when the last is resolved.

**A regression.** The model-labelled tester of the clients' fixes saw a shared session's 4,096th child fail, because the guard counted as a child. It also counted toward the 65,536 subtransactions.
The request now marks it with `protocol.BeginGuard`, and the coordinator counts guards separately. `TestCommitGuardKeepsChildLimits` fails without that.
That tester also found that the expected failure committed with one holder too. It now requires that the holder of the error cannot commit.

**Two later finds** of the model-labelled tester of the leads' fixes:

- Guards separated consecutive failed futures, so a session failed after about 4,100 handled errors. A closed guard now joins an adjacent range of failures, and the coordinator keeps it empty. `TestCommitGuardKeepsFailuresConsecutive` fails without that.
- After a refused `Commit`, a shared session still counted as committing, so it sent no abort after a lost request, and the owner committed a credit without its debit. A refused commit no longer counts. `TestSharedSessionAbortsAfterRefusedCommit` fails without that.

**A refused guard.** The model-labelled tester of the clients' fixes saw a shared subtransaction at depth 32 abort after it had read the error of a batch step, because the coordinator refused its guard at depth 33.
A parent's first 64 concurrent guards are now exempt from the limits on depth and failures, and from the node's capacity for fan-outs. `TestSharedSessionCommitsAtDepthLimit` and `TestGuardIgnoresFanOutCapacity` fail without that.

**Earlier coordinators** (`earlier-coordinator-counts-guards`, open). One of release 57c3b73 or earlier applies each limit to a guard, which also splits its ranges of failures. With the mark removed, the 4,100th failed future got the limit's error.
No client can avoid that: only a subtransaction that has written joins such a range, and a guard that stayed open would refuse correct commits. `TestUnmarkedGuardIgnoresLimits` is the expected failure, at the limit on depth.

**An anonymous guard.** The model-labelled tester of the clients saw `GetHandle` abort a child of a resumed session in an authenticated handler, in 5 of 5 runs with a running future.
An unshared session had not stored its caller, so the guard's request had no principal. A child now starts with the caller of `BeginChild`. `TestGuardOfResumedChildKeepsCaller` fails without that.

**Closed guards** stayed in the coordinator's table of handles until the transaction ended, without a limit. A review found that. It now keeps the latest 1,024, so that their commits can be repeated. `TestCoordinatorForgetsClosedGuards` fails without that.

**A refusal after `Cancel`.** A model-labelled tester rarely saw "1 unfinished operations" from a commit that followed another holder's `Cancel`. `Cancel` returned before the call had acknowledged or been revoked, and only the session's own `Commit` waited for it.
In a shared session `Cancel` now waits for that, for at most 1 s. `TestOtherHolderCommitsAfterCancel` drops the acknowledgement, and fails without the fix.

**TypeScript** has the guard too, in `guard.ts`. A receipt there is a read of a property, which cannot wait for a request, so a guard around every error would race with the other holder's commit in correct programs.
It therefore opens only on evidence: an operation has no error handler, or a combinator has dropped an error. Results wait for the guard's update, and an error without a continuation is withheld until it has one, so the guard closes before the handler runs.
"an unreceived error prevents the commit of another holder of the handle" fails without that. It and "another holder of the handle commits at once after a received error" also passed against nodes of 57c3b73 and 9e281f6.
The header `Fencetx-Guard` of `BeginChild` is its mark, which earlier releases ignore. A program that reads a dropped error only after other I/O can see the other holder's commit refused once.
A retry of refused commits was rejected by reasoning: it would commit just after a running operation has failed, where the refusal is correct.

The model-labelled tester of the fixes found four bugs in that guard:

- A result that arrived just after an update overtook one that had waited for it, and about 1 in 10 commits then aborted for the earlier operation. A result now waits for the next task while another delivery is delayed.
  "a result does not overtake an operation that has waited for the guard" fails without that.
- A withheld error never rejected inside `TracingChannel.tracePromise`, which calls `Promise.prototype.then` directly. Every such call reads the promise's `constructor`, whose getter now ends the wait.
  "an operation of a shared transaction rejects through Promise.prototype.then" times out without that.
- `then(onFulfilled)` and `finally` counted as handlers, so another holder committed past the error. They no longer do. Two more cases of "an unreceived error prevents the commit of another holder of the handle" fail without that.
- `Client.close()` after a late read of a dropped error failed the request that closes the guard, so no holder could commit. It now refuses other new requests at once, and closes the connections after that update.
  "close lets the guard close after a late read of a dropped error" fails without that.

**Still open** (`shared-handle-hides-unread-error`, with an expected failure in `client.test.ts`). A client that reaches no coordinator can neither open that subtransaction nor abort.
JavaScript cannot wait for a request when an operation starts or a combinator settles, so another holder's commit can overtake the guard. Only two more requests around every operation would narrow that.
An unread result of `Promise.allSettled` looks like a correct program that tests only `status`. A parent does not guard the errors of a child from `beginChild`.
A discarded `Promise.resolve(operation)` reads the operation's `constructor`, as `await` does, so it and any other read of that property count as an error handler.

**Still open** (`typescript-finally-keeps-guard-open`). The model-labelled tester of the final record check waited for a failing operation with `new Promise((resolve) => operation.finally(resolve))`, and then handled its error.
Another holder's immediate commit was refused once, in 4 of 5 runs, and in 0 of 5 after a wait with a timer. Nothing is lost, and a repeat commits. A client without the guard has no such refusal.
`finally` is a continuation but no handler, so `#deliverSharedError` rejects with the guard open, and the later handler runs before the guard closes. No fix was tried: counting `finally` as a handler lets another holder commit past the error.
"another holder commits at once after a handler that follows finally" is expected to fail. It holds the request that closes the guard until the owner's commit has returned.

**Later.** [One rule for a client's errors](client-error-rule.md) replaced this mechanism, and ended the issues that were open here.

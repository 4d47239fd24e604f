# TypeScript committed past an error that a helper had read and thrown again

**Found by** the model-labelled tester of the clients' fixes, as a remainder of [bug 22](bug-22-dropped-error-in-typescript.md).

**How it showed.** A combinator dropped the error of a helper that had logged it or run a `finally` block, and the credit committed without its debit. A body that caught an error without reading it, and then waited, aborted.

**Cause.** The rule of receipt saw that code had run because of an error, and not where the error ended.

**Fix.** `trace.ts` follows each rejection with V8's promise hooks, through awaits, handlers, conversions and forwarded errors. The released rule remains the permission to commit. The trace voids it only on evidence:
a combinator's reaction had no effect, its result lacks the error, and no other path may have handled it. The trace adds one permission: the error itself was thrown into the function that commits.
An [earlier rule](bug-new-handled-errors-in-typescript.md) demanded proof of handling, so each path that it could not follow aborted. Here such a path leaves the released answer.

**Wrong guesses.** The newest promise without a reaction seemed to identify a combinator's result. It also matched `void helper.catch(() => {})`, so a stack trace now confirms it.
The first version also ignored such a handler beside a race, and aborted a program that the released client commits.

**Tests.** `trace.test.ts` runs 10 helpers under 6 callers that drop the error and 10 that handle it. The 6, and the test of the committing function, fail without the fix. They ran on Node.js 20 and 26.

**Cost.** While a transaction is open, in one run on a shared machine:

| ns | Node.js 20, without and with hooks | Node.js 26 |
| --- | --- | --- |
| `await` of an empty function | 71, 165 | 79, 221 |
| `Promise.all` of two | 578, 8,374 | 477, 4,875 |

## Still open

`client.test.ts` has three expected failures for `typescript-rethrown-error-dropped`, and one for `typescript-unread-error-aborts`.

- A helper passes its error to the `reject` of a settled promise. That call fires no hook, so it equals a call of a logger. With a read, both commit. Without one, both abort, which is the second label.
  Only the event `multipleResolves` reports it, and that is deprecated.
- A helper throws again only after the commit. Until then it equals a worker that has handled the error and continues.
- A lazy iterator starts the helper inside the combinator, whose result is then older than its member. Finding it would take a stack trace for most awaits of the process.

## What the tester of this fix found

The model-labelled tester of the clients' fixes ran 837 programs, and found four regressions. Their tests are in `trace.test.ts`.

- **A wrong commit.** The permission for an error that reaches the committing function also covered a `finally` block that commits. It is removed: tracing only vetoes, and `typescript-unread-error-aborts` is as wide as before.
- **A leak.** A worker loop kept each later transaction and error, 3 KB a commit. The collections are now weak. A further model-labelled tester showed that promises rejected with a string still stayed, so each reason now keeps its five newest.
- **A needless abort** for a handler that an executor passes to an operation's own promise. That counts as a receipt again. For a helper's promise it still aborts, because a timeout wrapper looks the same.
- **A needless abort** if a converted error is only tested with `instanceof`, which no hook shows. It is open. 75 of the 837 programs, which 57c3b73 commits, now abort needlessly. The veto stays, because the old bug was a wrong commit.

Promise libraries and an ignored `allSettled` still drop a rethrown error, as in 57c3b73. Only the concurrency limiter's form has an expected failure.

**Later.** [One rule for a client's errors](client-error-rule.md) replaced this mechanism, and ended the issues that were open here.

# One rule for a client's errors

**Problem.** A TypeScript transaction could commit without a failed operation if the application "had received" the error. The client guessed that from promise hooks, stack traces and property reads.
A model-labelled study ran 18 error-handling patterns around a failing debit: 7 committed the credit alone, and one `console.log` turned an abort into a commit.
For shared handles, both clients kept an empty subtransaction, a guard, open while an error was unread. Repeated patches had left seven known issues.

## Failures

| option | result |
| --- | --- |
| Improve the guess | Rejected. A promise library's handler looks like the application's. |
| Never fail for a caught or dropped error | Rejected. `Promise.all` drops errors in ordinary programs. |
| Any rejected operation makes the transaction rollback-only, and try methods return a result | Chosen. The outcome no longer depends on what code does with a promise. |

Go keeps its rule, because there an error is a return value, and the library knows exactly which ones it has handed over.

- A `callFirst` whose alternatives all fail rejects, and a rejection can be dropped, so it counts as a failure.
- The error of `commit` keeps the first failure's code, so that a caught conflict is still retried.
- The coordinator records a failure as a failed child that nobody has read, which already fails a procedure. The flag is a field and no header, because a proxy may drop a header.
  It is off by default in the service, whose clients get errors as Go's do.
- The client aborts at the first failure. The operations that this interrupts then won a `Promise.all` against the application's own exception, so they reject one task later.

## Shared handles

| option | result |
| --- | --- |
| Refuse operations on a resumed handle | Simplest, but it breaks the documented use: a service works in a child's handle and commits it. |
| A child for each operation | Old programs keep working, but another holder commits a credit whose debit never arrived. |
| One child for each holder, from its first operation to its `Commit` | Chosen. It costs two requests and one nesting level. |
| Also commit that child at each read of the handle | Rejected. Logging a handle would again change what can commit. |

A first guess was that an open child suffices. A child can also abort by itself, for example when a node refuses a transport's retry, and the other holder would then commit without it. The coordinator therefore records that failure too.

The rule covers the owner after `GetHandle`. Freight's holds read the handle only to renew it, and another node commits them, so they now use `Session.Renew`.
A first version also recorded a refused `BeginChild`. A shared Go session at the depth limit then aborted after an error that it had read, so a refusal is only the operation's error.

The operations later moved out of that child, which now stays empty: see [late and unannounced work](late-work-of-a-client.md).

Go's `Session` had four flags, two commit counters, two errors and an outcome. `sessionState` now has one phase and one error.

## Order of Adds

One round trip for each `Add` had taken [87 s instead of 1.1 s](bug-new-handled-errors-in-typescript.md) for 500. Under the new rule a failed `Add` fails the transaction, so `Add`s of one sign and the same bounds succeed in all orders or in none,
once the counter is within those bounds. The first therefore runs alone, and the others together. Each `tryAddToCounter` runs alone.

## The JSON codec

Only a class's source text showed its private fields, and minifiers defeated the patterns in both directions. The codec now refuses every instance without `toJSON`, also a harmless one.

## Two other faults

- `AbortSignal.any` leaves a reference in its source for each call. Requests, waits, backoffs and children now share one listener for each signal.
- A node cancels a request whose deadline has passed, and reported "the client canceled the request". `dispatch` knows the context's error, and now corrects the cause for every client.

**Tests.** `rollback.test.ts` runs 14 patterns against 7 kinds of failure. `session_shared.mutants` has the clauses of the coordinator and of Go.

# TypeScript committed past an error that a promise combinator had dropped

**Found by** the model-labelled clients tester.

**How it showed.** After `Promise.all` or `Promise.race`, a debit failed and its credit committed. The body never saw the error.

**Cause.** Any call of `then` with a second argument counted as receipt. The combinators pass one to each member, and drop all but the first settlement.

**Fix.** An error counts only if the application's code has run because of it: the code read one of its properties, its own handler was called, or, for an operation that ran alone,
the next operation or the commit began in the task that delivered the error. Each error is delivered in a task of its own for that purpose.

**Considered and not built.**

- Telling `await` from a combinator: both pass the same resolving functions, and an `async` wrapper hides the combinator anyway.
- The event `multipleResolves`, which is deprecated, and V8's promise hooks, whose answer would depend on which member settles last.
- Requiring a read in every case, which would abort the ordinary `try { await a } catch { await b }`.

**What remains.** The client cannot see what code does after it has received an error. A branch that reads it and throws it again, or whose `finally` block starts an operation, counts as receipt. A [later fix](bug-new-receipt-of-errors-in-typescript.md) narrows that, and [tracing](bug-new-rethrown-error-in-typescript.md) now voids most such receipts.

**Cost.** A `catch` block that ignores its error aborts the transaction if the operation was concurrent, or if the block first waits for something else. `operation.catch(() => undefined)` replaces it.

**Test.** In `client.test.ts`: "an error that a promise combinator drops prevents the commit", and the test after it for the accepted forms.

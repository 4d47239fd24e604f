# TypeScript aborted after an error that the body had caught

**Found by** the model-labelled tester of the clients' fixes. It is a regression of the [rule of receipt](bug-22-dropped-error-in-typescript.md).

**How it showed.** A child threw a `DOMException`, an `Error` without a message or a plain object. The body read it and fell back, and `runTransaction` threw it nevertheless.

**Cause.** The client observed only the own data properties of an `Error`.

**Fix.** It observes inherited properties and getters too, on any object, and restores the object at the first read.

**What remained** (`typescript-unread-error-aborts`), until [another rule](bug-new-handled-errors-in-typescript.md) replaced this one. A `catch` block that reads nothing, or only uses `instanceof`, looks like a dropped error. So does the first of two children that throw one object.
Counting one read for both was considered and not built: a combinator may have dropped the first, and the transaction would then commit without it.

**Cost.** None.

**Test.** "a function that has caught the errors of its operations and helpers commits" in `client.test.ts`.

## Inherited properties, undone

Counting reads of inherited properties caused a wrong commit, which the model-labelled tester of fixes showed in 2 of 2 runs. `Promise.all` dropped a child's `fetch` timeout, another `fetch` with
the same signal failed, and its handler read `error.name` of the shared `DOMException`. The credit committed without the debit. An abort is better, so only own properties count again, and the two test cases
of inherited properties are gone. The test "a read of a signal's reason is no receipt of a child's dropped error" guards this. Those caught errors stay under `typescript-unread-error-aborts`.

**Later.** [One rule for a client's errors](client-error-rule.md) replaced this mechanism, and ended the issues that were open here.

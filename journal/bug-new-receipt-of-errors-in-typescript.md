# TypeScript committed past a dropped error that a helper had thrown again

**Found by** the model-labelled tester of the clients' fixes.

**How it showed.** `Promise.all` dropped the error of a debit in a helper, and the credit committed. The helper either rethrew after `isFencetxError` returned false, or started an operation in a `finally` block.

**Cause.** Both counted as [receipt](bug-22-dropped-error-in-typescript.md).

**Fix.** `isFencetxError` counts only if it returns true.

**What remained,** until [another rule](bug-new-handled-errors-in-typescript.md) replaced this one. The `finally` block, and a rethrow after a direct read of `code`. The client sees the same calls as from a `catch` block that handles the error, so refusing them would abort every ordinary fallback.

**Cost.** A `catch` block of a concurrent operation that only rules out other codes with `isFencetxError` now aborts the transaction.

**Test.** "a dropped error that isFencetxError did not match prevents the commit" in `client.test.ts`, and the expected failure after it.

**Later.** [One rule for a client's errors](client-error-rule.md) replaced this mechanism, and ended the issues that were open here.

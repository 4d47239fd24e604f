# After a token's rotation, `Get` reported an existing record as absent

**Found by** the model-labelled connectors tester.

**How it showed.** A Go client reconnected with its new token while a transaction was open. The next `Get` matched `ErrNotFound`.

**Cause.** A refused handle and an absent record had the same error.

**Fix.** The former has the reason `unknown_handle`. A Go session that gets it, from an operation or a renewal, fails with `aborted` and sends no commit, so `RunTransaction` starts again.
TypeScript does the same for `addToCounter`, calls and renewals. `Commit`, `Abort` and the write of a resumed handle keep `not_found`, which is unambiguous there.

**Cost.** A read through another token's resumed handle reports `aborted` in place of `not_found`. A coordinator of the previous release sends no reason.

**Test.** `TestUnknownHandleReadsAsAbsent`, with its mutant.

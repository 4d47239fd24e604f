# A token's rate limit aborted renewed holds

**Found by** a model-labelled tester of the clients, on real processes.

**Symptom.** A partner sent quotes at two to four times its limit. 45 to 50 of its 60 `KeepAlive` requests were refused, and all five holds expired.

**Cause.** The limit counted every route of the application. Only the transaction service exempted the requests that renew or end a transaction.

**Fix.** Freight's `KeepAlive`, `CommitHold` and `AbortHold` do not count. They are listed by their full paths, because a suffix would let any path of a catch-all handler escape the limit.
A mark by which an application exempts its own methods would be a new feature; such a service can renew through `TransactionService/Renew`.

**Test.** The case `RateLimit` of `TestTokenHasOnlyItsPermissions`.

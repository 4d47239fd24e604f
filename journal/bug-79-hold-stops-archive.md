# One hold made `archive` fail

**Found by** the model-labelled backup tester.

**Symptom.** A hold had found a past window taken, and so had a shared lock on it. `archive` retried for a minute and failed, and freed no window of that batch.

**Cause.** The batch locked all its records, and returned the first conflict.

**Fix.** A record with a conflict counts as kept. For an archived rule its line is removed, which is safe only because the [receipt](bug-32-repeat-drops-freed-documents.md) keeps a delayed
attempt from freeing it. Without an unused receipt, an archived rule still returns the conflict.

**Twins.** A session that has read a finished booking, and every application's rule, take the same path. `NoWait` was not used: it would also keep a record whose last commit is still
being applied.

**Cost.** None.

**Test.** `TestOpenTransactionStopsRetention`.

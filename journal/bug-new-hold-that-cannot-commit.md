# A hold was answered that could never commit

**Found by** a model-labelled run of `long-bookings` with [starved nodes](suspicion-18-collapse-under-load.md).

**How it showed.** Half a minute after the starvation, `CommitHold` refused 2,354 renewed holds with `invalid_argument`: "a required operation failed". The control had none.

**Cause.** Since [any error of a required operation](bug-04-required-error.md) prevents the commit, so does an overload. The client still got `overloaded`, which means "no effect", and repeated
the call in the same transaction. The repeat succeeded.

**Fix.** The coordinator aborts such a transaction and answers `aborted` with the retry hint, for every kind of request and client. `Hold` waits for the hint and begins again.
A one-shot transaction was not affected, because its repeat is a new one.

**Cost.** A refused hold needs a new transaction.

**Test.** `TestRefusalHidesRequiredFailure`. A shorter run with 6,000 holds had 914 such commits before the fix, and none after it.

# A commit lost a write, because its root counted a vote that the shard had forgotten

**Found by** the model-labelled core tester, on real processes.

**Symptom.** A called procedure cancelled a `CallFirst` whose local alternative had inserted a record and read a remote one. The root later wrote at that shard, and committed without preparing it.
A snapshot showed half of the commit, and after a partition the write was lost. Without the first vote, the commit failed with "has no locks to prepare".

**Cause.** An interrupted selector aborted its alternatives. That removed the transaction's last lock, so the shard forgot it and its vote. The reply still reported both, and the root let that vote cover later writes.

**Fix.** A local alternative of a called activity is undone and never aborted (`activity/alternative.go`). Independently, a vote now counts only if each reply with writes has reported it (`mergeFlags`).

**Failed attempt.** The second rule alone added a prepare round after any later write, and `TestUnpreparedLaterWrite` failed. A reply now reports a vote that the shard still has.

**Cost.** The read locks of such an alternative stay until the transaction ends. No format changes.

**Tests.** `TestForgottenVoteCoversLaterWrite` and `TestInterruptedAlternativeEndsParticipation`, each with a mutant.

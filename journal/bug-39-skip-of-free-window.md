# `skipLocked` finally rejected a booking for a free window

**Found by** the model-labelled history, nesting and freight testers, with six scripts.

**Symptom.** A skip, and so a final rejection, followed: a commit without a write at the shard, a child's failure, a repeated `Hold` of an ended ID, a `Hold` that had timed out,
and an abort that a new coordinator leader reported during a partition.

**Cause.** A shard took an unprepared exclusive lock of an interactive transaction for an open hold. Such a lock exists before its request has a result and after its owner has ended.
Each way of ending had to wait for the release itself. Most did not, and the one that did trusted a clock.

**Fix.** The operation waits in the record's queue while the shard asks the holder's coordinator (`skip.go` in `lock`, `shard` and `activity`). The leader confirms only if the root is
running, no known failure covers the lock's owner, and the client's request that contains the owner has finished. It answers after a read index. The query follows the start of the operation, so the
lock was held at an instant during it. No clock is involved. Without a confirmation the operation behaves as without `SkipLocked`.

**Twins.** The losers of a session's `CallFirst` and cancelled futures are failures that the root knows. The shard's own read index for a skip became redundant and is removed:
a deposed leader's stale lock is not confirmed. A `Hold` whose result and abort are both lost may be open, and now answers `outcome_unknown` ([bug-27](bug-27-abort-with-definite-error.md)).

**Rejected, by reasoning.** A vote at every shard with an exclusive lock, and an acknowledgement of each failed child. Each covers one trigger, and slows transactions that nobody skips.

**Cost.**

- Each skip takes a round trip to the holder's coordinator and one to its follower. A request's choices are skipped in turn, so very many distant holds can exceed the deadline.
- An unreachable coordinator gives a conflict after 1.5 s.
- Two messages of cluster version 5. Until the upgrade is finalized, a held record is a conflict.

**Tests.** `TestSkipOfEndedHolder` and the others in `test/hazards/skipquery_test.go`, with a mutant for each clause. The tests of `WaitForRelease` in `skip_test.go` looked for a skip, which no longer shows a remaining lock. They now look for its conflict.

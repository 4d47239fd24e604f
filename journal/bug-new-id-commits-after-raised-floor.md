# An ID below an acknowledged floor committed

**Found by** the model-labelled tester of the retention fixes. With round trips of 100 ms, 539 of 540 bookings with new, old-dated IDs committed right after `RaiseFloor` had returned.

**Cause.** A shard compared an ID only with its applied floor, and a coordinator acknowledges a commit before the shards apply it.

No freed ID could take effect twice, however long a partition delays the outcome. A deletion reads the floor under a lock at the ID's own shard, which a prepared or in-doubt raise excludes,
and the shard's log has the floor before the deletion. That is by reading; the tester saw no such case either.

**Fix.** The leader also compares the ID with the floor's pending writes, and with its committed value in memory. A raise may still abort, so the answer is `conflict`, which records nothing.

**Cost.** One more cache lookup for each new UUIDv7 record. An ID below a rising floor gets `conflict` until the raise has ended at its shard.

**Test.** `TestInsertIgnoresPendingFloor`, with a mutant, has a prepared raise, a change of leader, and a commit that is not yet applied.

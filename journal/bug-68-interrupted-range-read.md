# Damage to one replica stops another, intact shard

**Found by** the model-labelled storage tester. After one flipped bit in a table of another replica, a shard with a running range read accepted nothing for the
60 s observed. Its leader kept its followers, and `status` was healthy.

**Cause.** The store reopens Pebble to set a table aside, which ends every iterator with `ErrInterrupted`. A range read passed that to `Leader.reportFailure`.
That ended the lease for the term, and assumed that the host had seen damage of the same group and would end the leadership.

**Fix.** A range read discards what the interrupted iterator has returned, and opens a new one. Independently, the engine checks its shards' leaders every 100 ms,
logs a failed one and ends its term, whatever the error was. The node is not ready in between.

**Twins examined.** `ErrDamaged` from a table that a compaction has replaced had the same effect, and now causes an election. Three reads of a first key took an
interruption for "no key" or for a failed salvage: see [the snapshot keys](suspicion-11-abandoned-snapshot-keys.md). Views, index reads, timer bounds, digests and
snapshot transfers fail once or start again.

**Rejected.** Reporting each iterator's `ErrDamaged` to its group would copy a whole intact checkpoint after an error in a replaced table. A leader without a lease
does not count as degraded in general, because each handover and election passes through that state.

**Cost.** One `TryLock` of an executor's mutex for each led shard in 100 ms.

**Tests.** `TestInterruptedRangeReadOmitsRecords` in `internal/engine/shard` and `TestFailedLeaderKeepsItsTerm` in `internal/simulation`, each with its mutant.

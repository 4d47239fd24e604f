# A late nested call expired its transaction

**Found by** a model-labelled audit. [An earlier entry](suspicion-19-renewed-transactions-expire.md) has two failed attempts.

**Symptom.** A call ran for 2.6 s, wrote at another shard and replied. Its transaction expired unless a round reached that shard within the remaining 0.4 s.

**Cause.** A nested call had the release time of the outer call, however late it began.

**Fix.** While a call is slow, the root grants it a new release time in each period, and the callee passes it to its running calls (`activity/grant.go`). Later nested calls carry it.
The reply then lists the lowest release time for each shard, and the root counts that in place of the call's. Earlier locks still need the rounds, which have had time to reach them.

**Why it is safe.** A later release time only keeps a lock longer, and the root counts no more than each call carried. A grant is what the root could give a call of its own at that moment, so the cleanup bound holds.
`test/model/grant_test.go` finds no violation, and one for each of its three omitted clauses.

**Rejected, by reasoning.** One release time for the whole reply. It would be that of the call's first lock, and gain nothing.

**Cost.** Two messages have a new field. A slow call of a procedure gets one more message in each period: after 0.5 s in an interactive transaction, and after 2 s in a one-shot one. Other replies have the same bytes as before.

**Tests.** `TestLastNestedCallExpiresOneShotTransaction` and `TestLastNestedCallExpiresRenewedTransaction` were expected failures. The first has a mutant, as have `TestGrantMissesRunningNestedCall`,
`TestGrantCoversEarlierLock` and `TestNestedCallOutlastsCleanupBound`. `TestLateCallBlamesShard` had used this bug to keep its root's quiesce time low, and now takes that lock before the grant.

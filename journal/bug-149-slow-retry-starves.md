# Overlapping holds starved slow retries

**Found by** model-labelled testers of the engine. [An earlier entry](bug-70-expiry-starved-by-holds.md) has the first attempts.

**Symptom.** A transaction that reached its record 8 s into each attempt got `conflict` in its retry too. So did a timer while 256 older ones stayed blocked.

**Cause.** A claim lasted at most 5 s, because the shard could not tell a slow claimant from a dead one. Only the 256 oldest blocked timers retried within that time.

**Fix for slow attempts.** Before a claim expires, the shard asks the node of the refused attempt's coordinator whether a retry of that age runs. The answer has the release time that a lock of the retry would get,
so the cleanup bound holds for the claim as for a lock. Renewals end after twice the claimant's age at the refusal, because a retry may stay open as a hold and never return to the record.
A claim only delays other transactions, so no rule about safety changes.

**Fix for timers.** The 256 slots rotate. A timer keeps its rank for one turn and then ranks last. Turns last 10 s times 1, 2, 1, 4 and so on, so some outlast any hold, while most stay short.

**Rejected, by reasoning.**

- Letting a returning claimant wait for the holds. One-shot work would keep its other locks meanwhile, and holds above 1.5 s would still starve it.
- Sending the claimed keys to the client, for the next attempt to renew. That changes the public API, and an error of a nested call has no key.
- Asking only the coordinator. Attempts rotate among the coordinators of a node, so the set of running retries belongs to the node.
- Renewing the claims of timers that wait for their next attempt. The service does not learn of a cancel until that attempt, so the claim would outlive its timer.

**Cost.** Two message kinds. A claim without a new attempt causes up to four queries. A retry takes one mutex of its node every 500 ms. Younger holds of a claimed record now wait or fail for as long as the slow retry runs.

**Tests.** `TestSlowRetryStarves`, `TestRenewedClaimOutlivesRetry`, `TestOpenRetryKeepsUnusedClaim` and `TestBlockedOlderTimersStarveYoungerOne`, each with a mutant.

## A silent client: no fix exists

One-shot work neither waits for a hold nor aborts it. So a retry succeeds only if the shard has refused new holds for the length of one hold before it arrives.
Until then, a client that pauses has sent exactly the messages of one that has vanished, whose claim must end within the cleanup bound.
`TestClaimExpiresInEveryLongRetryCycle` remains an expected failure, as `slow-retry-starves`.

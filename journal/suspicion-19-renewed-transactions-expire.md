# Renewed transactions expire

**Found by** a model-labelled audit of the manual and the journal.

**Verdict.** Two causes are fixed, and one did not reproduce.

## During a restoration: fixed

**Cause.** A new leader dropped extension rounds until it had restored every lock. One large transaction could thus expire all others of its shard.

**Fix.** The leader restores all headers first, and from then on applies, logs and acknowledges rounds. Neither a round nor a timer ends a transaction whose locks are incomplete,
and the failures in a round are applied after those locks. Raising only the cohort's release time was rejected, because it would extend transactions that have left.

**Cost.** No format changes. Rounds still wait for the headers, whose number is that of the transactions.

**Tests.** `TestRestorationExpiresRenewedTransaction` and `internal/engine/shard/restore_test.go`, each with a mutant. 500 fresh simulator seeds passed. The bug was not shown on real processes.

## After a late call: fixed

With eight nodes on one core, 23 of 19,819 and 90 of 5,124 holds expired at their quiesce times. In the first run's sampled log lines all were under 5 s old.

The root learns of a nested call's locks from the reply. If that comes late, the first round has only the rest of the deadline, whatever the client renews.
That this caused the losses above is an inference from their ages. That run was not repeated.

**Fix.** An interactive root enrols at the shards of a slow call while it runs, and the callee reports those of its nested calls (`activity/latecall.go`, `callstatus.go`). That cannot cover a nested call just before the reply.
So a reply after half the deadline waits for its shards' acknowledgements, and otherwise only the call times out.

**Rejected, by reasoning.** Marking these calls as tracked, like long-running ones. A handover fails tracked calls, so rolling restarts would abort holds again, and each round would list every hold.

**A hazard of the fix.** Such a shard does not hold the quiesce time back, so it can drop the member and then acknowledge delayed rounds. The root therefore enrols again once the acknowledged release time has passed.

**A regression.** The model-labelled tester of the engine fixes saw a timely reply wait until the call's own timeout. A call whose timeout leaves a period is now exempt (`TestTimelyReplyTimesOut`).
Its transaction still expires if the first round to its last nested call's shard takes longer than the rest of the deadline.

**Cost.** One message of cluster version 6. A late reply may wait for one more round trip and 0.1 s. A one-shot root can still expire after a late call, and is then retried.

**Tests.** `TestRenewedTransactionOutlastsItsLateCall`, and with mutants `TestLateReplyExpiresRenewedTransaction` and `TestExpiredEarlyMembershipCounts`.

## Near the limit of open transactions: not reproduced

149,900 transactions stayed open with and without a failover, in one run each on 16 shared cores, before the fix. Three cores were not tried.

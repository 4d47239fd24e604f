# Renewed transactions expire

**Found by** a model-labelled audit of the manual and the journal.

**Verdict.** Three causes are fixed, one is open, and one did not reproduce.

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

**Cost.** One message of cluster version 6. A late reply may wait for one more round trip and 0.1 s.

**Tests.** `TestRenewedTransactionOutlastsItsLateCall`, and with mutants `TestLateReplyExpiresRenewedTransaction` and `TestExpiredEarlyMembershipCounts`.

## A one-shot root after a late call: fixed

**Cause.** Only an interactive root enrolled before the reply.

**Fix.** A one-shot root does so too, and its callees report their shards, after two thirds of the deadline. It defers no reply, because it may commit at once and then needs no round.
A root of an earlier release only ends its period on such a report.

**Cost.** A timer for each called procedure that waits or calls, and rounds for calls above 2 s. No format changes.

**Test.** `TestLateReplyExpiresOneShotTransaction`, with a mutant. The bug was not shown on real processes.

## A first use of a shard just before the reply

[A later change](bug-159-late-nested-call-expires.md) has fixed this.

That lock has the release time of the outer call, so the first round has only the rest of the deadline. This concerns the replies that are not deferred: those to a one-shot root, and the exempt ones.

**Attempt.** Deferring the exempt ones caused the regression above. By reasoning, the remaining way is a later release time for the nested call. The root would have to grant it, to keep the cleanup bound,
and a reply would need a release time for each shard. That change of two messages was not built.

A second attempt let the callee give its nested call a release time of one deadline from then, without a grant. Both tests still failed, because the root knows only the release time of the outer call.
It was undone: by reasoning, the lock of an aborted transaction could then last two deadlines, which breaks the cleanup bound.

**Tests.** `TestLastNestedCallExpiresOneShotTransaction` and `TestLastNestedCallExpiresRenewedTransaction`, expected to fail as `late-nested-call-expires`.

## Near the limit of open transactions: not reproduced

149,900 transactions stayed open with and without a failover, in one run each on 16 shared cores, before the fix. Three cores were not tried.

# Renewed transactions expire

**Found by** a model-labelled audit of the manual and the journal.

**Verdict.** One cause is fixed, one is open, and one did not reproduce.

## During a restoration: fixed

**Cause.** A new leader dropped extension rounds until it had restored every lock. One large transaction could thus expire all others of its shard.

**Fix.** The leader restores all headers first, and from then on applies, logs and acknowledges rounds. Neither a round nor a timer ends a transaction whose locks are incomplete,
and the failures in a round are applied after those locks. Raising only the cohort's release time was rejected, because it would extend transactions that have left.

**Cost.** No format changes. Rounds still wait for the headers, whose number is that of the transactions.

**Tests.** `TestRestorationExpiresRenewedTransaction` and `internal/engine/shard/restore_test.go`, each with a mutant. 500 fresh simulator seeds passed. The bug was not shown on real processes.

## After a late call: open

With eight nodes on one core, 23 of 19,819 and 90 of 5,124 holds expired at their quiesce times. In the first run's sampled log lines all were under 5 s old.

The root learns of a nested call's locks from the reply. If that comes late, the first round has only the rest of the deadline, whatever the client renews.
`TestRenewedTransactionOutlastsItsLateCall` shows that mechanism, as the expected failure `late-call-expires-transaction`. That it caused the losses above is an inference from their ages.
The client gets `expired`, and no commit is lost. No fix was tried. A long-running call is extended while it runs, at the cost of more log records.

## Near the limit of open transactions: not reproduced

149,900 transactions stayed open with and without a failover, in one run each on 16 shared cores, before the fix. Three cores were not tried.

# A small `skew-bound` let locks outlast the cleanup bound

**Found by** the model-labelled tester of the engine.

**Symptom.** With `skew-bound = "250ms"`, the lock of a vanished client lasted 4.2 s after its last renewal, against a bound of 3.25 s. Its coordinator was cut off just before the abort.

**Cause.** Rounds extend a transaction for at least three periods after a renewal, and each round granted a whole deadline. The sum ignored the skew bound.

**Fix.** `Settings.getHybridPolicy` divides the bound, less a margin, between the time of the extension and what a round grants. With 250 ms those are 1.05 s and 2.1 s.
A call still gets a whole deadline, but never a later release time than the last round. The default settings give the same times as before. No rule about safety depends on the value that a round carries.

**Rejected, by reasoning.**

- A shorter `cohort-period`. The extension would end before a round's acknowledgement could return over a wide-area link, so renewed holds would expire.
- Refusing the setting. Existing clusters would not start.
- A round that grants the lowest limit of its members. A member that joins inherits the cohort's release time, which may already be higher.

**Cost.** With such a setting a hold tolerates a shorter outage of its shard, and a renewal in the last part of the deadline can come too late. Some of that is unavoidable: a renewal just before the deadline has only the skew bound in which to reach the shards.

**Tests.** `TestSmallSkewBoundLimitsCleanup` failed in all 12 cases before the fix, and has a mutant. `TestRenewedHoldSurvivesFailoverWithSmallSkewBound` checks the cost.

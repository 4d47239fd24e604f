# The lock table's property test once failed with another escrow bound

**Source.** [An earlier check](independent-check.md), whose output was not kept. The differing bound was not reproduced: not in three runs of the previous table, of about 175,000 cases
together, and not in over 360,000 cases of the new one.

**Found instead**, by that property test. All three runs ended with "waiters could proceed and were not woken", after 400, 36,590 and 138,206 cases. So
the test failed about once in 600 ordinary runs.

**Cause.** A one-shot decrease gets a conflict once only an open interactive transaction can decide it. A retry skipped every decrease behind an older one that stayed queued, so
such a waiter got its conflict late or at its timeout. No result was wrong.

**Fix.** The retry also visits the decreases that may be refused.

**Cost.** Beside a hold, a retry may visit more waiters.

**Test.** `TestRefusalReachesDecreaseBehindBlockedDecrease` in `internal/engine/lock`.

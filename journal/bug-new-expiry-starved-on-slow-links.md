# Holds kept a reservation from expiring on wide-area links

**Found by** the model-labelled tester of the freight fixes.

**Symptom.** At round trips of 150 ms, reservations were still `RESERVED` 45 s after their deadline, despite the fix of B70.

**Cause.** A claim lasted 1 s, and about five round trips and a delay of 0.4 s lay between two refusals. So it lapsed in each cycle.

**Fix.** A claim lasts half its transaction's age, from 1 s to 5 s. A retry keeps its age, so the claim grows until it covers the cycle.

**Twins.** `Cancel`, `Amend` and every other retried writer use the same claim. A cycle above 5 s can [still starve](bug-70-expiry-starved-by-holds.md).

**Cost.** An old claimant that gives up delays younger interactive transactions by up to 5 s instead of 1 s.

**Test.** `TestClaimExpiresBetweenSlowAttempts`. The lock table's property test now waits for the longest claim before it expects an empty table.

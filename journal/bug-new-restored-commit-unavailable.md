# `Commit` of a restored, committed hold got `unavailable`

**Found by** the model-labelled tester of the membership fixes, for 6 of 9 holds on real processes.

**How it showed.** A backup was restored into a cluster of version 4 with fewer shards. Go's `Commit` of a committed hold ended with `unavailable`, and `Renew` reported it as open.

**Cause.** At version 4, every handle counted as the cluster's own, so the gateway took its unknown coordinator for one of a newly added site.

**Fix.** A handle without the instance's checksum gets `outcome_unknown` for an unknown coordinator at every version. Requests without a handle are unchanged.

**Cost.** At version 4, a handle that 9e281f6 issued at a new site gets `outcome_unknown` in place of a retryable error from a node that has not learned of that site. It does so after the upgrade too.

**Test.** `TestForeignHandleNamesNoCoordinator` now also runs at version 4, where it fails without the fix.

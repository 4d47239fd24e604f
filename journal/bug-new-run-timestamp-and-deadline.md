# `Run` ignored a recorded error's timestamp, and overflowed a distant deadline

**Found by** the model-labelled core tester, by reading. Neither was shown on real processes.

**Cause.** Only a success raised the client's lower bound for snapshots. A margin was added to a duration that saturates at 292 years, so the timeout became
negative, which a node refuses.

**Fix.** A recorded error raises the bound too, and the sum saturates.

**Tests.** `TestSnapshotFollowsRecordedError` and `TestDistantDeadlineGivesPositiveTimeout` fail without the fix.

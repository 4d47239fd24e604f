# Overlapping holds kept a reservation from expiring

**Found by** the model-labelled freight tester.

**Symptom.** Holds of 0.4 s listed a reserved window first, and so read it. The reservation was still `RESERVED` 45 s after its deadline.

**Cause.** Each attempt of a timer was the youngest transaction, which leaves no claim. Its retry delay also grew beyond the claim's second.

**Fix.** A timer's retries keep the age of its first attempt, and follow a conflict after 0.4 s (`timerservice/fire.go`).

**Failed attempt, and a twin.** That alone failed a test with three windows: no expiry in 60 s. A claim ended when its record was granted. The attempt was then refused at the next window and aborted,
and readers took the first one again. A `Cancel` or any other retried transaction had the same fault. The claim of a write now lasts until the commit, or for 1 s after the last attempt (`lock/claim.go`).

**Cost.** A claimant that gives up after a grant delays younger interactive transactions by up to 1 s. A timer behind a long hold runs every 0.4 s. Above 256 such timers at a node, the others back off as before.

**Tests.** `TestExpiryPrecedesLaterReaders` in `freight`, `TestTimerRetryLosesAge` and `TestClaimEndsBeforeCommit`.

## A retry cycle above 5 s

**Cause.** A claim lasted at most 5 s, so it expired between any two attempts of a slower retrier, such as a timer beyond those 256.

**Fix.** A shard remembers its last 16,384 expired claims. A claimant that returns gets one for 1.5 times the observed interval, up to a minute.

**Rejected, by reasoning.** A higher limit for every old transaction would let one refusal of a long hold block a record for that long.

**Cost.** A slow retrier that gives up delays younger interactive transactions for as long. Attempts more than a minute apart keep no position.

**Test.** `TestClaimExpiresInEveryLongRetryCycle`, with its mutant. This case was not run on real processes.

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

[A later change](bug-149-slow-retry-starves.md) has fixed most of this.

**Cause.** A claim lasted at most 5 s, so it expired between any two attempts of a slower retrier, such as a timer beyond those 256.

**Failed attempt.** In d292637 a claimant that returned after its claim had expired got one for 1.5 times that interval, up to a minute. The model-labelled tester of the engine fixes showed that one late retry
that then gave up blocked every hold of a free window for 45 s. That breaks the cleanup bound, as any claim above 5 s would, so it was undone.

**Partial fix.** The 256 slots went to whichever timer asked first, so later timers could keep an older one out for ever. An older timer now replaces the youngest
(`timerservice/conflict.go`, `TestYoungerTimersStarveOlderOne`). That matches the claims, of which a record keeps only the oldest.

**Rejected, by reasoning.** With no claim, a slow retry finds the record held, so it must wait for the holds or abort them. The manual rules out both for one-shot work.
A wait would also end after 1.5 s, and a queued writer beside a hold makes the record refuse every other one-shot `Add`, which a claim does not.

**Test.** `TestClaimExpiresInEveryLongRetryCycle`, expected to fail as `slow-retry-starves`.

# `GetOutcome` did not renew, although the manual said that every request does

**Found by** the model-labelled history tester.

**How it showed.** A client sent only `GetOutcome`, twice a second, and its `Commit` after 4 s got `expired`.

**Cause.** The manual was wrong. The engine exempts `GetOutcome` on purpose.

**Resolution: the promise is withdrawn.** A service that polls for the outcome of a dead client's transaction would otherwise keep it open, with its locks, for ever, and would never get
its answer. That contradicts the cleanup bound. The manual and `transaction.proto` now state the exception.

**Test.** `TestPollingKeepsAbandonedLocks`, whose mutant is the behaviour that the manual had promised.

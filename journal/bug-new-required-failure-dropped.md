# Three more ways to commit after a required failure

**Found by** the model-labelled tester of the core fixes. A write committed after a required operation had failed (1) in an alternative of a `CallFirst` whose
context then ended, (2) in a running remote call that was then cancelled, and (3) at the client of a session whose handle another client then committed. The
first was a regression of the fix for [a loser's failure](suspicion-01-required-in-alternative.md).

**Cause.** (1) An interrupted selector passed on nothing. (2) The failure travels only in the reply, which a revoked call never delivers. (3) Only a resumed
session aborted, not one that had given out its handle.

**Fix.** (1) A selector passes the failure on whenever it has no winner. (3) Any shared session aborts.

(2) was [fixed later](bug-04-required-error.md#a-cancelled-call-hid-the-failure). A message to the caller at the moment of the failure would only narrow the race. Waiting for the reply contradicts the promise that a commit
never waits for a cancelled call. So the callee withholds the error until the root has acknowledged the failure, which takes two new
messages and a round trip.

**Tests.** `TestInterruptedSelectorDropsRequiredFailure` and `TestRequiredErrorOfResumedSession` fail without the fix.

# Blocked timers delayed the slow timers of other procedures

**Found by** a model-labelled tester. [An earlier entry](suspicion-24-tombstone-and-blocked-timers.md) has the first fixes.

**Symptom.** Beside 3,000 blocked timers, one that needed 3 s committed after 24 s.

**Cause.** All procedures shared the slots for attempts of 30 s, and further attempts got 2 s.

**Fix.** Each procedure may always run 64 attempts of 30 s (`timerservice/quota.go`). The pass that overtakes blocked retries also selects the timers that this allows.

**Rejected, by reasoning.** Dividing the 1,024 slots among the procedures. A procedure would lose slots that no other uses, or would have to return them by cancelling attempts that may be about to commit.

**Cost.** Up to 64 more running transactions for each procedure, and one more mutex for each attempt.

**Tests.** `TestBlockedProcedureDelaysSlowTimerOfAnother` and `TestFailedSlowTimerIgnoresFreeQuota`, each with a mutant.

## Within one procedure: no fix exists

For its first `d` seconds, a timer that needs `d` looks like each of the `n` that block. The service does not interpret inputs, so for any order there is a backlog in which the slow timer comes last.
With `k` slots it then waits at least `n * d / k`. Only unbounded slots avoid that, and timers would then take the memory and the transactions that clients need. A timer that is late is still safe.
`TestSlowTimerWaitsBehindBlockedTimers` remains an expected failure.

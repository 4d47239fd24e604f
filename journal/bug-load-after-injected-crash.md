# A restarted node seemed to use 5.5 cores

**Found** by a model-labelled run of `site-outage` on 40 machines. Its report gave the restarted node 5.5 of 7 cores, and we first looked for an expensive catch-up. The machine's own samples showed about 2.3.

**Cause.** An injected crash replaces the process with `execve`. The kernel keeps its processor time and disk writes, but the uptime starts at 0, so the report divided the whole run's usage by 13 s.

**Fix.** `GetLoad` subtracts the usage that the process had at its start. The totals for each booking come from the node's status, and were right.

**Test.** `TestInjectedCrashRestartsTheNodeWithoutAShutdown` requires that the usage before and since the crash fits into the process's total. Without the fix they were 0.28 and 0.54 s of 0.55.

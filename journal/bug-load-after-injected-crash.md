# A restarted node seemed to use 5.5 cores

**Found** by a model-labelled run of `site-outage` on 40 machines. Its report gave the restarted node 5.5 of 7 cores, and we first looked for an expensive catch-up. The machine's own samples showed about 2.3.

**Cause.** An injected crash replaces the process with `execve`. The kernel keeps its processor time and disk writes, but the uptime starts at 0, so the report divided the whole run's usage by 13 s.

**A second symptom.** After an outage of 36 nodes, a report said that extensions were 138242578538338% of the messages. The benchmark told processes apart by their PID, which `execve` keeps too, so its totals fell and a difference wrapped around.
We had looked at that code during the first fix, and wrongly judged it right because its processor time was.

**Fix.** A node subtracts the usage that its process had at the start. The benchmark adds up each figure's increases, and takes a lower uptime or value for a restart.

**Test.** `TestInjectedCrashRestartsTheNodeWithoutAShutdown` requires that the usage before and since the crash fits into the process's total. Without the fix they were 0.28 and 0.54 s of 0.55.
`TestTotalsContinueAcrossRestarts` covers the totals.

# Elections at the limits

**Found by** `go test ./test/limits -full`, which failed for spinning procedures and at the limit of streams.

**Verdict.** Fixed for spinning procedures. The elections under large requests did not reproduce, and nothing was changed for them.

**How it showed.** 2 elections in each of two runs of `spinning`. The first guess was a late heartbeat. The logs showed a handover and its return: the node had declared itself slow.
It also offloaded the runaway procedure, so that all four nodes spun.

**Cause.** A node added processors only above four spinning tasks for each, counting those that it had added. After the first growth, later tasks thus kept the loop late.
And the refusal of a runaway procedure needed a second of saturation, during which its clients started further runs.

**Fix.** Processors are added whenever spinning tasks occupy all of them for two samples, up to 128. Tasks that queue for their executor do not count. The refusal needs two samples.

**Cost.** A node stops the world more often to change `GOMAXPROCS`. Its effect on goodput was not measured.

**Tests.** `TestSpinningTasksLeaveOneProcessorFree`. The unchanged `TestRunawayProcedures -full` then had no election in three runs of three, on 16 shared cores.

**Not reproduced.** `streams` passed three times, once with a failover, and the 300 largest quotes twice, all before the fix. Fewer cores and large range pages were not tried.

**Stricter tests.** The cases share one cluster again, and without a failover they repeat nothing. `connections` also requires that health checks give way at the limit.

**A later run** of `-full`, at a load average of about 30 on 32 cores, exceeded the count of elections in `fan-out` and in two cases with a failover. The logs show handovers of a node that
had declared itself slow, and their return. Every request had its expected result. It was not repeated on an idle machine.

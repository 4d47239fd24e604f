# Open scans stopped the timers of a shard

**Found by** a model-labelled tester, by reading. With 256 open views, a shard also refused the scan of the timer service.

**Cause.** All views shared one limit on their count and one on their bytes.

**Fix.** Views of the timers' key space count separately, so the bound on their memory doubles.

**Tests.** `TestOpenScansDoNotRefuseTimerScan`.

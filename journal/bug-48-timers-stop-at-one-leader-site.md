# No timer fired while one site led every first shard

**Found by** the model-labelled field tester.

**Symptom.** With one site down and another's leaderships moved away, reservations neither expired nor could be confirmed. The timer metrics stayed 0.

**Cause.** A site's clock was read by a call to its first shard, whose leader can be anywhere. The lag was computed from the last time that had been read.

**Fix.** A query goes to a node of each site, and after 100 ms without an answer to its next node ([bug-45](bug-45-two-wrong-clocks.md)). A failed reading counts in `timer_failures_total`, is logged once a minute,
and makes `timer_lag_seconds` follow the local wall clock.

**Rejected, by reading.** A snapshot forwarded to the node needs no new message, but a node that has restarted beside a stopped peer refuses a stale snapshot, and a fresh one queries every coordinator.

**Cost.** The query belongs to cluster version 5. Until the upgrade is finalized, such a placement still stops timers, and shows in the metrics.

**Tests.** In `TestClusterTimeFollowsMinority`, two of the four correct sites lead nothing. `TestUnreadableTimeShowsInStatistics` checks the metrics.

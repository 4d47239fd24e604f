# A paused leader conflicts after a lossless recovery

**Found by** the model-labelled tester of the consensus fixes, in 7 of 7 runs on real processes. ed2b799 has it too. **Open,** as `paused-leader-false-conflict`; no fix has been tried.

**How it shows.** Of four nodes, a leader is paused, `recover` runs, and the spare node becomes a voter. When the leader resumes, its groups stop with "has other commits".
An operator who believed that and kept the resumed node lost 27 of 130 bookings.

**Cause, from reading.** `hasServedWithout` measures the time since the last service with the host's clock, which omits a pause, and takes the unknown new voter for one that was cut off.
Left to try: measure the age of the last service that a quorum acknowledged on a clock that includes pauses.

**Test.** The expected failure `TestPausedLeaderConflicts` in internal/consensus.

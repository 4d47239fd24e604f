# A paused leader conflicts after a lossless recovery

**Found by** the model-labelled tester of the consensus fixes, in 7 of 7 runs on real processes. ed2b799 has it too.

**How it shows.** Of four nodes, a leader is paused, `recover` runs, and the spare node becomes a voter. When the leader resumes, its groups stop with "has other commits".
An operator who believed that and kept the resumed node lost 27 of 130 bookings.

**Cause.** `hasServedWithout` measured the time since the last service with the host's clock, which omits a pause, and took the unknown new voter for one that was cut off.

**Fix.** An unknown voter counts only if no voter is known. A pause erases the time of the last service, which counts again only after the leader's next quorum check (`consensus/pause.go`).

**Twin.** A resumed leader dated a proposal that could never commit. It now dates its entries when the first one commits, and applies it once that date is durable.
A resignation after each pause was rejected by argument: a stall of a whole machine would abort every open transaction.

**Cost.** The first commit after a pause of over 500 ms waits for one more sync.

**Tests.** `TestPausedLeaderConflicts`, `TestServiceBeforePauseConflicts`, `TestProposalAfterPauseConflicts` and `TestPauseHidesCommit` in internal/consensus, the last three with mutants. The tester's script passes in 2 of 2 runs.

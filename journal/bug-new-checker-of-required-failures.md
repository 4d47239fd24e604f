# The simulator rejects a right failure of a required Add

**Found by** the simulator, on a fresh seed: "no state during a required Add explains its failure".

**Cause.** The checker was wrong, not the engine. The counter was 4. A take of 3 committed, and a required take of 2 then failed. A take of 1 was decided after that failure, by another
coordinator, with a timestamp 10 µs below that of the 3. `Add`s commute, so that is legal. The checker tried only prefixes of the timestamp order, and stopped at the first later decision.

**Fix.** It omits the `Add`s of later decisions and goes on. As before, only commits that were decided before the failure can explain it.

**Test.** `TestCheckExplainsRequiredFailureOnlyByEarlierDecisions` in `internal/simulation/history` has the history, and one that only the later decision would explain.

# Cursors and clients kept timestamps that a forced recovery had taken back

**Found by** model-labelled tests of real processes.

**How it showed.** After a recovery from a node that had been down for 15 s, a consumer's cursor returned empty pages, and missed 15 of 20 new bookings. A running Go or TypeScript client
got no quote, because it sent its highest timestamp as the minimum.

**Cause.** The clock continues from the remaining logs. A cursor named only the instance, and a client nothing.

**Fix.**

- A cursor has the nonce of its generation in place of the instance's. Both are equal in generation 0, so the format and stored cursors stay valid. Each coordinator logs its closed timestamp
  at the start of a generation, and refuses an earlier generation's cursor above it, or one of a generation that it does not continue.
- A response has the counter of its node's generation: for Go in a field that such responses did not use, and otherwise in a header. A client forgets its timestamp when the counter rises, and repeats a snapshot that it had bounded by the old one.

**Options not taken.** Refusing every cursor of another generation is one line. It would stop all consumers after a recovery that lost nothing, and after the upgrade of a cluster that was ever recovered.
The coordinators' records of losses depend on what the plan has inferred, and name no generation. A clock that jumps at each recovery would also cover timestamps that programs save themselves,
but nothing bounds the readings of the lost nodes, and a jump expires the feed's changes.

**Cost.** 17 bytes in each coordinator's checkpoint for each recovery. A client's first snapshot may wait 1 s for its refusal. In a recovered cluster a node allocates one more closure for each request.
A cursor that is idle across a recovery and the later addition of a coordinator is refused without need. An explicit `afterTimestamp` or `minTimestamp` still names no generation, which [a step of the clock](bug-saved-timestamp-skips-new-commits.md) later made harmless.

**Tests.** `TestCursorPassesRecoveredCommits` and `TestClientWaitsForLostTimestamp`, each with a mutant, and `generation.test.ts`.

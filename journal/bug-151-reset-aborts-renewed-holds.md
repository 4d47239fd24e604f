# A reset connection aborted renewed holds

**Found by** the model-labelled tester of the engine.

**Symptom.** A coordinator's leader was cut off for 0.7 s, and the end of the cut reset its connections. Every renewed hold aborted, although a pause of the same length aborts none.

**Cause.** The interim leader took a missing connection for the end of the owner's process, and revoked the term at once.

**Fix.** It now needs a refused connection attempt, which the transport already records for the choice of witnesses. Otherwise it waits for its second.
The model of rule N8 lets an interim leader revoke at any time, so it covers the change.

**Rejected, by reasoning.** Always waiting would add 1 s to the cleanup after each crash. A fixed delay after the reset would fail if the cut outlasts it.

**Cost.** If a crashed process leaves no port that refuses, as behind a proxy, its locks last 1 s longer, like those of a silent machine. A firewall that rejects connections still looks like a crash.

**Tests.** `TestRenewedHoldSurvivesConnectionReset` was an expected failure, and now has a mutant. `TestDeadOwnerIsAwaited` checks that a crash costs no wait.

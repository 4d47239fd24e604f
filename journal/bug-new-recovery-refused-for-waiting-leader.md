# A forced recovery is refused for a leader that waits for a lost node

**Found by** the simulator's regression seed 900271748 without the tag `invariants`, after a change of the timing of repairs. Two of a shard's three voters got other disks,
and a third node stayed down. The remaining voter was elected and never served, and each forced recovery failed with "has a leader that serves".

**Cause.** After the restart of a quorum, a leader waits for every node. `ForceRecovery` recognized a waiting leader only by `NeedsEvidence`, which was false
on the voter that had not restarted.

**Fix.** A leader that awaits a witness does not count as serving. No cost.

**Test.** That seed in `TestRegressionSeeds` timed out without the fix. A later change of timing may take the seed past this state.

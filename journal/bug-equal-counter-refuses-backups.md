# A destination refused the backups of a side with the same counter

**Found by** a model-labelled test of real processes.

**Symptom.** One side was recovered, backed up and lost. The other side was then recovered without knowing of it, and got the same counter. Each scheduled `backup` to the old path exited with 2.

**Cause.** A header had to have a higher counter to succeed one of another generation. No [reservation](bug-142-returning-node-stops-cluster.md) can help, because the two commands share no node.

**Fix.** Of two generations with one counter, the backup that began later counts as later. It has not every commit of the other, so the replaced file keeps a second name, as after any recovery.

**Cost.** While both sides run and back up to one path, they replace each other's file. Every replaced file is kept, and `restore` takes the last one. The order rests on the clocks of the machines that run `backup`.

**Not changed.** A continuous backup still refuses. Both sides have its job, so they would write the same numbers at once. A side with a lower counter is refused too, because it is usually the one that a recovery left out.

**Test.** `TestSuccessorWithEqualGenerationCounter`, which was expected to fail.

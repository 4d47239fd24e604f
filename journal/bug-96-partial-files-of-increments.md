# Killed incremental backups left their partial files

**Found by** the model-labelled backup tester.

**Symptom.** Three partial files of killed commands remained after two complete backups.

**Cause.** A writer removed only the partial files of its own target, and each increment has a random name.

**Fix.** `backup --incremental` removes the unlocked partial files of every name of a chain.

**Twins.** An empty partial file was never removed, because its writer might not have locked it yet, and a small increment is empty until its end. A writer now checks after its lock
that its file still exists, so any unlocked one can go.

**Cost.** None.

**Test.** `TestIncrementKeepsAbandonedFiles`.

# A record was skipped for a holder that could only abort

**Found by** a model-labelled review of the code. A simulated scenario reproduced it.

**How it showed.** After a required operation of an open transaction had failed, `SkipLocked` still skipped its records, which were free under every outcome.

**Cause.** The [confirmation](bug-39-skip-of-free-window.md) asked only whether the root was running.

**Fix.** A root with a required failure confirms no skip, so the operation waits or conflicts.

**Test.** `TestSkipOfHolderThatCannotCommit` fails without the fix, and has a mutant.

# Slow siblings in a called procedure deadlocked in every retry

**Found by** the model-labelled audit of the journal. A child that takes over half a deadline between its read and its write loses its turn, and deadlocks with
its sibling again. It was reproduced on whole engines in the deterministic harness.

**Cause.** Only the root's node counted deadlocks, so only a root doubled that time.

**Fix.** The node that hosts the siblings' parent counts them too. An exempt child also keeps the order among its own children. Siblings that together outlast
the deadline still need a long-running call.

**Tests.** `TestSlowSiblingsOfCallDeadlockAgain`, with its mutant.

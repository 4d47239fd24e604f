# Writes of a failed child commit

**Found by** the model-labelled nesting tester. A transaction read a range, a child wrote 40,000 records in it and failed, and the parent committed
while other transactions tried to write in the range. 25 to 128 of the child's writes were committed. No fault was needed.

**Cause.** A failure that exceeds the step budget is applied by a sweep. Each caller had to apply the known failures before it added an entry to a
holder, and `grantImpliedLock` did not. `appendEntry` then saw that the child had settled and passed its write to the parent, where no failure covers it.

**Fix.** The function that adds an entry applies the known failures itself, whether or not a sweep is pending. An entry changes its owner in
one function, `passToAncestor`, which asserts that no known failure still applies to it.

**Twins examined.** `Add` and an aborted child had the same fault, and the test has both. Restoration and the promotion of slots use the same function.
A commit applies the failures of its decision, and `findBlockingRead` checks the failures itself.

**Rejected.** Applying the failures in `grantImpliedLock` alone fixes this trigger and keeps the convention. Applying them only during a sweep would let a
log of an earlier release reach the assertion at every new leader, if it has a grant after its owner's failure.

**Cost.** One search of the transaction's facts for each entry that a grant meets. No change of format. Values that the bug has committed cannot be told from others.

**Test.** `TestParentInheritsUnsweptWrite` in `internal/engine/lock`, with the mutant `parent-inherits-unswept-write`.

**Simulator.** It had passed 14,633 seeds with the bug, because a first access must fall into a sweep of a few steps. The *undo probe* now aims accesses at that moment. With the
mutant, 11 of the first 37 seeds fail. A first probe, whose parent was the root, found nothing in 100 seeds: the shard learned that the child had settled only after the sweep.

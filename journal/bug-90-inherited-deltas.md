# Adds that are in bounds under every outcome wait or fail

**Found by** the model-labelled locks and nesting testers. A root's take after its own refund conflicted with a hold. Two alternatives waited for each other because of their
root's floor. A take and a refund on a counter at `math.MaxInt64` gave `invalid_argument`.

**Cause.** A holder summed its deltas by sign, as if a child's could commit without its parent's. An `Add` also had to keep the results of its ancestors true if it preceded them,
which no serial order needs.

**Fix.** The totals of the [tree of entries](bug-61-parallel-adds-stall-shard.md) are the lowest and the highest sum that the tree's outcomes allow, and the bounds that concurrent
subtrees give each other. An `Add` protects only concurrent entries.

**Rejected, by reasoning.** Leaving inherited entries out of the old sum of bounds is unsafe: such an entry may be the only one that carries a running sibling's bound.

**Settlements of an open transaction.** Others saw one only after the holder's next access to the record. An `Add` now applies those that the shard knows, for the record's first eight holders
(`TestAddWaitsForSettledOffsettingAdds`). It skips a holder with a failed activity, whose losing alternative could otherwise keep its locks.

[A later change](bug-159-offsetting-adds.md) covers more cases.

**Still open,** as `add-waits-after-offsetting-adds`, with the expected failure `TestAddWaitsAfterOffsettingSiblings`. A running child's result stays protected against each sibling that has settled meanwhile,
and against each `Add` of its parent, separately. A third `Add` may then wait for that child although those cancel out.

**A failed attempt.** Protecting the child against only their sum removed that wait, and passed 3,000 runs of the model. It is unsafe: a shard applies settlements in the order of their paths, so a refund can
seem to precede a take that really precedes it. `TestLaterRefundHidesBoundOfSibling` shows another transaction taking that unit. A fix needs the order of settlement, which no message has.

The order alone does not suffice, by reasoning. A running child needs the extremes of the sums since its own grant, and a node has one margin for all its descendants.

The model's check could see that, but its generator almost never drew it. `TestEscrowNetsSettledSiblings` gives the same model one tree on one counter, and after each step tries the largest
deltas that another transaction could commit. It fails within 100 trees on that netting, which is the mutant `escrow-nets-settled-siblings`.
Its only failure on the real table was the model's: it applied the bounds of inherited `Add`s in the order of their grants, which need not be a serial order.

**Cost.** The previous release restores a holder by the old rule. Below cluster version 5 a grant therefore still carries its siblings' bounds, and the refund at the limit of 64 bits is still refused.

**Tests.** `TestEscrowSeparatesInheritedDeltas` in `internal/engine/lock` compares each verdict with an enumeration of the outcomes of two trees, in both directions. Its parents add only
while they have no running child, and only a child without a running sibling settles. `TestTableMatchesSerialExecution` covers the other cases for safety.

That test's model had the old assumption, and rejected three right histories. It now omits a child's delta without those that it has inherited, and a part of a branch that has itself inherited
the result under test. `TestSweepsMatchImmediateApplication` no longer draws a failure with writes within a settled activity.

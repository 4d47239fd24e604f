# The lock table's property test once reported another escrow bound

**Source.** [An earlier suspicion](suspicion-10-property-test.md), whose output was not kept. **Verdict.** Not reproduced.

A model-labelled check ran 40,000 more cases of `TestTableMatchesSerialExecution` with the tag `invariants`, from two random seeds, and all passed. Three longer runs were stopped without a failure, after 20 minutes of processor time together.

The failure was never shown to concern a bound. [The check that saw it](independent-check.md) had compared printed pointers, and each of three later failures of that comparison differed only in them.
Nothing was changed.

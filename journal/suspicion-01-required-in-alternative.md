# A loser's required failure failed the transaction

**Found by** the model-labelled audit of the documents. The manual said that a failed required operation in one alternative of `CallFirst` could fail a
transaction that another had won. It was reproduced on whole engines in the deterministic harness, not on real processes.

**Cause.** The flag belonged to the whole tree.

**Fix.** It belongs to the innermost alternative. The selector passes it on only without a winner. An alternative that returns nil despite its failure counts as
failed, so that it cannot displace one that can commit.

**Tests.** `TestRequiredFailureLeavesAlternative`, `TestAlternativeWinsAfterRequiredFailure` and `TestRequiredFailureWithoutWinnerIsForgotten` each fail with
their mutant.

# A malformed hold ID had an unknown outcome behind a proxy

**Found by** a model-labelled review of the code. The test below reproduced it.

**How it showed.** `CommitHold` and `AbortHold` answered `outcome_unknown`, which no repeat could resolve.

**Cause.** Only `aborted` and `expired` counted as ruling out another copy. Every copy has the same ID, so a malformed one does too.

**Fix.** The error has the reason `invalid_field`, and stays definite.

**Test.** Two cases of `TestTransportRetryReportsOnlyFinalErrors` fail without the fix.

# TypeScript's `commit` failed after another holder had committed

**Found by** the model-labelled tester of the clients.

**How it showed.** The owner's `commit` returned the timestamp before the next renewal, and `invalid_argument` with the reason `already_committed` after it, in 5 of 5 runs.

**Cause.** The renewal ended the transaction's signal, and `commit` took every ended signal for a failure.

**Fix.** After that report, `commit` sends its request unless an operation has an unreceived error.

**Test.** "a commit returns the timestamp after a renewal has reported another holder's commit" fails without the fix.

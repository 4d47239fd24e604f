# A fallback's error became the result of every step

**Found by** the model-labelled nesting tester. A fallback returned `ErrNotFound`, and a read of an existing record in the same sequence then matched
`ErrNotFound`.

**Cause.** The error of the call was copied to each step.

**Fix.** An error that describes a record stays with its step, and the others get the reason `sequence_undone`. The twin is `id_expired`, which now goes only to
the insert of that ID. The suggested code `aborted` was rejected: it is retryable, so a procedure that returns the first step's error would run for ever.

**Tests.** `TestFallbackErrorDescribesOtherSteps` fails at 9e281f6.

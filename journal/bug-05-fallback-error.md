# A fallback's error became the result of every step

**Found by** the model-labelled nesting tester. A fallback returned `ErrNotFound`, and a read of an existing record in the same sequence then matched
`ErrNotFound`.

**Cause.** The error of the call was copied to each step.

**Fix.** An error that describes a record stays with its step, and the others get the reason `sequence_undone`. The twin is `id_expired`, which now goes only to
the insert of that ID. The suggested code `aborted` was rejected: it is retryable, so a procedure that returns the first step's error would run for ever.

**Tests.** `TestFallbackErrorDescribesOtherSteps` fails at 9e281f6.

## The errors of an `Add` reached the other steps

**Found by** the model-labelled core tester, on real processes. An `Add` on a valid counter got "is not a counter" without a reason, because a later step of its sequence added to bytes.

**Cause.** `attributeError` did not know that error, or its twin, the overflow of the pending deltas.

**Fix.** A step keeps either error only if it is an `Add` that would get the same message. The messages identify them, because a shard of an earlier release sends no reason.

**Limit.** An error does not name its step. So a fallback, and an earlier `Add` that would get the same message, keep it too.

**Test.** `TestCounterErrorDescribesOtherSteps` fails without the fix.

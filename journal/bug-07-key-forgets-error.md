# An idempotency key forgot a final error

**Found by** the model-labelled nesting tester. A keyed procedure returned an `Error` without a code, and its repeat committed. The model-labelled audit of the
journal listed the same for the `invalid_argument` after a failed required operation.

**Cause.** Recordable codes are a list, which lacked 0. An abort by the engine comes after the body, when the key's record can no longer get it.

**Fix.** Every code that is never retried is recordable, except the three that the manual exempts. A keyed transaction that aborts with a recordable error is followed by a
second one that records it, before the client is answered. That also covers the limits on failed children, outputs and events. A check for the required failure
alone was the first idea, and would have left those.

**Tests.** `TestKeyForgetsErrorWithoutCode` and `TestKeyForgetsPermanentAbort` fail at 9e281f6.

**Cost.** Such an abort takes one more round. A panic, a cancellation and an unknown procedure stay unrecorded, as the manual promises.

**Failed attempt.** The first fix converted an undefined code to `application`. The model-labelled checker of random procedures then reported about 500 changed
errors in each of two runs: an error must keep its fields across calls. That conversion was undone.

# A `skipLocked` booking never reached its free choice

**Found by** the model-labelled tester of the freight fixes.

**Symptom.** Behind 12 held choices, at round trips of 150 ms, `Book` ended with `expired`. The fix of [B39](bug-39-skip-of-free-window.md) caused it.

**Cause.** Each skip takes two round trips, and all choices were tried in one call, which has one deadline. Each retry began at the first choice.

**Fix.** For a `skipLocked` request with more than three choices, the root of `Book`, `Reserve` and `Hold` calls the fallback itself, as a long-running call.
Probing all choices in parallel was rejected by reasoning: a probe of a later, free window leaves a shared lock on it.

**Wrong guess.** That alone left a `Hold` without a result after 50 s, because nothing renewed its transaction during the call. With `skipLocked` the client now does.

**Twins.** An amendment, a composed booking, and a request that shares a window with an earlier one were fixed later. Their claims are long-running too, and so is the call of such an amendment at its booking's shard.
An application's ordinary call at a shard cannot start a long-running one. There the refused call is repeated as an ordinary one, within the deadline that the application chose.

**Cost.** A second round for such a request if its first choice is taken. No format changes.

**Test.** `TestSkipsExceedDeadline`, `TestSkipsExceedDeadlineInAmendment`, `TestSkipsExceedDeadlineInComposedBooking`, `TestSkipsExceedDeadlineInOverlappingRequest` and `TestSkipLockedInsideOrdinaryCall` in `freight`.

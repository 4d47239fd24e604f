# `AbortHold` aborted and answered "nothing changed"

**Found by** the model-labelled history tester.

**Symptom.** With one of the hold's sites unreachable and a short timeout, `AbortHold` answered `canceled`, and the hold had aborted.

**Cause.** The error of the wait for the release, a request without an effect, was returned for the whole request.

**Fix.** A failed wait is `outcome_unknown` (`confirmRelease`).

**Twins.** `CommitHold` uses the same wait. A `Hold` whose call result and abort were both lost gave a definite error while its transaction might be an open hold, which others skip. It is now repeated, and
answers `outcome_unknown` if no repeat gets an answer. No test forces that double loss.

**Failed attempts.** None.

**Cost.** Such a `Hold` retries a conflict until its timeout.

**Test.** `TestUnconfirmedAbortIsUnknownOutcome` in `freight`.

# A key lowered the limit of a run's input

**Found by** a model-labelled review. The test reproduces it.

**How it showed.** An input within the documented limit got `invalid_argument` if it had an idempotency key.

**Cause.** The gateway counted the key and the procedure's name, which wrap the input.

**Fix.** It counts only the input. The limit of a keyed output was right.

**Cost.** None.

**Test.** `TestKeyedRunReachesTheSizeLimits`.

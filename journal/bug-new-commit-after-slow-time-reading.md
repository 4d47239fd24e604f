# A decision followed its commit deadline

**Found by** a model-labelled review, and reproduced on whole engines in the deterministic harness.

**Symptom.** A transaction was decided after its `SetCommitDeadline` if the clocks' answers were delayed, or the coordinator was paused.

**Cause.** `Latest` bounds the time at the start of a reading, and the root compared it at the end.

**Fix.** The root adds the reading's age on its monotonic clock, in the step of the decision (`activity/commitdeadline.go`).

**Failed attempt.** An executor's copy of the clock counts a pause as at most 100 ms, so the case with a pause still committed. The root now reads the monotonic clock itself.

**Cost.** A decision that precedes the deadline by less than the reading's duration may be refused.

**Tests.** `TestCommitAfterSlowTimeReading`, with its mutant. `TestCommitDeadlineStaysWithChild` refutes another lead of that review: a child's deadline does reach the root.

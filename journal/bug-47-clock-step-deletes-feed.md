# In `eager`, one wrong clock deleted the whole feed

**Found by** the model-labelled clients tester.

**Symptom.** One node's wall clock was 9 days ahead for 15 s. Every coordinator deleted changes that were under a minute old.

**Cause.** The feed took a difference of fence clock readings for an age. In `eager` that clock follows the highest wall clock, and never falls.

**Fix.** Each executor's clock relates its readings to the process's running time, which omits merges (`clock/age.go`). It keeps a sample after each step of more than 1 s.
A change is deleted only if it is old on both measures.

**Twins.** The hour for which a coordinator retains outcomes had the same fault, and uses the same cutoff. Replicas may now forget an outcome at different entries. That is safe, because
each answers "unknown" up to the highest ID that it has itself forgotten. In `eager`, a stop of the cluster no longer counts either. `hybrid` and `lazy` also omit the steps that a process sees. They trust the
readings from before its start, because their clock does not follow wall clocks.

**Rejected, by reasoning.** Cluster time with each change's `commitTime`: that is one node's wall clock, so a slow one would delete early. A log record for each step: it changes the format, and an idle
coordinator cannot tell a step from a quiet week after a restart either.

**Cost.** In `eager`, a restart of a coordinator's leader starts the age anew. With restarts more frequent than `feed-retention`, only `feed-retention-bytes` bounds the feed. No format changes.

**Tests.** `TestClockStepDeletesFeed` and `TestClockStepForgetsOutcome` in `test/hazards`, and `TestAgeCutoffOmitsSteps`.

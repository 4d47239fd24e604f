# A saved timestamp skipped the commits after a forced recovery

**Symptom.** A consumer started with an `afterTimestamp` from before a recovery from old disks. The new generation's first commits were below it, and the feed omitted them without an error.
[Cursors and clients](bug-118-timestamps-after-recovery.md) already stored the generation, but a bare timestamp cannot.

**Cause.** The clock continued from the remaining logs.

**Fix.** A plan that may lose commits, or assumes a disk, has a lowest timestamp: the highest reading on the remaining disks plus one year for each counter that the plan advances.
Later plans inherit it. The feed also refuses a start more than 1 s above every coordinator's clock, which a timestamp from before a restore can be.

| option | result |
| --- | --- |
| Only refuse a start above the clock | A consumer that starts after the clock has passed its timestamp still skips commits. `TestSavedTimestampSkipsNewCommits` does that. |
| Refuse every start above the generation's start | It would refuse the timestamp of each later export, which is the advised way to start again. |
| Step by the wall time since the last entry | It trusts wall clocks just when machines were restored from copies. |
| Start generation N at N times a fixed span | The span must exceed a cluster's life, which leaves about 29 recoveries. |
| Step by a year (chosen) | Needs no clock, and permits 146 steps. |

**The step is no age.** It would expire the feed's changes and the retained outcomes at once. A node that replaces a lost one lacks the plan, so the plan cannot correct the ages. Each coordinator
already logs its closed timestamp at the start of a generation, and a clock that is a year above that shows the step. So no entry changed. A generation that has really run for a year is mistaken for a step
during one day and one retention period, which only delays deletions.

**What remains.** `eager` takes no step, because its clock must follow the wall clock. Two sides that recover without knowing of each other take equal steps, and so do two recoveries from the same copies, which a model-labelled tester showed on processes (`TestSecondRecoveryRepeatsTimestamps`). A step that also grows with the wall time would order those, but the coordinators could then no longer infer it. Timestamps start again after a restore,
so a consumer that starts late with one of the replaced cluster is not refused.

**Tests.** `TestSavedTimestampSkipsNewCommits`, `TestRecoveryStepExpiresChanges`, `TestRecoveryStepForgetsOutcome` and `TestFutureTimestampSkipsNewCommits`, each with a mutant.

# A second recovery from the same disk copies repeated timestamps

**Found by** a model-labelled tester, on three processes, 2 of 2 runs.

**Symptom.** An operator recovers from copies of the disks, the nodes fail again, and the operator recovers from the same copies. A consumer that saved an `afterTimestamp` in between skips the second generation's first commits without an error.

**Cause.** The [step of a year](bug-saved-timestamp-skips-new-commits.md) depended only on the remaining disks. These have no trace of the first recovery, so only something outside them can order the two.

| option | result |
| --- | --- |
| A random step of up to a further year | Half of the second recoveries start below the first. The feed refuses the saved timestamp only until the clock has passed it. |
| Add the wall time since the last entry | My first design. Groups that still have a quorum log entries between the start on the copies and the recovery, so that time is near 0 both times. |
| Add twice the wall time since the cluster's creation | Each recovery of a cluster of five years would use ten of the 146 years. |
| At least `counter` years plus twice the wall time since 2026 (chosen) | It is a maximum, not a sum, so repeated recoveries use one year each. By induction it exceeds every reading of a generation with the same or a lower counter. A factor of 1 would leave no room for drift. |

The wall time is the median of the nodes' reports. A frozen node keeps its report, so overlapping commands still compute one plan. The old step remains as a lower bound, so wrong wall clocks take nothing away.

**The inference is replaced.** Coordinators had inferred the step, which is no age, as a whole number of years. That had needed one patch already, and the step is no longer whole.
The first leader of a generation now logs its clock, and the step is the difference to the generation's start. A generation from cluster version 10 gets the reading of its first leader after the upgrade, which delays its deletions by one retention period.

**Cost.** One more record for each coordinator and generation, so cluster version 11.

**What remains.** If most remaining machines have a wrong time in one of the two recoveries, nothing can order them. If the earlier one had the higher counter, the saved timestamp is about a year ahead and the feed refuses it.

**Tests.** `TestSecondRecoveryRepeatsTimestamps` with its mutant, `TestWallTimestamp` and `TestRecoveryStepCountsAsAge`.

# A restart hid a conflict at cluster version 4, or directly after `recover`

## Found

By the model-labelled operator tester. With the trigger of bug-new-conflict-missed-after-restart before `finalize-upgrade`, 30 of 30 acknowledged bookings were deleted without a report.

## Cause

A replica was deleted unless something proved a commit after the recovery. The age of a recovery was sent only from cluster version 5, and the evidence that dated a commit was a lower bound, up to 2 s early.

## Fix

The burden of proof is reversed (`consensus/dating.go`). Each log record ends with the time of the replica's last entry of a serving leader, so that time is as durable as the entry.
A superseded replica is deleted only after a voter of the new generation has dated the recovery at least 500 ms later. Without any date it conflicts.
At version 4 the age travels in a second message, which earlier releases read as one for a group that does not exist.

## Twins

- An age that a partition or a pause had delayed made the recovery look later. Only a voter's age now permits a deletion, and the earliest date wins.
- A forward step of the clock did the same. A running node now moves its dates with the step.
- A second recovery cleared a conflict, although it too had preceded the commits. It is now dated like the first (by reading, without a test of its own).

## Failed attempts and wrong guesses

The first attempt asked the new generation whether it had inherited the replica's last mark, and used the evidence only as an upper bound. Both tests passed, but a node that crashes has no evidence
of its last entries, so its return stopped the group: `TestEarlierGenerationRejoins`, `TestOperatorChoosesBetweenTwoRecoveries` and seeds 900360922 and 900271748 failed.
Recording the mark that the operator saw was rejected by argument, for the same reason: a leader that crashes under load has entries beyond every mark.
The engine's cached wall clock, which is read ten times a second, looked like a series of steps. The host reads the source.
`TestOverlappingRecoveryIsRefused` recovers within 500 ms of a kill, and got a conflict. The node now waits for 700 ms before it forces a recovery.

## Cost

7 bytes in each log record, four clock readings for each record with entries, and 700 ms for each 16 groups of a `recover`.
A replica conflicts without need if an earlier release has forced the recovery at version 4, or if its node was down during the recovery and returns with an upgraded binary.
The rule needs a clock for the time during which a node is down; see bug-new-clock-step-hides-conflict.

## Tests

`TestRestartHidesServingMajorityAtVersion4`, `TestRestartHidesCommitDirectlyAfterRecovery`, `TestUndatedRecoveryConflicts`, `TestClockStepHidesServingMajority` and
`TestDelayedDescriptorHidesServingMajority` in test/hazards, each with a mutant.

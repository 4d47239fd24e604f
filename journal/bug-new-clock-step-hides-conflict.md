# A step of a wall clock hid a conflict (partly open)

## Found

By the model-labelled operator tester. After a one-sided `recover`, the source's clock was set back by 30 s. The majority restarted, and all 39 of its acknowledged bookings were deleted without a report.

## Cause

The recovery's age became negative, so its date was in the future. A commit that was dated in the future counted as given up too.

## Fix

A running node moves its stored dates with each step. A node that starts with a date in the future bounds its last entry by that start, and forgets the time of every recovery.
A negative age counts as none. A replica conflicts if no voter has one.

A second fix covers a change while the node is down. Every frame has its sender's wall clock, so a node stores its offset from each peer (`consensus/offsets.go`).
For a recovery from before its start, a superseded replica subtracts what its clock has gained on the answering voter, and any node subtracts what its clock has lost on any peer.
On real processes, with clocks that a restart corrects by 60 s, 38 of 38 bookings were deleted before that fix. With it the conflict is reported.

A third fix covers a source whose clock steps forward while it runs, between the partition and the recovery. That step hid an equal gain of the majority, because their offset was unchanged.
The source now dates the recovery earlier by its steps since it last heard each voter, as it already did for a step after the recovery. It was shown in simulated time.

The tester of the recovery fixes found a regression of the third fix on real processes. A dead voter never sees the step, so `recover --from` was dated earlier too, and the replicas that it gave up conflicted again at every attempt.
A recovery that names conflicting generations now has its own date (`TestUnseenStepPreventsResolution`, with a mutant). It lacks the protection of the third fix.

The same tester lost 10 of 10 bookings behind a cut of only the source's outbound frames: the source took any frame of a voter as proof that the voter had seen the step.
A member must now answer an echo request from after the step (`TestOneWayCutHidesSourceStep` and `TestSeenSourceStepConflicts`, with mutants). That costs a few hellos for each step.

## Failed attempts and wrong guesses

One case stays open: the majority's clocks gain while it is down, and the source's clock has gained as much between the partition and the recovery, so their offset is unchanged.
The source's gain must come from drift or occur while it is down, where no monotonic clock shows it. A step before a restart counts too, because the sum of the steps is not stored.
The nodes' disks and messages can then equal those of a run in which the majority stopped before the recovery, and in which the manual lets its machines rejoin unaided.
A rule without clocks must stop the group in both runs. The first attempt of bug-new-conflict-missed-before-finalize was close to that rule, and failed two tests and two seeds that require the unaided return.

## Cost

A node that starts after a backward step may report a conflict without need. So may one whose offset has changed by more than the time from its last entry to the recovery.
After a forward step of the source's clock, so may a replica whose last entry precedes the recovery by less than that step, unless its log position clears it.
Before that third fix, none did in 900 simulated disasters after clock faults. The node's evidence record grows by about 3 bytes for each peer.

## Tests

`TestBackwardStepHidesServingMajority`, `TestClockGainWhileDownHidesServingMajority`, `TestClockLossWhileDownHidesServingMajority`, `TestClockCorrectionHidesServingMajority`,
`TestConstantClockOffsetConflicts` and `TestUnseenSourceStepHidesServingMajority` in test/hazards, each with a mutant. `TestEqualClockChangesHideServingMajority` is an expected failure.

The correction for a gain during an outage also protects `TestClockLossWhileDownHidesServingMajority`, so its mutant removes both. The unit test `TestClockLossBackdatesRecovery` fails without the shift in `backdateRecoveries` alone.

# A step of a wall clock hid a conflict (partly open)

## Found

By the model-labelled operator tester. After a one-sided `recover`, the source's clock was set back by 30 s. The majority restarted, and all 39 of its acknowledged bookings were deleted without a report.

## Cause

The recovery's age became negative, so its date was in the future. A commit that was dated in the future counted as given up too.

## Fix

A running node moves its stored dates with each step. A node that starts with a date in the future bounds its last entry by that start, and forgets the time of every recovery.
A negative age counts as none. A replica conflicts if no voter has one.

## Failed attempts and wrong guesses

One case stays open: while a node is down, its clock changes by more than the majority has served after the recovery, and no stored date lies in the future afterwards.
The nodes' disks and messages can then equal those of a run in which the majority stopped before the recovery, and in which the manual lets its machines rejoin unaided.
A rule without clocks must stop the group in both runs. The first attempt of bug-new-conflict-missed-before-finalize was close to that rule, and failed two tests and two seeds that require the unaided return.

## Cost

A node that starts after a backward step may report a conflict without need.

## Tests

`TestBackwardStepHidesServingMajority` in test/hazards, with a mutant. `TestClockGainWhileDownHidesServingMajority` is an expected failure.

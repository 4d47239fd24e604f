# A replica conflicts after a backward step of its monotonic clock

**Found by** fresh simulator seeds at 5778290: 347163798957795, at f52717c8: 372532841827925, and at 1ebf6fc: 197481740617392. **Open**, as a case of the known issue `undated-replica-conflicts`.

**How it showed.** "group 6 needs a second recovery". The group had been recovered from an empty replica, and node 2's replica conflicted as soon as it returned. Nothing was lost.
The second seed has a step of 39 s, and ends with "node 1 is not settled": its operator names the plan's `Node`, which is a redundant copy, and is refused. The command prints only `ConflictingNodes`.

**Cause.** The monotonic clock of node 2 had stepped back by 95 s. A node measures only the difference of its two clocks, so it took that for a forward step of the wall clock, and moved the date of an idle group's last entry into the future. The next start replaced that date with the time of the start, which follows the recovery.

**Fix, undone.** af3467ff limited the date to the wall time in `setWallOffset`, which no entry can follow. The second seed and the test passed, and we judged it safe, because the date stayed an upper bound at that instant.
That was wrong. The model-labelled tester of the second recovery fixes stepped the majority's monotonic clocks by -60 s and then by +60 s. The limit cut the first step, and the second applied whole, so the date moved into the past:
10 of 10 acknowledged bookings were deleted without a conflict, in 3 of 3 runs. Without the limit the steps cancel. A needless conflict is the lesser fault, and an operating system's monotonic clock does not step back.

**Tests.** `TestMonotonicStepConflicts` is expected to fail. The case "opposite monotonic steps" of `TestBackwardStepHidesServingMajority` fails with the limit of af3467ff.

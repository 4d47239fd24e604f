# A replica conflicts after a backward step of its monotonic clock

**Found by** fresh simulator seeds at 5778290: 347163798957795, and at f52717c8: 372532841827925.

**How it showed.** "group 6 needs a second recovery". The group had been recovered from an empty replica, and node 2's replica conflicted as soon as it returned. Nothing was lost.
The second seed has a step of 39 s, and ends with "node 1 is not settled": its operator names the plan's `Node`, which is a redundant copy, and is refused. The command prints only `ConflictingNodes`.

**Cause.** The monotonic clock of node 2 had stepped back by 95 s. A node measures only the difference of its two clocks, so it took that for a forward step of the wall clock, and moved the date of an idle group's last entry into the future. The next start replaced that date with the time of the start, which follows the recovery.

**Fix.** `setWallOffset` limits the date to the wall time, which no entry can follow. After a step of the wall clock the date is within that limit anyway.

**Tests.** `TestMonotonicStepConflicts` fails without the fix. `TestBackwardStepHidesServingMajority` shows that a real conflict survives such a step.

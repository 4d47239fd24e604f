# A replica conflicts after a backward step of its monotonic clock

**Found by** fresh simulator seeds at 5778290: 347163798957795. **Open**, as a case of the known issue `undated-replica-conflicts`.

**How it showed.** "group 6 needs a second recovery". The group had been recovered from an empty replica, and node 2's replica conflicted as soon as it returned. Nothing was lost.

**Cause.** The monotonic clock of node 2 had stepped back by 95 s. A node measures only the difference of its two clocks, so it took that for a forward step of the wall clock, and moved the date of an idle group's last entry into the future. The next start replaced that date with the time of the start, which follows the recovery.

**Why it is open.** `setWallOffset` could limit the date to the wall time. That was not tried: an earlier date lets more replicas be deleted, and an operating system's monotonic clock does not step back.

**Test.** `TestMonotonicStepConflicts`, which is expected to fail.

# A recovery's clock step could expire the whole feed

**Found** by a model-labelled tester, who first read [the step of the clock](bug-saved-timestamp-skips-new-commits.md) before it was released. On real processes with default settings, two stalled and then lost disks made a new commit's outcome unknown in 3 of 3 runs, and deleted all 50 changes in two. With the fix, 4 of 4 runs passed.

**Cause.** A plan raises the clock to a year above the highest *applied* reading. A coordinator infers the step from the start of the generation, and rounded the difference down to whole years.
That start follows the log's uncommitted end, which a leader without a quorum extends for about a second. If it was elected again sooner than that, the difference was just under a year.
It then saw no step, and deleted all retained changes and outcomes as a year old.

**Fix.** The difference may fall short by a day. Rounding to the nearest year would suspend the deletions by age for half of each year. Logging the step itself would be exact, but changes the entry.

**Test.** `TestRecoveryStepCountsAsAge`. The inference has since been [replaced by a logged reading](bug-second-recovery-repeats-timestamps.md).

# A new group stayed blank after a forced recovery

**Found by** seed 1001004 of the [simulator's sweep](simulator-sweep-of-the-release.md). A split's first change had committed 30 ms before a disaster, and the remaining nodes learned of it only after the recovery. The target never elected a leader.

**Cause.** The change names the tokens of the directories that may start the group. The freeze had replaced every token, so all three replicas counted as replaced disks.

**Fix.** A freeze keeps the upper half of the token. A directory whose token has that half starts the group, unless the plan has lost one of the group's creators.
That is the rule without a recovery: a freeze deletes nothing. No format changes. A new disk now passes for a creator with a probability of 2^-32, and a freeze repeats its token with one of 2^-31.

**Open**, as `recovery-misses-new-group`, if a creator is lost. That node and one other with an old disk may have had commits, and only a plan records such a gap.

| Option for that case | Result |
| --- | --- |
| Accept the tokens anyway | Rejected by argument. Both remaining replicas have restarted, so they wait for the third, and the group would start without a gap once that node returns empty. |
| Each node derives a plan for the late group | Not built. A plan that may lose commits must raise the clock before any group serves, which is past by then. |
| The command repeats itself | Not built. It may end before the change appears, and `--accept-empty` is the operator's decision. |

**Tests.** `TestRecoveryReplacesTokensOfCreators`, with a mutant. `TestGroupOfLostCreatorWaitsForRecovery` is expected to fail. The simulator now runs a second recovery only for a group that has lost a creator's directory.

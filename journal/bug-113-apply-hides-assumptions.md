# `recover --apply` gave up evidence without a word, and completed a plan that lost commits

**Found by** model-labelled tests of real processes.

**How it showed.** All voters restarted on old disks, and waited for the only node with evidence. `recover --lost` that node `--apply` promised to lose no commit, and lost 20 of 20.
`--apply` also completed the interrupted plan of an `--accept-loss`. And where it named an assumed disk, no shard searched for partial transactions.

**Cause.** Only a group with a lost member or a visible loss entered the plan. A replica counted as current once Raft had recovered it, which old disks do among themselves.
The path for an unfinished plan did not check the flags.

**Fix.**

- If any node is lost, the plan includes each group whose restarted voters could hide a commit, and names them. A replica is current only once it has followed a leader that served.
- Such a group keeps its three voters if it has no lost member.
- Its shards compare their logs as after a loss, but report only what they can prove. An intent is kept only in a gap that exists.
- An unfinished plan needs the flags that it needed at first. The command repeats the assumption when it has applied the plan.

**Options.**

| option | result |
| --- | --- |
| Name only the groups whose leader waits for a lost node | Not built. A frozen node has no leader, so a repeated command would name none. |
| Two voters, as in other groups | A power failure with one dead machine would set aside a third of all replicas. |
| The search of an accepted loss | It reported every open intent and undelivered commit, so `--apply` on current disks would leave gaps under load. |

**Later.** A shard cannot tell an incomplete intent on an old assumed disk from a complete one. That has [its own entry](bug-assumed-disk-hides-incomplete-intent.md).

**Cost.** After `--apply` with an assumption, a shard aborts no intent until it has heard the coordinator's leader. With `--accept-loss`, more groups count as ones that may lose commits.
The search cannot see an intent that lacks only a later call. The marks in the coordinator's log prove that loss before the plan.

**Tests.** `TestPlanGivesUpEvidenceSilently`, `TestAssumedDiskHidesPartialTransaction` and `TestAssumedDisksReportGap` in test/hazards, and `TestApplyCompletesLossyPlan`.

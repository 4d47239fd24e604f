# The sides of a one-sided recovery tore commits when they met

**Found by** the model-labelled operator tester. One of four nodes was partitioned and recovered alone, and the partition ended under load. After the operator
had kept the other side, acknowledged bookings lacked writes in 4 of 13 runs, also at a shard that was never recovered. Cluster version 6 has it too.

**Cause.** Nodes believe a recovered generation until a conflicting replica has stopped its leader, which takes that replica's descriptor exchange and two round trips.
The recovered coordinator's outcomes have a higher term and lack the other side's commits, so a shard aborts their intents. A recovered shard answers from its old state.

**Open** as `meeting-sides-tear-commits`.

**Tests.** `TestPartialMeetingTearsCommit` and `TestRecoveredCoordinatorAbortsCommittedIntent` are expected to fail.

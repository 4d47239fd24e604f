# The sides of a one-sided recovery tore commits when they met

**Found by** the model-labelled operator tester. One of four nodes was partitioned and recovered alone, and the partition ended under load. After the operator
had kept the other side, acknowledged bookings lacked writes in 4 of 13 runs, also at a shard that was never recovered. Cluster version 6 has it too.

**Cause.** Nodes believe a recovered generation until a conflicting replica has stopped its leader, which takes that replica's descriptor exchange and two round trips.
The recovered coordinator's outcomes have a higher term and lack the other side's commits, so a shard aborts their intents. A recovered shard answers from its old state.

**Fix, in part.** The source quarantines the witnesses that have not answered when it logs the acceptance. Its replica refuses their calls and forwarded requests, ignores
their queries and outcomes, and sends them no outcomes. A peer leaves the quarantine after 3 s of contact with the serving leader, which sends it the descriptor and its marks
meanwhile. A leader that a conflict has stopped releases nobody. No format changes, and the other side may run any release.

**Failed attempts.** With only that, the source made the returning node a follower, which has no quarantine and answered inquiries. So a leader that serves adds no quarantined
learner. A quarantine of all nodes after a restart of the source was dropped: that source needs a follower before it serves, and no test showed a benefit.

**A gap in the fix.** The tester of the fix ended the partition in one direction first, and commits tore in 3 of 3 runs: every received frame counted as contact, although
no mark had reached the peer. Now only answers to the leader's queries count, which every release from cluster version 4 sends. These queries have a nonce of their own,
so no voter takes them as a check of its log. `TestOneWayContactEndsQuarantine` fails without that.

**Cost.** A node that was silent during `recover` can use the group about 3 s later, and a group that serves from one copy gets its second as much later.

**Open** as `meeting-sides-tear-commits`. The quarantine is a timeout in the memory of one process. It does not cover a node that answered during the recovery, or reaches the source
over 3 s before a conflicting replica stops it; the group's other replicas and later leaders; a restarted source; or the nodes that are no witnesses in a cluster of over 128.
While the conflicting replicas are silent, no node can tell a partition from their loss. The other cases need the quarantine in the group's log, or the generation in each message.

**Tests.** `TestRecoveredCoordinatorAbortsCommittedIntent` and `TestRecoveredShardServesOtherSide` fail without the fix. `TestQuarantineEndsWithoutConflict` covers an ordinary return.
`TestPartialMeetingTearsCommit` is expected to fail.

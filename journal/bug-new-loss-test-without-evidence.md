# A test of loss detection had no witness

**Found by** CI, once: in `TestGroupWithoutDataIsRecoveredOnlyByName`, the cluster stayed healthy after all three disks of a group were wiped.

**Cause.** The test wiped them about 300 ms after the group's first election. The fourth node has no traffic to that leader, and gets a mark every 500 ms.
With logging added, 1 of 60 runs at 57c3b73 failed on a busy machine, and 0 of 60 at 0a52982. In that run the node received no mark before the wipe, and answered the new leader with an empty one.
The loss was real and unnoticed, and outside the promise, which needs a node with evidence.

**Fix.** The test first reads every site through the fourth node, because each reply carries marks. Its assertions and timeouts are unchanged. The system is unchanged.

**Rejected, by reasoning.** Sending the first mark at once only shortens the interval. Closing it needs a fourth node's acknowledgement before each reply, which three nodes cannot give.

# A rolling restart aborted short holds

**Found by** the model-labelled topology tester: 41 of 1,952 holds in ten restarts, and more with relays. A rerun before the fix aborted 87.

**Cause.** A node exited once it led nothing, while calls from far coordinators were on their way. A refused call is resent, but a lost one aborts its transaction.
A relay exited with frames in it. Its return changed the paths again, so frames overtook each other, which counts as a loss.

**Fix.** The drained node tells every connected peer the leader of each of its groups, because a handover informed only recent callers, and only for shards. It then waits
until no call has arrived for its longest round trip plus 200 ms. A relay then withdraws, and waits likewise for the last frame. Whoever leaves a hop that works
holds the frames for that destination for 150 ms. Failed relays are probed also without traffic, because a standby otherwise keeps a restarted one marked as down.

**Rejected.** An acknowledgement from every peer needs a new message, which a node of 9e281f6 would not send. A reorder buffer in package link would delay the detection of every real loss.

**Not covered.** The third node of a detour exits without a withdrawal. A peer that stalls for longer than the margin can still lose a call.
`TestRestartOfDetourAbortsTransaction` shows the first as an expected failure: 18 aborts in four restarts, and none without the cut.

**Test.** `TestRollingRestartAbortsTransaction`, with no, one and two relays a site. It fails without the wait, without the withdrawal (56 and 68 aborts) and without the hold (2 and 9).

**Cost.** A drain takes at least 200 ms longer, and at most 3 s. A change of the relay delays frames once by 150 ms. The withdrawal needs cluster version 5.

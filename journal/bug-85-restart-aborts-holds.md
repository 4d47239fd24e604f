# A rolling restart aborted short holds

**Found by** the model-labelled topology tester: 41 of 1,952 holds in ten restarts, and more with relays. A rerun before the fix aborted 87.

**Cause.** A node exited once it led nothing, while calls from far coordinators were on their way. A refused call is resent, but a lost one aborts its transaction.
A relay exited with frames in it. Its return changed the paths again, so frames overtook each other, which counts as a loss.

**Fix.** The drained node tells every connected peer the leader of each of its groups, because a handover informed only recent callers, and only for shards. It then waits
until no call has arrived for its longest round trip plus 200 ms. A relay then withdraws, and waits likewise for the last frame. Whoever leaves a hop that works
holds the frames for that destination for 150 ms. Failed relays are probed also without traffic, because a standby otherwise keeps a restarted one marked as down.

**Rejected.** An acknowledgement from every peer needs a new message, which a node of 9e281f6 would not send. A reorder buffer in package link would delay the detection of every real loss.

**Test.** `TestRollingRestartAbortsTransaction`, with no, one and two relays a site. It fails without the wait, without the withdrawal (56 and 68 aborts) and without the hold (2 and 9).

**Cost.** A drain takes at least 200 ms longer, and at most 3 s. A change of the relay delays frames once by 150 ms. The withdrawal needs cluster version 5.

## The third node of a detour

**Cause.** Only a relay withdrew, so this node exited with frames in it: 18 aborts in four restarts, and none without the cut link.

**Fix.** A node that has just forwarded the reply to a path probe withdraws too. Its users probe the other third nodes, drain the old path as for a return to the direct link,
and then take the new one (`relay/detour.go`). The marker is that of cluster version 5. A node of an earlier release keeps its detour, as before.

**Test.** `TestRestartOfDetourAbortsTransaction`. Twelve more seeds with three cut links and eight restarts each had no abort. It was not shown on real processes.

**Cost.** The frames wait once for a round trip of the detour, and such a drain takes longer, within the same 3 s.

## A stalled caller

**Cause.** The drained node took silence for the end of the calls, also that of a peer whose frames were held up.

**Fix.** It also waits until it has heard each connected peer a round trip after its announcement (`engine/exit.go`). That wait ends after 1 s,
because a longer stall starts a detour or an election, which fails the calls without any restart.

**Test.** `TestRestartAbortsTransactionOfStalledCaller` has 3 aborts without the wait.

**Cost.** A drain takes up to 1 s beside an idle or silent peer.

# A restart waited for a dead node without replicas

## Found

By a model-labelled check of an operator's tasks. With a `replacement-delay` of 3 s, one of four nodes was killed and replaced, and 3 s later the others restarted. Every group then waited for the dead node.

## Causes

[Suspensions and absences](restarts-beside-a-dead-node.md) already covered the default delay of a minute. Two gaps remained.

- A node became absent after 10 s of silence whatever the replacement delay, so `status` showed the repair as complete for seconds in which a restart still needed the dead node.
- Above 128 nodes, each [forwarded query](forwarded-evidence.md) drew one of three relays at random. A dead relay then hid a third of the remaining witnesses in each pass of 1 s, and three dead relays hid their site for good.

## Fix

The absence follows the replacement delay, within 3 to 10 s. The rule itself is unchanged, and its model in test/model has no time, so it covers any delay.
A leader's passes take the three relays in turn, and then the two [standbys](bug-125-late-node-draws-connections.md).

| simulated restart of 131 nodes beside a dead relay, one run each | first commit at all 22 shards |
| --- | --- |
| A random relay | not within 5 s |
| **Each relay in turn** | 2.1 s |

The shorter delay exposed another bug, which the default delay had too. A node that was absent and then removed stayed absent when it returned, so it got no mark and kept its old replica. Its frames now end the absence.

## Cost

With a short replacement delay, a node without replicas is absent after a shorter pause, and is probed more often. That makes the [case of old disks](independent-check-of-absences-and-partners.md#the-case-that-stays-open) a little more likely.

## Open

Each witness still answers each leader, so a full restart needs groups times nodes answers, in batches: 864,000 on 480 machines. One summary for each site would need a rule for merging answers, and was not built.
A run on many machines must show whether such a restart serves within 10 s. A restart beside a dead node that still has a replica waits, as safety requires.

## Tests

`TestAbsenceLagsReplacement` in test/hazards and `TestLargeClusterRestartsBesideDeadNode` in test/overload, and `TestRemovedNodeDeletesContainedReplica`, each with a mutant.

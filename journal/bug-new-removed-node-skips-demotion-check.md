# A removed node deleted the only copy of commits

**Found by** the model-labelled tester of replica deletion, on real processes. One node was down, and all others restarted on old disks and were falsely declared current.
After `remove-node`, the node returned and deleted all its replicas. It is a twin of [a replaced member's deletion](bug-new-removal-deletes-last-copy.md).

**Cause.** On a removed node, `Tracker.RunTimers` confirmed each descriptor itself, because leaders ignored that node's evidence.

**Fix.** A leader that serves answers the evidence of a removed node if its history has that evidence, and otherwise does nothing. The removed node confirms a descriptor without itself only after
such answers to its stored evidence and to the last mark of its replica. No format changes.

**Rejected by reading.** Without any confirmation, a removed node would keep its replicas for ever. A leader that reported a loss on that evidence would let a removed node stop a group.

**Cost.** A removed node that still has a replica keeps it while the group has no leader that serves, or a leader of an earlier release.

**Limit.** The group does not report the loss, as in `removed-node-conflict-unreported`. The commits stay in the removed node's data directory.

**Tests.** `TestRemovedNodeDeletesLastCopy` in test/hazards fails without the fix. `TestRemovedNodeDeletesContainedReplica` fails without the leader's answer.

# A removed node deletes the only copy of commits (open)

**Found by** the model-labelled tester of replica deletion, on real processes. One node was down, and all others restarted on old disks and were falsely declared current.
After `remove-node`, the node returned and deleted all its replicas. It is a twin of [a replaced member's deletion](bug-new-removal-deletes-last-copy.md).

**Cause.** On a removed node, `Tracker.RunTimers` confirms each descriptor itself, because leaders ignore that node's evidence.

**Rejected by reading, not run.** Without that confirmation, a removed node whose evidence is of an earlier leadership would keep its replicas for ever.
A fix needs leaders to check and answer the evidence of removed nodes. There was no time for that.

**Test.** `TestRemovedNodeDeletesLastCopy` in test/hazards is expected to fail, as `removed-node-skips-demotion-check`.

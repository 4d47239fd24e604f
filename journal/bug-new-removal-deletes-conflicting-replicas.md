# A `remove-node` after `recover` deleted the other side's conflicting replicas

## Found

By the model-labelled operator tester. After `recover` and `remove-node` on one side of a partition, the other side acknowledged 9 bookings, and deleted their only copies when the sides met.

## Cause

A removal records each group's voters in the topology, as a descriptor of epoch 0 and generation 0. It arrived before the recovery's descriptor, and passed as an ordinary move.

## Fix

No descriptor of epoch 0 deletes a replica with entries. The logged descriptor follows, and shows the generation.

A move of release 0.1.0 is exempt, because no logged descriptor follows it. The first version lacked that, and the clusters of that release's fixtures in test/format never settled.

## Twins

A node that was itself removed now keeps its conflicting replicas too, and logs that. It does not stop the group, because its peers must not act on a removed node's messages.
They now answer its request for one descriptor, from which it learns the recovery's age.
**Open,** as `removed-node-conflict-unreported`, with the expected failure `TestRemovedNodeHidesConflict`. Acting on its evidence was rejected by argument: the key of a removed node could then stop any recovered group,
although its frames are promised to have no effect. No fix has been built.

## Cost

None.

## Tests

`TestRecordedVotersDeleteReplica` in internal/consensus, with a mutant.

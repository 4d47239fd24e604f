# `add-node` and the cluster waited for each other

## Found

By a model-labelled check of an operator's tasks. Two replicas of the first shard restarted just after `add-node` had committed. The groups waited for the new node's evidence, and the command waited for a transaction before it wrote that node's directory.

## Causes

- The step after the commit confirmed the topology's version with another transaction. An [earlier fix](bug-new-interrupted-add-node.md) had skipped that only in a repeat of the command.
- An added node became [absent](restarts-beside-a-dead-node.md) only after 10 s of silence. A restart in that time waited for a node that had never run.

## Fix

The controller reports a committed addition as done without a transaction, and the command's own check is deleted.

An added node is absent from its addition until its first frame. The other conditions of an absence stay: the node that stores it has only continuous replicas, and has received marks in this process from the groups whose fixed witness it is.
The model of absences has no time, so it covers a delay of zero.

The earlier entry had rejected this, because old disks cannot tell that the node never ran. But disks from a second earlier do not know the node at all, and those from 10 s later have it as absent. In each case [its return stops them](bug-122-unknown-node-gives-no-evidence.md).

## Cost

If all other nodes return on copies from between `add-node` and the node's first start, they now serve until that node returns. With copies from the first 10 s they had waited.

## What remains

A restart in the fraction of a second before the absence is durable still waits for the new node. The command writes its directory, so the operator can start it.
A creator of an added site's groups that fails within their first round trip still [holds them up](blank-replicas-and-creators.md#add-site).

## Tests

`TestCommittedAdditionNeedsNoTransaction` in internal/builtin/membership, and `TestRestartWaitsForUnstartedNode` in internal/simulation with its mutant.

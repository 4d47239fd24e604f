# Old disks kept serving beside the added node that had the evidence

## Found

By a model-labelled check of disasters. Three nodes returned on disks from before `add-node`, and read 0 of 20 acknowledged records. They went on doing so after the added node had started.
A cluster that was bootstrapped from a `cluster.toml` without that node did the same.

## Cause

The transport refuses the dial of a node that the topology lacks, so the two sides exchanged no topology, evidence, generation or instance. The dial only delayed a leader that had not begun to serve.

## Fix

A refused dial now ends with an exchange of *introductions*. Each has its sender's instance, generation, topology and evidence.

| the unknown node | the acceptor |
| --- | --- |
| has its instance and generation | adopts the topology and the evidence. The leaders then log the loss. |
| has a later or a concurrent generation | stops, as for a known node |
| has an earlier generation | continues. The unknown node stops, because of the acceptor's introduction. |
| has another instance | names it in every frame, and so does each receiver. No leader serves until 5 s after the last dial. |
| is empty, or knows that it is removed | continues |

A leader that needs evidence now waits only for each unknown node's first introduction. Before, an empty or a lost node that kept dialling stopped every such leader for good.

## Options

These were compared by argument.

| option | result |
| --- | --- |
| Send only the topology, and let the link carry the evidence | The first design. Old disks that serve can commit another change under the same version, such as a split by the balancer. No link forms then. So the introduction has the evidence, which counts for the groups that both topologies share. |
| Exit or freeze for another instance | An exit leaves no `status`. A freeze needs `recover`, also if the operator meant to rebuild with fewer nodes. |
| Refuse service until a restart | In a large cluster the added node dials few nodes, so the refusal must spread. It would then return to each restarted node from the others. |
| **Refuse while the node dials** | Chosen. `bootstrap` has the same rule. The expiry is a time on the fence clock, because a duration grows each time that two nodes pass it back and forth. |
| Treat that node as a known one of an earlier instance | It would exit, and the empty cluster would go on serving. |

## Results

On real processes, one run each. After the added node's start, the old disks refused every read and `status` named the loss. The new cluster gave its last answer 0.08 s after that start, and served again 5.2 s after the node was killed.

## Cost

One more round trip for each refused dial, and a new message in cluster version 9. A forgotten node of an earlier cluster stops a rebuilt one that lacks it, until the operator stops it.

## What remains

- Nothing can tell before the added node runs. The disks and files of the others are then exactly those of a cluster that never added it, which must serve. So the first read of the tester's script cannot be refused.
- Above 128 nodes, a leader that already serves hears the evidence only once it sends a mark to the added node or to a node that this one has dialled. That holds for any late witness.
- If the old disks have given the node's ID to another added node, the dial is not that of an unknown node, and carries no introduction. `add-node` refuses that unless the deployment directory is old too.
- A bootstrapped cluster that gets the current file before the added node returns knows that node. The node then exits, and says that its directory belongs to an earlier instance.

## Tests

internal/simulation/introduction_test.go has a test and a mutant for each row of the first table. `TestInstanceCreatedBesideAddedNode` and `TestLeaderServesBesideUnknownNode` in test/deployment run real processes.
The latter had required that `status` names an unknown node. The nodes now learn of it, so the test requires the report of the loss.

# A lost node returns with a lost topology change

**Problem.** Seed 77100092 of commit 3fc05ea0, with `-tags invariants`, failed because two nodes had different changes as version 7. The disaster took all three replicas of the topology's shard
just after a split's first change had committed, and before any node had adopted it. The recovery continued without node 3, and the split made the change again with other creators.
Node 3 then started, and adopted the first change from its own replica, 43 microseconds later and before it had heard a peer.

## What the product does

Node 3 was still in the earlier generation, in which its change 7 is committed. A link compares generations before it reads a frame's changes, so the change cannot reach the later one.
The tests in `internal/simulation/lostchange_test.go` run each case in simulated time. None ran on real processes.

| case | result |
| --- | --- |
| The lost node has the change only in its replica's log, or has stored it | It stops, and no other node adopts the change. After `discard` it has the cluster's changes, and reads the right values from both splits' sources. |
| `recover` does not name that node in `--lost` | The command refuses. |
| The node's cluster file has the change too | The change survives `discard`. The digests differ, so the node commits nothing, and no serving node adopts the change. It rejoins with another file and an empty directory. |
| The node has stored the change, and gets the cluster's current file before `discard` | It does not start. The error had been "change 7 is X, expected X", and now names the cause and the steps. |
| Only the node that runs `recover` has the change, and fails at once | The topology's shard waits for that node's evidence, still after two minutes, so no other change takes the version. |
| The source has logged the cut, the changes are lost, and a later change reuses the target's group ID | The moved records are refused, also after a second recovery. The manual already had that limit. |

For the last row we also tried a split of another shard and an added coordinator, each with the crash at five delays from 50 ms to 3 s after the change. No read returned a wrong value.

**Wrong guesses.** We expected the fifth case to diverge within one generation, because a plan does not carry the topology, and were about to add it. The wait for evidence makes that unnecessary.
We also expected an empty shard to answer "absent" for the moved records in the last case.

## Decision

| option | result |
| --- | --- |
| A starting node reads no topology from its replica until it has heard a peer | Not built. A node that had stored the change would still have it. |
| The checker ignores every node of an earlier generation | Rejected. It would also skip recoveries that lose nothing. |
| After a recovery that has lost commits of the topology's shard, the checker compares a node of an earlier generation only up to the kept version | Chosen. The seed fails without it and passes with it, both at 3fc05ea0. |

The checker also skips the descriptors of such a node while it has a lost change. It compares the node fully from its `discard` on.
`TestLostChangeOnNodeOfEarlierGeneration` has four cases in which it must still fail.

## A model-labelled review of three earlier relaxations

| commit | finding |
| --- | --- |
| 4f5e3749 and bd18fabb: `forgetLostChanges` | It hides no wrong answer that we could produce. It applies only if the plan reports a possible loss and no replica with every commit has survived. It does admit the reuse of a group ID, which the last case above checks. |
| 20653c21: a second `recover` | It covers a real defect of availability, the known issue `recovery-misses-new-group`. The second run accepts any plan and restarts every engine, so in those seeds it would also repair another stuck group unnoticed. It excuses no further loss, because the checks use only the first plan's groups. |
| e2dae4f2: the order of `discard` | No check has changed, and the node stops again, which is safe. A real operator can meet the same case, so the manual now gives the order. |

## A second seed, and a model-labelled review of `hasLostChange`

Fixed seed 6 of commit cf7ca9ea failed with `-tags invariants` on two different changes as version 9. We guessed that node 2's cluster file had the lost change, and planned to let the simulated operator replace that file.
The trace shows the first seed's case instead. Node 2 crashed before any node had adopted version 9, and adopted its own change 351 microseconds after its next start. After `discard` it adopted the cluster's version 9,
so its file did not have one. With bd18fabb and ad13527b applied to cf7ca9ea, the trace is identical up to the failure and the seed passes. Neither the operator nor the product has changed.

The review found that `hasLostChange` excuses a node only after a lossy recovery of the topology's shard, and only while the recovered generation supersedes the one on the node's disk.
It never excuses an empty node, or a node of the recovered or a later generation. It is wider than the case in two ways:

- It also excuses another generation with the same counter. Such a node stops in the same way.
- It accepts any changes after the kept version, not only the lost ones, and checks none of that node's descriptors, also those of the kept groups.

## Not checked

- An empty node may first hear a discarded node whose cluster file has the lost change. By the code it then adopts that change, and is ignored in the same way.
- A node with such a file may rejoin while the cluster commits another change under that version. The nodes would then form two sets that ignore each other.
- The only node with a change may lose its disk right after the recovery. The stored plan may then name a group whose ID a later change reuses.
- The simulated operator never replaces a cluster file that has a lost change, so a seed with that case would fail.

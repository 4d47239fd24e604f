# Ordered incarnations

## Problem

Processes had random IDs, so a replica could not tell a predecessor from a clone. Clone checks, notices and a stored list of
predecessors narrowed that, but a predecessor that the disk lacked still stopped a group, and so did a returning peer after a forced recovery.

## Decision

Each replica takes a counter above all that its members know, and members store the highest.

| question | chosen | rejected |
| --- | --- | --- |
| Scope of a counter | One group | One node: after a lost disk, the peer of a second group can refuse a counter with which the first has joined, and the process would exit. |
| Storage | A record of the shared log, copied before a truncation | The store, where a batch costs several syncs. The end of each group record, which every commit would pay for. |
| Refusal of a learner that has omitted a voter | It recovers again | An exit, because that voter may only know a predecessor. |

## Membership changes

Ordered IDs alone are not enough. The clone of a learner joins without one voter and is promoted. That voter and the original then learn the
descriptor from any node, and form a second quorum.

The first fix made a replica recover again if it was one of three voters and another lacked its ID. It failed
`TestRemovedReplicaKeepsNoTombstone`, where a move beside a voter with a stalled disk stopped the group. Now a promoted learner needs two voters
to confirm its ID under the new descriptor. Two of three voters have stored any clone, so the sets intersect.

`test/model/incarnation_test.go` searches one move with a clone of each node, and omits each clause in turn. It has no log and no lost disk.
It found a fault in the implemented fix: an original that had not joined yet used reports from before the promotion. A promotion now discards them.

### A voter that misses its demotion

A voter that was paused throughout its demotion and the promotion of its clone saw itself as a voter in both descriptors, asked for no
confirmation, and formed a quorum with the voter that the clone had omitted. `TestPausedVoterMissesDemotion` reproduced that at the first attempt.

| option | result, by reasoning |
| --- | --- |
| Confirm after every skipped descriptor | A voter that has missed one move needs both other voters, so the group stops where Raft would serve. |
| Store each voter's promotion epoch in the descriptor | Exact, but a new format, and one more field for every writer of descriptors to get right. |
| No omission for a former member | In four nodes, no node could replace a silent voter twice. |
| Count the epochs (chosen) | An epoch moves one node one step, so a hidden demotion needs two epochs beyond the visible changes. One move with its change of placement leaves one. A voter that has missed two moves may need both other voters once. |

The model has this history too, and finds the second quorum without the count.

## Declarations

A declared copy whose original resumed looked the same as a declared restart. Trusting the higher ID let the copy win an election without the last
commit. Making it recover again when a member returned stopped the group. Neither could be right, so `declare-current` is removed, and `recover` ends the wait.

Several tests had used a false declaration to make a group lose a commit. They now start the silent nodes on old disks for a while, which
has the same effect, and then return the newer disks.

## IDs after a recovery that loses commits

A simulator seed stopped a node with `duplicate node identity`. The two planned voters had lost the node's last ID, and agreed on a lower one. A former member then rejoined with the lost ID,
which looked like a clone's. A counter now starts above the descriptor's `Generation`, which is an epoch that each such recovery raises by about a million.

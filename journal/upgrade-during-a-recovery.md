# Upgrading a cluster whose forced recovery is unfinished

## Problem

Up to cluster version 7, `recover` changed one group on one node and drew a random generation for it. From version 8 a
generation belongs to the whole cluster, and every earlier directory becomes generation 0. The check that keeps two
sides apart therefore sees one side, although the directories may hold two histories of a group. The code that dated
recoveries and decided between them is deleted.

We made such directories with the binaries of 412e638 and 9e281f6: a sole voter, a replica stored as superseded, a
reported conflict, a partition that never healed, recoveries on both sides, and a recovered group with two voters.
Release 4d098ff has no `recover`.

## Decision

A replica whose generation differs from that of its group's newest descriptor is *disputed*. It stays intact and
exchanges no data. `recover --from` keeps one side and sets the other aside. A stored sole voter does not lead.

| Question | Option | Result |
| --- | --- | --- |
| Which side continues | The higher generation of each group, unless `--from` names a node | Built first, and wrong. After recoveries on both sides the values are random, so the groups chose different sides. Of three bookings on each side, the cluster kept one of the first side and two of the second. Every counter still added up, so only the IDs showed it. |
| | Ask only if a group has two generations above 0 | Rejected by reasoning: in a partition each side usually recovers different groups, so each group has one such generation and the sides still mix. |
| | `--from` for every group with data of two generations | Chosen. It takes a list, because in a larger cluster no node has every group. |
| A replica stored as superseded | Set it aside when the node starts | Built first. The earlier release stores that state before it has ruled out a conflict, so this chose for the operator. It also removed the only source if the recovered node's disk was lost. Its export had 0 of 6 records. |
| | Treat it as disputed | Chosen. It equals the replica of a node that learns of the recovery after the upgrade, so one state is deleted. The cost is one more `recover`. |
| The recovered side during a dispute | Stop it | Rejected. A node that returns from an old outage would stop a group with a quorum, which it cannot do from version 8 on either. |
| | Let it serve if it has two voters | Chosen. `status --check` fails, and its later commits are set aside if the operator keeps the other side. |

## Checks

`test/model` searches 2,194 states of four nodes and two groups, from every combination of stored generations and
voters, with abstract Raft. No commit loses its last copy or has only one, no log mixes the sides, and both groups
continue the same side. Omitting any of six clauses gives a counterexample. The model has no evidence, terms or intents.

`test/format` runs the same cases on five fixtures that 412e638 wrote, and keeps each side in turn where both committed.

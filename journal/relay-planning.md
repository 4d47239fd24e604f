# Relays that change at run time

**Decision:** the preferred leaders of a site's coordinators revise its list of relays. They replace a relay that is silent or avoided, add one when most are busy,
and move one to a machine with more cores. [The manual](../docs/operations/scaling.md#changes-of-relays) has the thresholds.

## Problem

The [first plan](source-selected-paths.md) followed from the topology alone. A dead relay left half as much again to each of the other two, which
were expected to be 67% busy on one core. The selection also ignored that a site may have a few larger machines.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Who plans | The current leader of the first coordinator, with its Raft term as the version. After that machine's failure the leader is at another site, and cannot measure this one. | The preferred leader of each coordinator, each 3 s later than the one before. The higher number wins, and then the higher node ID. |
| How the list spreads | A section in every frame. It would cost each of the 240,000 relayed links a comparison, and small clusters a byte. | A digest in each bundle. Every node already probes its relays, and relays probe each other, so the list crosses the cluster in three hops. |
| What capacity is | The idle cores alone. A relay's own work lowers them, so the relays would move for ever between equal machines. | Idle cores rank the candidates, but only trouble or 1.5 times the cores cause a move. |
| When candidates are probed | Always. That gives a coordinator 22 more peers, and peers are what costs on one core. | For 1.5 s in every 30 s, and while a relay is in trouble. |

## What needed a guard

Each has a test in `relay/planning_test.go`, and all but the last two have a mutant.

- **A restarted node knows only the first relays.** If all of those are dead, it probes nobody who has the list. A revised relay therefore greets the nodes of its site that do not probe it.
- **A fourth relay changes every path**, because a path's index is taken modulo the count. The new paths have no connections yet, so a source keeps its old one until a new one works, for up to 2 s.
- **The two relays of a path connect directly.** When two nodes become such partners, a direct frame overtook those on the old path, which the link takes for a loss. Their frames stay numbered until the stream is empty.
- **Machines start seconds apart.** The planner would replace the relays that start late, although they may be the large machines. A relay that has never answered gets a minute.
- **An isolated planner** sees every relay silent, but no candidate either, so it changes nothing.

## Not built

The number of relays never falls, and load adds no coordinator. The thresholds come from the design's replay on one-core machines, and are not tuned.

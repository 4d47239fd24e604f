# Changing the topology of a running cluster

## Problem

The topology was an immutable value built from the cluster file. Nodes had to be added, replaced and removed, and sites added, without
losing a commit and without work on the booking path. Rule F10 complicates membership: any disk may be old, including the one that
remembers who the members are.

Only the chosen options were built. The costs of the others are reasoning, not measurements.

## Where the topology is committed

| option | cost |
| --- | --- |
| A metadata Raft group | A third kind of state machine, with its own placement, routing, status and heartbeats in every cluster. |
| Each group's own log | No order across groups, and node IDs still need one authority. |
| One record in shard 1, written by an ordinary transaction (chosen) | Changes wait while that shard has no leader. Its three replicas read one record every 100 ms. |

The record is the list of all changes, so a version is a length and a difference is a suffix. A frame carries the sender's version and
the suffix that the receiver lacks, as it does for revocations; with no change in flight that is two bytes up to version 127. No message
can therefore name a node or a group that its receiver does not know. The list is never compacted, and is limited to 1 MiB.

## How a replica moves

| option | cost |
| --- | --- |
| Raft configuration entries, with a learner | Keeps three copies throughout. But recovery must hear every member, and a replica with an old disk does not know the members, so it would need a second recovery procedure. |
| Give one slot to an empty replica (chosen) | The group has two copies until the new replica has caught up, and needs both other members until they have reported. |

The rules are in `internal/consensus/membership.go`. Requiring equal memberships for every message would be simpler, but would stop the
two members that stay until both have stored the change. So only position reports require it, and other messages compare two slots.

A slot stays on its site. That keeps three distinct sites by construction, and lets a node's site identify its slot.

The handover before a move is a request that expires after 10 election timeouts, not a version of the topology. A controller that dies
leaves nothing to undo, and safety does not depend on the request.

## Wrong guesses

- A node may route by a version before it is durable, because only replicas need durability. That holds for moves but not for a new
  site: the log can be durable with an entry that names a group of a version that the crash loses. The first fix covered lock records and
  decisions. `TestLogNamesAGroupThatTheStoredTopologyLacks` then failed on the revocations that every entry carries, after 2,081
  random seeds had passed. A replay now accepts such a group, and a leader waits for the topology before it restores those locks.
- An idle Go client would see the node's version in the answers to its probes. It sends none while idle, and so knew only the first
  three nodes when all of them had been replaced. A node now sends a frame on each change.

## Evidence

Seeds 7,000,000 to 7,005,063 committed 10,202 moves, 2,912 added nodes, 1,711 removals and 1,155 added sites under faults, with no
violation of safety. Three seeds exceeded the 90 simulated seconds that all operations of a seed then shared. The one that was traced was
still moving replicas, with a slow disk and snapshot chunks of 32 bytes. Each operation now has its own timeout, and all three pass.

The simulator is weak evidence for the rules themselves: it found none of the 7 mutants of [hazards](../docs/internals/hazards.md) in 200 seeds.
Each needs a node to stay ignorant of a version, and any frame ends that. Scripted tests catch all 7.

`TestReplacementOfEveryNodeLosesNoBookingAndNoHold` replaces all three nodes of a cluster of real processes under bookings and holds. One
run made 24 changes and committed 416 bookings; no booking failed and no hold was aborted. The latency during a move, the move of a large
shard, and the throughput that a site gains from another node were not measured.

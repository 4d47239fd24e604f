# Membership in each group's own log

## Problem

A [move](topology-changes.md) gave a slot to an empty replica, and the source deleted its copy at once. On six real nodes, with one follower cut off
and the leader's disk lost, 20 acknowledged bookings were gone. A machine that died during a move stopped the group and every command that
could have repaired it. A dead member was never replaced, so each later restart of a neighbour stopped their groups.

Only the chosen options were built. The costs of the others are reasoning, not measurements.

## How a replica learns a configuration

| option | cost |
| --- | --- |
| The library's configuration entries, with the configuration in manifests, snapshots, reports and votes | Four formats change, and each path needs its own rule. A replica without the entry still needs the list of members to recover. |
| An ordinary entry with a tag byte, a store key for each group, and a version in every message (chosen) | One byte in each message of a group that has never changed, and up to four for its first 255 epochs. The host makes the library's checks itself. |

One rule then covers reports, votes and snapshots: a replica acts on no message of a later version than its own. It may adopt a descriptor whose
entry it lacks. That is safe, because a majority of the new voters intersects the majority that committed the entry, so such a replica wins no election.

A tombstone is the descriptor alone, without a term or a log position. Its receiver learns that the sender is no member, and then needs no report from it.

## Who drives a move

| option | cost |
| --- | --- |
| The command proposes each entry | An interrupted command leaves a learner, whose report every restart needs, or four voters. Replacement needs a second driver. |
| A source and a target in the descriptor | Undoing, two replacements at once and the return of a dead node are each a special case. |
| A placement in the descriptor, which each leader converges to (chosen) | Up to 100 ms for each entry. An interrupted move continues, so it is undone by another move. |

A substitute is a voter outside the placement, so the return of a dead node is an ordinary move.

A leader whose replica goes hands over before the promotion, which costs a second handover. With one, a coordinator would wait for its holds
while the group has four voters, two of them on one site, and the loss of that site would stop it.

Only the copy is paced. The removal of a dead voter is not, because a group that waited for a copy slot would still be stopped by a restart.

## Wrong guesses

- Any two members would exchange descriptors through their messages. A node that knows no shared group ignores the other's hello, so no message of the
  group was ever sent, and a learner that had missed its addition blocked every restart. Versions now also travel without a session.
- A snapshot from a learner could end like one from a leader, as an empty append. The receiver then took the learner for the leader and stopped
  copying, in 3 of the first 100 random seeds.
- A controller could refuse a move from its own directory. The simulator found a stale one that refused a valid `--from` in seed 25000031. It now
  compares its epoch with the leader's first.
- The fault runs could keep a node dead until its replacement. A link fault that included that node waited for it and stayed in force at the others, so the group had no
  quorum for 58 s. Each node's fault now ends by itself.
- The existing snapshot transfer would always start. If the log outgrew its limit during each checkpoint, none was ever recent enough, and a move waited
  for 90 simulated seconds, in 1 of 1,614 seeds with checkpoints of 4 KiB. The leader now keeps the entries after a checkpoint that a follower waits for.

## Evidence

| check | result |
| --- | --- |
| `TestRandomMembershipChanges`, 1,500 seeds of arbitrary permitted changes under crashes, lost disks and message faults | No failure |
| Simulator, 2,012 seeds from 25100000 at commit 7f1d0bd: 68,748 descriptor entries, 586 removed sites, 324 restarts after a replacement | No lost commit and no stuck change. Two seeds missed the cleanup bound just after an election, one of them without any change of members. |
| Two runs of `bench --scenario faults --sites 5 --duration 90s` that include `move` and `replace` | Both histories verified |
| One run of `mix` at 1,500 bookings a second on 4 sites of 150,000 records, on a shared machine | Two moves of a leading shard replica to another site took 1.8 and 2.3 s, and a `rebalance` of two followers 2.2 s. No booking failed. |

The move of a shard of many gigabytes was not measured.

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
It does not cover a voter that is paused throughout its own demotion and a later promotion of its clone; that voter asks for no confirmation.

## Declarations

A declared copy whose original resumes looks the same as a declared restart. Trusting the higher ID failed `TestDeclaredCopyIgnoresOriginal`, so a
declared replica recovers again when a member that lacked its ID returns. Only the removal of `declare-current` ends both of its known issues.

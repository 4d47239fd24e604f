# Restarts beside a dead node

**Problem.** A restarted replica needs every member's report, and a leader without a continuous voter needs every node's evidence. So one restart beside a dead machine stopped the groups that the two shared
until the replacement, which takes a minute and cannot start without a quorum. A restart of all nodes stopped every group, however long the machine had been dead. Both needed `recover`.

## One restart: suspension

| option | result |
| --- | --- |
| Remove the silent voter after a second, and continue with two | It needs no new rule. But a voter that was only cut off could then not take the place of another that fails, which `TestReplacementLeavesTwoVoters` requires. One double fault would be traded for another. |
| Raise the silent voter's incarnation ID | It then recovers like a restarted one, which needs both others. The same trade. |
| Make the suspension a descriptor | It would get storage and gossip for free. But its end must be possible without the partner, and the votes for that commit could be forgotten. |
| Replace the voter within seconds | A copy of a large shard takes minutes. |
| **A stored suspension with witnesses** | Chosen, as the study of recovery proposed. |

The implementation differs from the study's model in these points:

- A node stores the highest *ended* ID apart from the suspension that binds it. The partner and a witness then do the same thing, and one query both stores an end and asks for one.
- The release is stored. Otherwise every later restart would need the partner or the witnesses again, which may have been removed.
- A suspension outlasts changes of the descriptor, so that a restart during the replacement works. The argument needs only that every quorum has one of the two partners, which holds for up to four voters.
  Binding it to one epoch was simpler, but left a window at each of the four steps.
- A replica asks a witness only once a member has stored its incarnation ID. A witness could otherwise know an ID that no member does, and stop a successor as a clone.
- No witness shares a machine with a member, because one disk image could hold both a voter and its witness.

The suspension lives in the record of the incarnation IDs, which already delays reports until it is durable.

Without witnesses, only the partner can release a voter. A cluster of three machines therefore suspends only a node whose port refuses connections. A machine without power looks like a partition, and is not covered there.

**Cost to the promise.** A witness's old disk now counts as the group's one old disk. Asking four of five witnesses would tolerate one, but not two, and would stop more restarts.

## All restart: absence

Waiting for only a majority of the witnesses was rejected earlier, because it serves stale data where the wait refuses.

| option | result |
| --- | --- |
| A topology change that marks the node as absent | Every node would learn it from the others after its restart, so it says nothing about what an old disk had told the absent node. |
| Block a returning node until a majority has stored its return | It closes one more case: the node returns, reaches only the nodes that later roll back, and fails again. But a blocked node is no witness either, and its clients then use those nodes, so the same loss would be wholly undetectable. |
| **Each node stores the absence itself, and a leader needs it from all** | Chosen. The record follows the node's entries in its log, and the node sends no mark afterwards. So a disk with the record has everything that it told the absent node. |

A node stores an absence only while its replicas are continuous. Otherwise two old disks would declare their only witness absent ten seconds after their start.
In the case that stays open, the group serves until the absent node returns, and then reports the loss.

## Evidence

The model of the suspension has 2.5 million states, and each of its seven clauses is necessary. `TestRandomSuspensions` ran 100 seeds with old disks and changes of membership,
and saw a replica that had joined without a report at 545 of its faults. The absence was modelled later, in an [independent check](independent-check-of-absences-and-partners.md) that added three clauses.

Seven processes ran on four cores of an overloaded machine, so the times are upper bounds. Before the change, the shards in the first two rows and all groups in the last waited without end.

| fault | method | seconds until every shard or group serves, each run |
| --- | --- | --- |
| A node is killed, and 5 s later another | First commit at each shard, from the new process's start | 1.8, 2.6 |
| A node is cut off, and 5 s later another gets SIGTERM | The same | 2.7, 1.2 |
| All nodes restart, and none is dead | The same | 1.7, 0.9 |
| A node is killed, and 5 s later another, under load | `bench --scenario double-fault`, from the second kill | 3.2, 2.4 |
| A node is killed, and 90 s later all others, under load | The same with `--fault restart-all`, three clusters at once | 5.1, 4.6, 4.1 |

A new leader still waits 600 ms for the dead node's evidence before it serves. For an absent node that wait is not needed, but it lets a node that returns with the others answer in time.

## Limits

- A restart within about 1.5 s of the other node's failure waits, and so does a restart of the substitute in the 0.2 s between its promotion and the removal of the dead voter.
- Two restarts in one group wait for a dead node that still has a replica anywhere. Letting such a node be absent would need a stop of all messages to it.
- If a partner and most witnesses are removed before a bound voter is released, that voter stays bound. It ends a suspension as soon as the descriptor makes it useless, while the partner still runs.

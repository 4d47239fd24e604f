# Second independent check

A model-labelled check of child outcomes, final and fresh answers, membership, loss, damage and the upgrade from 0.1.0. The model had written none of that code.

## Problem

Each of these had tests of its own, mostly with one fault at a time. The question was whether the promises hold for an operator who has only
the binary and the manual, when faults combine. All runs used real processes on one shared 32-core machine, at a load average of 40 to 250.

## Method

The clients use HTTP/JSON and share no code with `fencetx verify`. Each of 14 owns one voyage at every site and has one request outstanding, which
it repeats through random nodes until it is answered. It therefore knows the exact value of its records. One request in eight has a timeout of 50 ms.

| promise | check |
| --- | --- |
| Fresh reads, durability | A quote through a random node after each answer equals the client's own count. |
| Atomicity | During an unknown outcome a quote equals the state before or after. A quote of all shared voyages and accounts has equal sums. |
| Final answers, at most once | A repeat or `GetBooking` of any earlier ID has the same status, reason and berths. |
| Serializability | The final export has exactly the acknowledged bookings, each quantity follows from them, and no window has two. |
| Backups | The last one is restored into a new cluster, is consistent, and has every answer from before its start. |
| Recovery | No node exits by itself, and `status --check` passes within 50 s of each round of faults. |

A round overlaps three faults, and every fourth also kills all nodes. Clusters had 4 to 8 nodes, any variant, and a `replacement-delay` of 5 s.

1. A disk is emptied, rolled back or damaged, also on a running node or one that was already replaced. Or a node or site, live or dead, is removed and keeps taking requests.
2. Four moves, a rebalance, a backup, or a node that is dead or cut off for longer than that delay.
3. Up to four kills, drains, pauses, cuts, delays and clock steps.

## Results

| check | result |
| --- | --- |
| 17 runs of 3 to 5 minutes: 281,354 requests and about 1,400 faults and changes | No wrong answer and no loss. Four ended at a removal that did not finish (below), without the final export. |
| A site of two nodes dies, with default settings | Replaced after 64 s. The rest then restarted together, one of them empty, and served. |
| Two or three disks lost or rolled back, 5 runs | `status --check` failed each time, no client got a wrong answer before `recover`, and that restored service. |
| One random file damaged on every node, 20 runs | All healthy without a command, and complete. |
| 17 kinds of damage to the other files, on one node and on all three | Repaired or refused. See `identity.json` below. |
| Two concurrent restores, one paused, with nodes killed, 10 runs | Complete; no later write was undone. |
| A cloned node beside a running, paused or cut-off original | The clone exits. |
| 0.1.0 under load: drained, killed, after moves, after a replacement, during a move, with one empty disk | Directories and backups open whole, also when a node later returns to its version 1 copy. |
| 0.1.0's tutorial, examples, fault history, and IDs in NFD or with spaces | They work after the changelog's steps. |
| 39 nested programs as a procedure, with a key, and in a session at three positions | What the caller was told agreed with what committed. |
| Random nested programs under faults, 60 s a seed | Three of five seeds failed. After the fixes below, those three and all seven further ones pass. |

## Faults found

| fault | cause | fix |
| --- | --- | --- |
| After `add-site`, the first three nodes were emptied. They formed a healthy cluster and wrote an empty backup. | Their cluster file lacked the added nodes, so they refused the only nodes with evidence. | No instance is created while an unknown node dials, and `status` names it. |
| With old disks instead, they still served. | The first fix covered only new directories. | A leader that needs evidence waits too. |
| That loss was then dated after its own evidence. | The group had logged later times. | It is reported as of any age. |
| A cluster that was rebuilt after `remove-site` waited for the removed nodes. | Only additions reached the deployment's `cluster.toml`. | Removals record themselves. |
| One bit of `identity.json` gave the advice to discard the directory. | No checksum. | A checksum that omits the node's name, so that a peer's copy repairs it. |
| A shard of 500 records of 1 MiB moved at 3 MB/s under a memory limit of 768 MiB. | Raft messages overtook one that had filled a frame, so each retransmission delivered one chunk. | They keep their order, and the rate counts bytes: 24 s, or 21 MB/s. |
| A batch of 4,096 reads of 1 MiB took three nodes to 1.5 GB under a limit of 1 GiB. | No bound on a transaction's pending outputs. | A refusal; the peak is 0.7 GB. |
| A concurrent `rebalance` and `remove-node` made 800 epochs in 80 s, and neither finished. | Each undid the other's moves. | A command stops when it needs one move again and again. |
| A scan of an empty range ignored a cancelled context. | The check was in the loop. | It precedes the scan. |
| A callee got `expired` at the deadline of its caller's context. | Its own timer sometimes preceded the cancellation. | The call says whose deadline it carries. |
| A restore that another had overtaken advised a new cluster. | It compared records that applications had changed. | It reads the marker first. |

For the first fault, stopping a node when an unknown one dials was rejected, because its restart would find an instance on its disk.
The chosen wait of 500 ms, two dial backoffs, applies to a new cluster and to a leader in a process that has just started.

Wrong guesses: the slow move was first blamed on the machine's load, and then on the store's pacing. It was as slow at a third of the load, and the
store was idle. The first three fault runs ended as stuck removals: a machine was gone and a neighbour had restarted before its replacement.
That is rule N3's documented wait. Later runs followed the manual and used `recover`, which lost nothing.

## Changed tests

| change | verdict |
| --- | --- |
| Each node's operator fault ends by itself | As strict. Only the overlap with a stopped node's fault is shorter. |
| The simulator forgets descriptors that a disaster erased | As strict. It applies only after a loss beyond the promise. |
| `TestLogNamesAGroupThatTheStoredTopologyLacks` waits 4 s | As strict. The wait is part of its set-up. |
| Five hazards cut or hold further links | Each catches its mutant. |
| A slow disk's delay is tested at the disk | Weaker: no test shows that the operator's request reaches the disk. |

## Open

- A replica skips a digest while it writes a checkpoint. At a load average of 250, with the short intervals of two tests, a follower verified none for a minute.
- A damaged `identity.json` or a missing marker file of the store stops the whole node until an operator follows its message.
- An added node that is down or cut off gives no evidence to nodes that do not know it.
- One call with a timeout of 2 ms returned after 676 ms, when the machine was overloaded and its node had lost its lease. It did not recur.
- One of three transactions with 15 MiB at each of four shards ended in an election, on the loaded machine.
- Not tried: power loss, a real cgroup (`GOMEMLIMIT` stood in), more than a dozen nodes, certificate rotation, and the TypeScript client.

# The simulator's sweep of the release

**Problem.** The release is to pass 20,000 fresh seeds. The tests run only seeds 1 to 60, and 2 of the first 300 failed, so more failures were likely.

## What a seed costs

A seed has about 680,000 events and 120,000 frames in 54 simulated seconds (the mean of 120 seeds). The machine was shared, and its hypervisor took 25% to 48% of the processor time.
One core then ran 0.18 to 0.27 seeds a second. At that rate, 20,000 seeds need 40 to 60 minutes of 32 cores.

The profile of 12 seeds is flat, and nearly all of it is the engine: allocation has 14%, Raft's host 18%, the executors 24%, and the delivery of frames 14%.
The checkers' calls of `GetStatus` have 4%, and the event queue 3%. The tag `invariants` made no measurable difference (43 s with it and 44 s without, though the executions differ).

| variant, run beside the others | user seconds for the same seeds |
| --- | --- |
| `GOGC` 800, as it is | 44.5 |
| `GOGC` 200 | 53.3 |
| `GOGC` 3000 | 44.5 |
| A profile-guided build, which takes 2.5 minutes | 44.9 |
| Transparent huge pages for the heap, in another pair of runs | 22.9 and 25.6, against 27.2 and 28.7 |

None was adopted. Only huge pages gain anything, about 13%, and the sweep would need three times the speed.

**Wrong guess.** We expected an expensive checker. There is none: most events are the iterations and heartbeats of nearly idle nodes, 1,400 events for each transaction.

The command's watchdog took a seed of over one minute for an endless loop, and ended two sweeps on the busy machine. It now waits ten minutes.
The replay command in a failure always had `-tags invariants`, which changes the execution. It now repeats the binary's own tag.

## Findings

### A recovery misses a new group

Seed 1001004 timed out in the split beside the disaster. The change that added the split's target had committed 30 ms before the disks were lost, and no node had adopted it.
So the plan lacked the target. The recovery then replaced every directory's token, the change arrived with the old ones, and all three replicas of the target stayed blank.
In seed 3000124 of the short variant the source had also been recovered with a possible loss. It must then ask its target whether it has lost a cut, and so served no requests either.

| option | result |
| --- | --- |
| A directory also accepts its token from before the recovery | Not built. It needs a stored list of tokens, and does not help if two creators are lost. The group may also have committed on the lost nodes, and would then start empty without `--accept-empty`. |
| The plan reads the topology from the first shard's log | Not built. The change may be only prepared there, and its decision in a coordinator's log that the plan has yet to choose. |
| The operator runs `recover` again | Chosen, as the known issue `recovery-misses-new-group`. Both seeds then pass. |

This relaxes the simulator, which had required that one complete run of the command suffices. It runs a second one only for a group that the first did not know, and of which no running
directory has a creator's token. Every later check is unchanged. `TestRecoveryMissesNewGroup` has the expected failure, and then follows the runbook.

### A salvage counted as a dispute

In seed 1003134 an interrupted `recover` was repeated, and failed with `has one history on ... and another on ...; give --from the nodes of the side to keep`.
The plan's source was blank, so it adopted the planned descriptor only after a salvage of its store. The second voter had adopted it at once, and the two reported different generations.
An operator who had then chosen the second voter would have given up the source's later commits. A node that was frozen during the salvage would have kept reporting the dispute.

A replica now reports the planned generation from the moment at which its node has the plan. Test: `salvage-counts-as-dispute`.

### A node without replicas lost its evidence

In seed 1004142 a shard served an old value and reported no loss. Its three nodes had old or empty disks, and the only other member, which had no replica, had stored the evidence seconds before.
It restarted with no evidence at all.

`WriteNodeRecord` appended the evidence, truncated the log, and only then noted the log's last position as that of the evidence. But a truncation can append a copy of the incarnation table.
The noted position was then the copy's, and the next truncation released the evidence before it. A node with replicas usually keeps that part of the log for them.
The real log deletes only whole segments, so there the two records must also lie in different segments. The simulator's log may drop any prefix, which is why it found this.

**Wrong guess.** We first suspected a stored absence of that node, which is a documented limit. The trace showed that the node had answered, with the zero mark.

Reading the function showed a second case: a truncation between the append of a value and its sync released the previous, durable value. The log now keeps the last durable value and all later ones.
Tests: `vector-copy-replaces-node-record`, `unsynced-node-record-releases-durable-one`.

### A removed node joined an earlier generation

Seed 55310069 of commit 9f2a6bac, with `-tags invariants`, never settled. The simulated operator had discarded a removed node, whose cluster file named only two lost nodes, and then started one of those.
The empty node joined that one's generation, and stopped again when it heard of the later one. An empty node can know only what its peers tell it, and a stopped node is safe, so the product is unchanged.
The operator now discards removed nodes after the lost members, and the seed passes. No check has changed.

### Only a removed node kept a topology change

In seed 2002133, with `-tags invariants`, a lossy recovery gave up a topology change, and the split then made it again with other creators. The checker allows that only if no running node has the change,
and a removed node had it. Such a node takes no part in a recovery, and stops when it hears of one, so the checker now counts only members.

The trace also showed a defect of our own second recovery. It ran again at each wait, because the checker's topology had the group and no member's did. It now runs only once a member has learned of the group.

## Totals

The release's 20,000 seeds were not reached. Four shared cores ran 982 fresh seeds, of which 5 failed, and 507 seeds of a short variant, of which 1 failed.
Each failing seed passed after its change. No sweep has run on the last change of the checker.

Most runs skipped the seeds that draw large clusters, which cost up to ten times as much, so they cover relays less than a full range does.
The short variant, which is not in the repository, has 0.2 s of faults, at most four clients, always a split, and no restore. It ran about twice as many seeds for each core.

| commit | tag | range | most nodes at the start | seeds run | failures |
| --- | --- | --- | --- | --- | --- |
| 2ba5a19b | invariants | 2000000 to 2000010 | any | 11 | none |
| 2ba5a19b | | 1001000 to 1001119 | any | 120 | 1001004: missed group |
| a867ff1c | | 1002000 to 1002096 | 9 | 69 | none |
| 2434a86e | | 1003000 to 1003164 | 8 | 112 | 1003091: missed group; 1003134: false dispute |
| 2434a86e, short variant | | 3000000 to 3000592 | 6 | 270 | 3000124: missed group |
| fc7c4244 | | 1004000 to 1004303 | 9 | 220 | 1004142: lost evidence |
| fc7c4244, short variant | | 3001000 to 3001513 | 6 | 237 | none |
| b788d920, with the fix of the evidence | invariants | 2001000 to 2001155 | 9 | 110 | none |
| e2dae4f2 | | 1005000 to 1005205 | 9 | 147 | none |
| e2dae4f2 | invariants | 2002000 to 2002193 | any | 193 | 2002133: the checker of the topology |

The runs at a867ff1c and 2434a86e also had a first form of the second recovery. Every failure came in the last phase, the disaster.
About one seed in 200 failed, and the last run still found a new cause, so a sweep of 20,000 will probably find more.

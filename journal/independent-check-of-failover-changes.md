# An independent check of the changes to failovers

**Problem.** The work on failovers changed several protocol rules at once, and their authors wrote their tests. A model-labelled tester who wrote none of them
read each change, chose the promise that it could break, and aimed at that for about 35 minutes on 4 shared cores. The samples are therefore small.

## Method

Random faults rarely reach a new branch, so three temporary builds *amplified* one. They removed the conditions that only limit how often the branch runs, and kept those that its safety needs.
All simulator seeds were new, and had the tag `invariants`. Each run on real processes had 60 to 80 s of load and faults, and a checker replayed the clients' history.

| change | promise at risk | what was tried |
| --- | --- | --- |
| F5: an aborted root abandons a lost operation | No orphan sees an inconsistent state | 438 seeds. Amplified, 216 seeds: the root abandons the call without waiting for a new leader. |
| A new shard leader serves snapshots from its last entry on | Snapshots are consistent and fresh | The same seeds. The amplified build also asserted that no checkpoint's clock reading is below that of an applied entry. Read: restored votes, the gate of a restore, and the followers' write sets. |
| Clients leave a silent node after 300 ms | An ID takes effect once; only `outcome_unknown` may have committed | Read each caller of `WithCallerRepeat`. Two runs on real processes with pauses, kills and partitions, one of them on uneven machines. |
| N7: a slow leader resigns right behind its handover entry | No lost commit; one leader serves | Amplified, 216 seeds and one run on real processes: every handover leaves early, whatever its lease, and copies about 16 versions. |
| N8: reserved terms | An outcome never changes; a hold's read locks last until its commit | 265 seeds. Amplified, 158 seeds: every term is reserved, and a coordinator loses its followers about twice a second. Terms resumed 1,868 times, 145 of them with an open interactive transaction. One run on real processes with faults of 0.45 to 1.3 s. The sweep below. |
| Selected paths, retransmission, and the timers of relayed pairs | Each frame is a fence; a call runs at most once | Amplified, 152 seeds and one run on 12 real processes: every site has relays. That build also had the shorter leases and the retry's question. |
| Fewer default coordinators; no key `relays` | Stored data opens | Two clusters of the previous release were upgraded. In one, `add-node` kept the stored counts. The other was refused with the upgrade step, and became ready after it. |

A last build had all these changes without amplification. It ran 202 seeds, and once on real processes with eleven kinds of faults.

The sweep ran 1,000 scripted interleavings in the three variants. A renewed hold writes two shards and reads a third. Its coordinator is paused or cut off once or twice, for 0.3 to 1.6 s,
while commits, aborts and queries arrive through several nodes. Every reported outcome equalled the final one, both writes agreed with it, no rival passed the read lock of a hold that committed,
and a written record was free after each wait for the release.

## What was found

Within the conditions of the promises, no run lost a commit or gave a wrong answer. Two of the 1,431 seeds failed, both after the loss of two disks of one group.

**Open: a partial transaction without a gap.** Two of the three replicas of a coordinator and of two shards restarted on other disks, 0.3 s after a transaction's commit timestamp.
The third replica was elected in each group, and had the decision. No group reported a loss, `recover` had no plan, and the transaction stayed installed on one of its two shards.
A replay with the logs' positions shows the cause. One shard had committed entry 628 on the two replaced disks alone, and the third replica's log ended at 627. That entry presumably had the vote.
No node reported evidence of it, and only a forced recovery starts the comparison that finds gaps. The trace has no resumed term, and the election followed the unchanged rules.

`TestUndetectedLossReportsNoGap` confirms that mechanism, as the expected failure `undetected-loss-of-two-disks`. A shard's leader and a coordinator's leader follow each other's groups.
A vote's mark reaches the coordinator's leading *node*, but not its *log*. So the decision has a third copy, while the vote and all evidence of it are on the two disks that roll back.

| variation of the test | result |
| --- | --- |
| None: the shard's leader reaches only the coordinator's leader | x=0 and y=1. No loss, no gap and no plan. |
| The shard's leader is cut off only from its third replica | The shard reports the loss. |
| Empty disks instead of old ones, then a forced recovery | The shard reports a gap that contains the commit. |

[Marks in the log](marks-in-the-log.md) has since fixed it. At the time no fix was built, because a change of the protocol needs a model and a check of its own. The options were judged by argument alone:

| fix | verdict |
| --- | --- |
| Report a gap whenever a commit finds no intent | Every failover [repeats commits](reported-gaps.md). It also misses a commit that the shard had acknowledged, as in this test. |
| Compare the logs whenever a leader has no continuous voter | It needs no new field, but every full restart would report its open intents as gaps. |
| Wait until a node outside the group has stored the mark | It adds a sync to each commit. |
| **Log the marks on which an entry depends** | Preferred. A coordinator's entry has the latest marks of the shards whose votes it uses, and a shard's entry has the mark of the coordinator whose commits it installs. Each replica takes them as evidence. Whichever half survives then proves the loss of the other, and the existing refusal, recovery and gaps follow. |

The preferred fix costs one mark for each such group in an entry, and a new log format. Its model must cover marks that are replayed after a later leadership or a recovery.
A transaction that is lost in all its groups would still go undetected.

**Fixed: a group that a repeated recovery leaves stopped.** A plan had salvaged a blank replica, which ends its blank state in memory until it logs a record. The command was interrupted and repeated before that record. The frozen node's report applied
the first plan, and so showed a complete replica. The second plan therefore omitted the group and named no creator, the replica was blank again, and the group stayed stopped.

| fix | result |
| --- | --- |
| Log a record when the blank state ends | The seed passes, but a freeze can still precede that record's sync. |
| A loaded replica with entries reports its stored state until its first tick | Chosen. The seed passes, because the second plan includes the group. `TestPlanHidesStoredBlankState` fails without it. |

The fault was not reproduced on real processes.

Three guesses were wrong:

- A resumed term releases a transaction whose decision it had proposed. That looked like a lost write, but a shard applies a message's commits first, and no release after a gap.
- Refused requests can now share an age. Roots of one step always could, and an age decides only who waits.
- `add-node` might have given an old cluster the new default number of coordinators. It reads the stored file.

## Changed tests

The changed tests of leader placement, of the followers' write sets and of reserved terms follow their code. Twelve tests of relay restarts and withdrawals went with the earlier relays.
Their successors were compared only by name. The test of large results behind relays had become an ordinary one while its issue was open, because none of its 36 seeds was among the rare ones that miss.

## Not checked

- The TypeScript client's silence check, the retry hints, the renewals' priority, the skipped parse of a booking's JSON, and the start of incarnation IDs above the generation were read. No test aimed at them.
- Shorter leases, the retry's question and the followers' write sets met only random faults.
- No cluster had more than 40 machines or relays on separate hosts, and no run used TLS or the race detector.
- No gain in speed was measured again, and no run provoked a move for lateness on purpose.

# Simulator findings

## Problem

The promises concern rare interleavings, and the central one concerns what aborted activities read, which usual checkers ignore.
`internal/simulation` runs the real engines on a seeded clock, network and disk. [docs/testing.md](../docs/internals/testing.md) describes it.

A seed's execution changes with every change of the engine or the workload. The seeds below failed at the time; `regression_test.go`
forces the interleavings of bugs 1 to 3. Each of those tests failed or hung when its fix was reverted; the gateway has since begun to
redirect a refused `Begin`, which also prevents bug 3.

## Bugs

| | seed | check | cause | fix |
| --- | --- | --- | --- | --- |
| 1 | 1465 | serial replay | A one-shot transaction without writes committed with no log entry. Its coordinator's leader was deposed, the next term revoked its read lock, and a writer committed. The delayed reply then arrived, and the reader committed with a timestamp above the writer's and the old value. | Such a commit waits for one entry of the coordinator's term (`ConfirmTerm`). It costs a locking read one replication. Snapshots are unaffected. |
| 2 | 1039 | a client got no response in 90 s | A node heard a restarted peer through a one-way partition and forwarded a request, which was lost. The peer had no earlier frame, so it saw no gap and reported no loss. | A frame names the last sequence number that its sender missed. The receiver reports a loss if it had sent messages by then. |
| 3 | 200162 | the seed never finished | A leader in a handover accepts one-shot transactions and refuses `Begin`. Its refusal carried a route that said "accepting", so two requests that the node had forwarded to itself repeated each other for ever inside `Advance`, under the mutex. | A refusal's route never says "accepting". |
| 4 | 200827 | unavailability without faults | A node that hosts no replica receives no heartbeats. It took the silence for isolation and failed its requests. | Such a node never counts as isolated. |
| 5 | 201090 | cleanup bound | A new shard leader restored locks whose release time had passed, and kept them until the next timer slot (8 ms). | It expires them as it restores them. |
| 6 | 303682, 304996 | unavailability without faults | An activity that expired before its long-running calls had stopped replied "lost", and the client read that a leader was lost. | The reply carries its cause. |
| 7 | 408008 | cleanup bound | A node's links stalled for 3 s and then delivered their backlog. It measured its healthy clock at 4.5 times its peers' rate and slowed its fence clock by that factor. It then heard too few peers to measure again. | A rate error counts only if two measurements in a row show it. A real error is noticed 1 s later than before. |
| 8 | 407170, 408285 | cleanup bound | A transaction stayed in its cohorts after it had proposed its commit, so its locks were extended for as long as the coordinator's log stalled. | It leaves them when it takes its timestamp. |
| 9 | 900360922 | pairs | A long-running activity missed a round and expired, while its long-running call had received the new quiesce time. It recorded the child between them as aborted, so that child's read lock went and the orphan saw two records disagree. | An activity with an unconfirmed call learns no more facts. Test: `expired-parent-drops-locks-of-unconfirmed-call`. |
| 10 | 900271748 | cleanup bound | A round arrived after its own release time and took an intent out of doubt until the next timer slot (8 ms). | Only a release time above the clock ends the doubt. Test: `delayed-extension-ends-doubt`. |
| 14 | 915002315, 915006656 | a replica never recovered | The log outgrew the leader's retention during each snapshot transfer to a slow store. The retention grew only by the snapshot's size, 1 KB a round. | Each repeated transfer also adds the base retention. Of 150 seeds with slow disks and small checkpoints, 2 failed before and none after. Test: `TestSlowFollowerCatchesUpWithSmallSnapshot`. |
| 15 | 917013824, 917012906 | a decision was never delivered; a read never succeeded | The only relay of a site was cut off. A node of that site announced itself to the other sites only when it sent them something, and never to a removed node. | An idle node checks its relay twice a second, and a removed node dials directly. Test: `TestIdleNodeIsReachableWithoutItsRelays`. |
| 16 | 917008879 | expiry without faults | After a slow first operation, the root caught up with its extension and stopped expediting rounds. Its long-running callee waited a period for the new quiesce time, and started a call with 0.9 s left. | The round is also expedited if the previous quiesce time was within half a deadline. The seed is its only test. |
| 17 | 975007323 | the removal of a node took over 90 s | With 4 KB checkpoints on a slow disk, each window of a snapshot waited about 2 s behind the checkpoints of other groups. The log outgrew the retention in three transfers in a row, because bug 14's fix raises it only linearly. | A repeat doubles the retention: `TestRetentionDoublesWithEachRepeatedSnapshot`. Alone, that ended the repeats, and the seed still timed out in its ninth move. So a node that receives a snapshot also postpones concurrent checkpoints: `TestCheckpointsYieldToAnInboundSnapshot`. The seed's mean transfer took 3.3 s without that, 2.5 s with a postponement to twice `CheckpointBytes`, 1.6 s to four times (chosen) and 1.6 s without a limit. Each variant changes the seed's execution, so its pass is weak evidence. |
| 18 | 9489, 25500247, 303900107, 303900551 | a learner never caught up | Both voters returned to old disks and lost only descriptor entries, which no mark counts. A removed replica had committed them, and was added again. Raft never replaces a committed entry. | The replica detects the conflict, has the leader check its last mark, and then starts empty. Counting descriptors in marks would have stopped a group that had lost no data. Test: `divergent-replica-returns`. |
| 19 | 304000890, 304100079, 300700310, 300800123 | a repaired shard never served | A leader whose read had failed used up its executor's proposal round without a proposal. Only a proposal starts the next round, and the node led no other group. | Only a proposal uses up a round. Test: `failed-leader-uses-round`. |
| 20 | 301300321 | damage without a cause | A node truncated the log of a deleted replica before the deletion was durable. After a crash the replica was back, with a gap in its log. | The truncation waits. Test: `truncation-precedes-deletion`. |
| 21 | 302900504 | unavailability without faults | A long-running call started 85 ms before its root's quiesce time. The root gave it up, and blamed the shard's leader. | The error is "expired" if the shard has had less than one period. Test: `late-call-blames-shard`. |
| 22 | 402700242, 404600259 | a node never had a descriptor | Damage took a node's topology and left a descriptor with an added node. The node could not use it, and did not try again when the topology arrived. | Each new version takes the known descriptors. Test: `descriptor-precedes-its-node`. |
| 23 | 404500198 | a call got no response in 90 s | In a serial retry, the commit of a subtransaction was lost, so it kept the serial lock while the client renewed the transaction. | The [exemption](sibling-conflicts.md#other-deadlocks) after half a deadline. The check for a second deadlock therefore covers only shorter retries, in seeds without clock faults. Test: `open-child-blocks-serial-retry`. |
| 24 | 502900550 | unavailability without faults | A client cancelled a snapshot that waited for a coordinator's answer, and got the error of a closing node. | The code is "canceled". |
| 25 | 450000894, in a variant with more topology changes and lost disks | a move never finished | Two nodes were 14 s ahead. A rewind emptied the node's table of peers, so it followed the other's next frame. Their brief level frames restarted the peers' limit of 10 s on refusals. | A rewind shifts the table. Test: `rewind-forgets-peers`. |
| 26 | 450000361, in the same variant | a read missed a commit | The three first nodes started empty and formed a new cluster beside an added node. Even the current cluster file would not have made them wait, because it shows no replica on that node. | They wait for added nodes too. In that case the simulated operator now supplies the current file. Test: `instance-created-without-added-node`. |
| 27 | 603700094, 604100005, in the same variant | views | A client received the result of a tentative write, and started a call without the request that accepts the write. An abort undid or released the write before the call was quiesced, so the orphan read the old value. | A failing parent accepts such a child, and the call ends the shortcut of F5. The first change alone did not fix the second seed. Tests: `abort-undoes-received-write`, `shortcut-releases-received-write`. |
| 28 | 702800183 | a group without a leader | A repaired log was reported as intact, but a restart 0.4 s later replayed the damaged segment and marked it again. A second log had been damaged meanwhile. We first blamed the unsaved record of the repair, and the seed still failed. | A repair requests a checkpoint, and the damage is reported until that is durable. |
| 29 | 801000841, 803800087, 804400333, 804400903 | a group without a leader | A demotion left two voters. One lagged behind the other's log, whose checkpoint was then damaged. Only the learner could send a snapshot, and it was not asked, because its log was not the longest. | Learners supply the start of a damaged voter's log. |

Seeds 425, 889 and 1790 hung like 1039 and stopped doing so after unrelated changes, before they were diagnosed. No seed has hung
that way since fix 2.

## Bugs that the checks had excused

Both had been written down as limits, and the simulator's checks were relaxed around them. A scripted test reproduced each at the first attempt.

| | found by | cause | fix |
| --- | --- | --- | --- |
| 11 | reading | A restarted node started snapshots once it had heard any one peer. With an old disk and a slow peer, a snapshot returned x=0 after the same node had acknowledged x=1. The check compared only within one process. | No snapshot starts until the node's coordinator replicas have recovered. The check now spans restarts. Test: `snapshot-before-recovery`. |
| 12 | seed 406132 | Most nodes restarted after 6 s with the readings of their logs, heard each other first and refused the survivor. It rewound by 6.04 s and held old locks for up to one more deadline. | A node refuses no peer until it has heard every member of its groups. The check no longer excuses a survivor. Test: `restarted-majority-rewinds-clock`. |

The first form of fix 11 waited for the shard replicas too. A wiped node with 3.4 GB to copy then refused 38,000 of 50,000 quotes over 45 s.

Fix 11 does not cover a commit that the node only forwarded to a coordinator of which it has no replica. That would need a log entry before each
forwarded acknowledgement, or an answer from every coordinator before the first quote. Neither was built: the Go client always sends `minTimestamp`.

## A bug that no seed found

Bug 13 came from reading the other paths through the fix of bug 9. A long-running activity that had returned an error waited for its call until its own
quiesce time. If the call's timer then ran before the activity's, the activity was not yet fenced and undid its writes. The call, which had a later
quiesce time, read x=1 and then x=0. It needs both timers in one step of the clock, as after a pause of 90 ms. Such an activity now undoes
nothing. Test: `failed-parent-undoes-write-of-unconfirmed-call`.

## Limits, not fixed

Seed 101626 (eager, deadline 2 s, skew bound 2 s): a client abandoned an interactive transaction, the cohort extended it for another
1.5 s, and then its coordinator lost its quorum. The lock was still held 5.0 s after the client's last request, against a bound of 4 s.

An abandoned transaction aborts one deadline after its last renewal, and is extended until then. If its coordinator fails in that
interval, the locks last up to two deadlines after the client's death, plus the skew bound in the eager variant. The promised bound
runs from the abort and holds. Meeting it from the client's death would need a release time for each cohort member, and in the eager
variant no extension at all after the last renewal. The check first measured from the last renewal in every seed. It still does so in
seeds without faults, and otherwise measures from the abort.

`TestAbandonedTransactionIsReleasedWithinBoundOfItsAbort` forces that case at the defaults, in five phases of the rounds. The lock went at most 2.97 s
(hybrid) and 4.81 s (eager) after the abort, which is 5.97 s and 7.81 s after the last renewal. Leaving the cohorts once a renewal is late would
shorten the first, but a member without locks would then be forgotten while its call is in flight (`extension-overtakes-call`). It was not built.

Seeds 603500382 and 604300345 of the variant: both voters lost their last descriptors with their disks, and committed others with the same epochs.
The groups returned to their placements, but a removed node kept a lost descriptor. That is not fixed.

Seeds 801900375, and 701300584 of the variant: a forced recovery waited 6 s for a slow disk, and the simulated operator meanwhile forced another from a second replica. The later one
discarded a commit of the earlier. The command waits for its recovery, and a node now [refuses an overlapping one](operator-diagnosis.md#overlapping-recoveries). So does the simulated operator.

Seeds 804803135, and 490000007 of the variant: a demotion committed just as another voter was stopped or isolated, so the group of two voters waited for that one.
This follows from removing a voter before adding its substitute (N4).

## Faults in the simulator

- Seeds 299 and 347 asked for a stale snapshot from before the cluster's first election, which a shard rightly refuses. The workload now
  starts 250 ms later.
- The final read made one call for each record, and exceeded the fan-out limit once probes added records. It now makes one for each shard.
- Seed 505403 (no faults, eager, deadline 2 s): a call below a long-running call timed out after waiting 0.5 s for a sibling's lock. The check
  assumed that a call inherits at least a third of the deadline. The extension of a long-running caller lags by up to 1.6 s, which leaves 0.3 s
  of such a deadline. The check was first relaxed, which was wrong: a real node shortens its cohort period to a sixth of the deadline, and the simulator did not.
  Both now use `Settings.SetDeadline`, the check is restored, and a configuration with a longer period is refused.
- Seed 912006308: parallel probes created 37,000 records, whose transfer in chunks of 32 bytes outlasted the phase. Probes now run in parallel only up to 4,000 records.
- Seeds 913006374 and 914008139: a client's child timed out while the response to its last read was being forwarded. A sibling, which had waited for the child's
  lock, wrote before that response arrived, so the checker ordered the two wrongly. A child with a timeout now sends its operations to the root's node.
- Seed 915001562 (no faults): a slow transaction slept past the default timeout of 30 s, which the check did not know.
- Seed 11660: the simulated operator forced a recovery at a node that had not joined, which the real command skips.
- Seed 910000015: the only node that had adopted a topology version crashed, so the simulator drew its next goal from the previous version.

## Runs

| commit | seeds | failures |
| --- | --- | --- |
| before fixes 1 and 2, random trees only | 2,000 | 5 |
| 53e134d | 3,607 | seed 101626, and 8 of the simulator's own final read |
| e746261, with outages, drains and disk errors | about 1,400, until a hung seed ended the run | bugs 3 to 5 |
| da15357 | 8,642 | bug 6 |
| 0bdcb36 | 13,405 | bugs 7 and 8, and seed 406132 |
| 1656555 | 8,202 | seed 505403 |
| 35a8139 | 104,000 | bugs 9 and 10 |
| 5e1520b | 8,085 | none |
| f05c9a2, with parallel probes | 8,295 | seed 912006308 |
| 105e86d | 9,761 | seed 913006374 |
| ff1a32b | 22,397 | seed 914008139 |
| 672fca1 | 10,745 | bug 14, and seed 915001562 |
| ef3f7e4 | 22,164 | bugs 15 and 16 |
| c2429ab | 74,123 | none |
| 82df664, with three threads | 10,767 | none |
| bfc7dc6, with executor stalls | 12,127 | none |
| 6bb667d, with hedged appends | 16,378 | none |
| 8cfddb0 | 24,307 | bug 17 |
| 6d5e4e6 | 11,785 | none |
| 96dc9fc plus clock slewing, with moves, damage and lost disks | 20,469 | 8: bugs 18 to 21 |
| 5f3ac1b | 25,036 | 3: bugs 22 and 23 |
| 90ab7e8 | 25,183 | bug 24 |
| 90ab7e8, with at most 4 clients, and lost disks and replacement in every possible seed | 1,014 | bugs 25 and 26 |
| 9f96b6b, and that variant of c99e252 | 19,547 | none at 9f96b6b; in the variant, bug 27 and seeds 603500382 and 604300345 |
| c56acb6, and that variant of 01f83a7 | 19,697 and 18,193 | bug 28; in the variant, seed 701300584 |
| After bug 28 | 51,839 | 6: bug 29, and seeds 801900375 and 804803135 |
| ad9a2c4 | 89,769 | 3, which docs/testing.md lists |

docs/testing.md has the latest run.

## What makes it find things

The first workload had only random trees and faults at random times or just after an operation. It passed all but 5 of its first
2,000 seeds, which said little. So 35 single clauses were removed from the engine in turn, with seeds 1 to 250 for each.

| workload | mutants detected |
| --- | --- |
| random trees | 20 of 35 |
| plus probes, faults on the links between a transaction's own nodes, longer faults, and reuse of a transaction's own records (the 15 survivors only, seeds 1 to 300) | 7 more |

The survivors of random trees were mostly the clauses about orphans: the shortcut, the successor's acknowledgement and extension. Each
needs an orphan that reads y after a writer has committed and before its own fence, and a random sleep seldom ends there. A probe
watches the writer and reads at exactly that moment. The changes were made together, so their separate gains are not known.

Eight mutants survived both: three lease clauses (a deposed leader resigns about when its successor starts to serve), the fence check
after a lock wait and the revocation check (the shard evicts the activity first), acknowledgement before the sync, netting of
children's deltas, and bug 1. Scripted tests suit such narrow windows better: see `test/hazards` and `regression_test.go`.

Bug 9 took 104,000 seeds and bug 13 was never found, so the workload was extended again. Each step ran seeds 1 to 200 against mutants that the
simulator had missed. The seeds change with the workload, so a single find may be chance.

| addition | mutants newly found |
| --- | --- |
| A leader that reaches only one follower; a slow leader without followers; later faults for long-running probes; a read of an ancestor's write | 3 of 36 |
| Up to 12 probes at once; the local read last in a probe for stale leaders | 3 of 14 |
| The slow leader also loses 40% of the other nodes, so that writers find its successor | 0 of 8 |

## Checker design

- **Order of commits.** Timestamps propose the order and a replay verifies it. A client with an unknown outcome has no timestamp.
  Searching for that transaction's position would have to include every orphan's view, so the engine reports logged commits through
  `OnCommit` instead. A false report fails the replay.
- **Order of siblings.** Parents learn of acceptance late, so their own order is not the serial one. If two siblings conflict, the
  second's conflicting operation follows all operations of the first, so the time of each sibling's last operation is a valid order and no
  search is needed. The harness takes that time from `Unpark`, not from the task's resumption.
- **Views.** A revoked orphan may miss one commit and see a later, independent one, which no prefix of the timestamp order explains. The
  checker then searches greedily for an equivalent order and verifies it by replay. No seed has needed this, probably because a revocation spreads through
  the overlapping Raft groups of 7 sites within milliseconds.

# Marks in the log

**Problem.** Two old disks could remove a shard's vote together with all evidence of it, while the decision kept a third copy. The transaction stayed on one shard, and nothing reported it
([the finding](independent-check-of-failover-changes.md)). Evidence travelled in frames, so it reached the coordinator's leading node, but not the replicas that stored what depended on it.

## The proposed fix was not enough

The proposal was that an entry carries the marks of the groups that it depends on. It assumed that the leader's node has those marks. Tracing every message that derives from a committed entry found these holes:

| hole | fix |
| --- | --- |
| A nested call's vote reaches the coordinator in the reply of another shard, which need not log anything afterwards. | The reply *attaches* its participants, and the frames with it carry their marks. |
| A procedure replies after its node has handed over the shard, or a message waits in a queue during a step-down. | The same attachment. It lasts until the link's queue is empty, so the loss of an earlier frame cannot separate a message from its mark. |
| A coordinator's follower answers an inquiry, and published no mark. | The answer attaches the follower's applied mark. |
| A new leader sends outcomes and acknowledgements before its leadership has a mark. | Its frames carry the last mark of its history. |
| A frame had at most eight marks. | The limit is gone. |
| Both leaders are on one node, so no frame passes. | A proposal reads the node's own marks. |
| A node held one mark of a group, and dropped those of a later leader until that leader had checked the first. A follower may never hear that leader. | One mark for each unchecked leadership, at most nine. |
| After a power failure a replica does not know that its last entries have committed, and applies them only after an election. | A node reads its unapplied entries before it answers. |
| The log is truncated before the node record is durable. | A checkpoint has the marks, and the node's other evidence. |

A model-labelled tester found one more in the first version. A coordinator began transactions before its leadership's entry had committed, so two old disks could repeat the term, and with it a transaction ID.
A later commit then installed the earlier transaction's writes. A coordinator now serves one round trip to its nearest follower later. Shards do not wait, because each of their replies already follows that entry.

## Options

| option | result |
| --- | --- |
| Compare timestamps, which the logs already have | No new bytes. But it reports only after the group has served stale data, and misses an intent that lacks its second call. Not built. |
| Marks in each message | About 11 bytes in each of 26 replies of a booking, and changes to the hottest code. Not built. |
| Every frame has the applied marks of all replicas | Needs no attachment for followers and former leaders, but costs about 44 bytes a frame, and does not cover nested calls. Not built. |
| Log only the marks of the other role | Half the log bytes. It would omit dependencies between shards. Not built. |
| **Log every mark that the node has received, as increments** | Chosen. The rule needs no knowledge of the machines, and a typical mark takes one byte. |
| Also log the marks that a node has read in logs | Every entry would soon have every group's mark. Rejected by argument. |

## Cost

`loadbench` with `mix`, in simulated time, one run each, because a seed replays exactly:

| cluster | bytes between nodes for each booking, before | after | of these in entries | in frames' trailers |
| --- | --- | --- | --- | --- |
| 40 sites, 60,000 a second, 1 s | 4,985 | 5,011 (+0.5%) | +13 | +18 |
| 10 sites, 2,000 a second, 8 s | 3,394 | 3,440 (+1.4%) | +41 | +6 |

The latencies of the second row did not change. The bytes to disks were not measured; an entry has two copies on the network and three on disks. The trailers grow because a berth's fallback is a nested call.

## False alarms

- A mark is a fact about a committed prefix, so it is valid even in an entry that never commits.
- `recover` gets every mark of every remaining node, and its minimum term covers them. A backup has no marks.
- An increment is wrong if entries are missing before it, as after damage, and would accuse a healthy group. Each entry therefore has a sequence number, and a replica skips increments after a gap.
- A follower can apply an entry before its leader, which waits for a digest. A leader therefore takes any mark of its own leadership as present.

## Evidence

`test/model` checks five clauses, and `test/hazards/dependency_test.go` has a test and a mutant for most holes. The queue at a step-down, the new leader's first frames and the node's own marks have no test of their own.
The tester's sweep of rollbacks found an unreported partial transaction in 27 of 100 seeds before the change, and in none of 280 after it.

Seven older mutants were no longer caught, because the logs had become a second defence. They now remove both, or were moved with their code.
`TestSuccessorExtendsWithinInheritedLease` required that a deposed leader answers a read. That leader now learns of its successor from the coordinator's follower and stops, so the test accepts a refusal.

## What remains

- A transaction that only the rolled-back nodes ever saw is lost whole, and no remaining state differs from a history without it.
- A node forgets the lowest of more than nine unchecked marks of one group. That needs nine leaders in a row of which it hears none.

## The date of a logged mark

With the race detector, `TestTwoOldDisksAreReportedAndRecovered` reported a loss as "commits of any age" in every run. That wording is for a group that has
served after its loss, so we first suspected that it had. It had not. The evidence was dated 06:17:15, and its leadership began at 06:17:16.

A mark in a log took that log's last applied clock reading, which a leader proposed only every 5 s. So the evidence seemed older than the remaining log. The report
erred on the safe side, but told the operator nothing.

| option | result |
| --- | --- |
| Add 5 s to such a date | Not built. A group that served within those seconds would get a report that is too narrow. |
| A clock reading in each entry with marks | Not built. It costs at least a byte in every entry. |
| A reading before the first entry of each second, also read from unapplied entries | Chosen. It replaces the timer, costs one small entry a second in a busy group, and dates a loss to the second. |

The test then passed 6 of 6 runs. Evidence that a checkpoint holds for an idle group can still be dated too early.

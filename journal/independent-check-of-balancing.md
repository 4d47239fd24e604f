# An independent check of balancing, late refunds and the fixes of absences

A model-labelled review by a tester who wrote none of these changes. It mostly read code, and ran no sweep and no fault. It found no loss and no wrong answer.

## Finds

The first two were shown with the planner's fake cluster, and the third was only read. The code is unchanged, because none affects data. The manual now describes the first two.

| find | why | possible change |
| --- | --- | --- |
| The planner moved a shard again in its first survey after an operator's move, although the manual said that a replica stays for 5 minutes after any move of its group. | Only its own operations enter `groupHistory`. The moves of another site's planner do not either. | Compare each group's placement between surveys. |
| After the empty target of a move failed, the planner started nothing for 24 simulated hours, and gave no wait reason. | A silent node without a voter is no outage, so the record stays `running`. | End the record when its target is silent, and request the previous placement. |
| An operation that is always refused is selected again after each window, before any less urgent one. | A failure does not enter `groupHistory`. | Exclude the operation for some time. |

## Read without a find

| question | answer |
| --- | --- |
| Can the planner abort a hold? | It never sets `SkipsHandover`, and moves no leader of a coordinator. |
| Can a group get two replicas on one site? | The target is on the source's site, and `selectSource` refuses a second replica there. Machines are not compared across sites. |
| Can two planners overwrite each other? | A placement request names the previous placement, and a split's goal names its number. |
| Does it act during a restore or a repair? | A node with an unfinished restore is not ready, and a group with a learner pauses the planner. Both concern only its own site. |
| Can a refund that is no longer part of its shard's procedure call change a result? | An amendment has one net operation for each counter, and a cancel has only increases, so their order does not matter. |
| Can a batch that sends its increases last omit or repeat one? | Each call is marked as sent once, and the second round always runs. |
| Can a follower that keeps probing be rejected wrongly? | A probe still has the lowest threshold of its followers, and lends its lock. |
| Can the new clauses of an absence stop a healthy cluster? | They only delay or end an absence, which matters only while a node is silent. A group without a leader delays every absence at its fixed witnesses. |

## Runs on real processes

- `bench --scenario sell-out --sites 3 --rate 400 --duration 25s --records-per-site 500 --seed 4` had 953 measured cancels and no system abort. Its records and its history were verified.
- The commands of the backup manual wrote an encrypted full backup and an encrypted incremental one to SeaweedFS. After the restore of that chain, the exports of both clusters had the same lines.
  A missing key, a wrong key, an invalid recipient, a missing bucket and an unencrypted successor each got a clear error.

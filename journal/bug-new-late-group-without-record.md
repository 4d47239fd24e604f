# A replica without any log record forgot its damage

**Found by** the second model-labelled tester of the storage fixes. It is a gap in the fix of [B74](bug-74-two-lost-stores.md), and 57c3b73 has it too.

**How it showed.** Two replicas of an added site lost their logs, and one of them then its store. The group elected a leader, and a read returned the value from before an acknowledged commit. Nothing reported damage.

**Cause.** That replica had term 0, and wrote no record of its damage, because a record of term 0 starts an empty replica. Only the store knew of the damage.

**Fix.** Such a replica is empty anyway, so it writes the record. The replay keeps it for a group that the node does not know yet.

**Rejected.** The node could treat every group that it learns after a lost store as damaged. A site that is really new would then not start beside two such nodes.

**Cost.** An earlier release ignores the record's damage byte, as at any other term.

**Test.** `TestLateGroupWithoutTermForgetsDamagedLog` fails without the fix. The tester's script passes: the group keeps no leader.

## The log and the store were lost together

**Found by** the model-labelled tester of the last fixes, in 3 of 3 runs on real processes, and 2 of 2 at 57c3b73. Two replicas of an added site lost their logs. One also lost its store, and reached its peers 4 s after its start. The group served without an acknowledged commit. With the store kept, or with working links at the start, it elected no leader (one run each).

**Cause.** The node does not know the group, so it writes no record for it. `rewriteNodeKeys` clears the store's damage 0.3 s after the start. `loadLateGroup` then finds no entry, read error or record, and the replica starts as a new one.

**Failed attempt.** `loadLateGroup` marked a member's replica as damaged if the group had no entry or record and the process had started with a damaged log. The tester's script then passed, also with a second restart before the links healed. But the damage is remembered after its repair: two nodes lost their logs in turn and were repaired, and a site that was then added with replicas on both had no leader after 20 s. Without the change it started. Each case ran once on real processes. The change was not kept.

**Fix.** The batch of `rewriteNodeKeys` also writes the store key `l`. While it exists, an absent directory entry counts as a damaged one, as it does before that repair.
The node deletes the key once the leader of shard 1 has [confirmed its topology](bug-new-old-disk-sees-creation-again.md). `add-site` waits for that confirmation, so a site that is really new starts.
The log needs no such record, because another loss of the store causes another repair.

**Cost.** One store key, which earlier releases ignore.

**Tests.** `TestLateGroupWithoutLogAndStore` fails without the fix. `TestNewSiteStartsBesideRepairedNodes` in internal/simulation covers the case that the first attempt broke.

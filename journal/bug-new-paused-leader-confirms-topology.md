# A twice paused leader confirmed an old topology

**Found by** the model-labelled tester of the [topology confirmation](bug-new-old-disk-sees-creation-again.md), in 4 of 4 runs on real processes, and 1 of 1 at 57c3b73. The commit before that change passed this case.

**How it showed.** The leader of shard 1 was cut off and paused before `add-site`. A follower that had committed in the new site restarted on an older disk, and reached only that leader.
The leader ran for 150 ms, was paused for 2 s, and resumed. The follower's topology was confirmed, `remove-site` succeeded, and the group served without its commit.

**Cause.** The follower's wait was to outlast a deposed leader. A leader counts only a part of a pause, so it had not stepped down.
The change had also dropped the earlier condition that the follower is current in one group.

**Fix.** The leader answers a confirmation only if a quorum has answered it within two election timeouts of its monotonic clock (`Host.HasRecentQuorum`). The same holds for its own node.
The earlier condition applies again, in addition, because a leader of an earlier release still answers. It has no test of its own.

**Limits.** Such a leader can still mislead a follower that is current beside other nodes which lack the site. That is a part of `earlier-follower-sees-creation-again`.
By reasoning, so can a leader that receives its voters' responses from before its deposition only after the follower's start and the second pause.

**Cost.** One field per member. If neither follower of a new site is current in any other group, the site starts only once every node answers, as before the confirmation existed.

**Test.** `TestTwicePausedLeaderConfirmsNoTopology` in internal/simulation fails without the fix.

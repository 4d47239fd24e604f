# A follower with an old disk counted as having seen a group's creation

**Found by** the model-labelled tester of the [removal fix](bug-new-removal-restarts-started-group.md), on real processes. Two partitioned nodes missed `add-site`.
The new site's node committed with one follower, while the other was partitioned in term 0. The node failed. The first follower restarted on a disk from before `add-site`,
and for 12 s reached only the two outdated nodes. After the partition, `remove-site` succeeded, the group served empty, and `status --check` passed:
in 5 of 5 runs at 8a34aa7, and 4 of 4 at 57c3b73. In one run each, the commit survived without the removal, and when the follower first reached nodes that knew the site.
At 8a34aa7 the removed node also deleted the only copy on its return, which has a separate cause in `ConfirmDescriptor`.

**Cause.** `Tracker.SetTopology` assumed that a node which is current in one group has the newest topology, so that any later site is new. All members of that group may lack the site, though.
The follower then added the site's groups to `createdGroups` a second time. Its empty replicas reported `HasBeenCurrent` in term 0, and `isUnstarted` accepted both followers.

**Fix.** A site counts as new only after the leader of shard 1, which stores the topology, has confirmed the topology of this process. The node receives a mark of that leader,
waits three election timeouts, and sends the mark back as evidence. A deposed leader has stepped down by then, and a new one has adopted the committed version.
`add-site` waits for both followers' confirmation. The messages exist in every release, so no cluster version is needed.

**Twin.** Such a replica also counted as continuous, which shortens a leader's wait for silent witnesses. That needs the same confirmation.
A first version required only a mark of shard 1's leader, and [caused a bug](bug-new-wiped-follower-is-continuous.md).

**A follower of an earlier release** keeps the old rule. `isUnstarted` therefore accepts no follower whose binary lacks cluster version 7 (`TestEarlierFollowerDoesNotProveGroupUnstarted`).
The removal of a site that never started then needs that follower's upgrade, and `recover --accept-loss`.

**Open**, as `earlier-follower-sees-creation-again`: that follower's false continuity, and a removal that a node of an earlier release runs. No new binary can prevent either, because the follower may lead the group itself.
The false continuity is known from the code, not from a run of such a binary. `TestEarlierFollowerSeesCreationAgain` is expected to fail. It sets the follower's continuity with `DeclareCurrent`.

A deposed leader that was paused again between its mark and the request [still answered](bug-new-paused-leader-confirms-topology.md).

**Rejected by reading.** A transaction at each start costs more than two messages. The followers' incarnations in the `add-site` change need a cluster version.
A partition can keep the marks from all witnesses, so their evidence is no proof. A follower that has never heard the first node is none either, because `declare-current` starts a group without it.

**Cost.** `add-site` waits about 1 s after a follower's start. Until its confirmation, a node sends three small requests five times a second. `NodeStatus` has the new field `is_topology_unconfirmed`.

**Tests.** `TestOldDiskSeesCreationAgain` in internal/simulation fails without the fix. It shows the false `HasBeenCurrent`, and does not run the removal.
`TestDeposedLeaderConfirmsNoTopology` and `TestConfirmedFollowerSeesCreation` cover the confirmation, and `TestNewSiteWaitsForConfirmedTopology` the command.

# A site whose first node never started could not be removed

**Found by** the model-labelled operator tester. After `add-site` with a mistyped address, `remove-node` and `remove-site` waited for ever, and backups and listings failed.

**Cause.** A new group waits for the report of every member, and only a leader changes members.

**Fix.** If the source of a move is silent and both other voters are still in term 0, the controller commits a new list of initial voters with that one node exchanged. The change
`record-voters` and its handling exist already, so no format changes. An empty disk is in term 0 too, so [both voters](bug-new-removal-restarts-started-group.md) must also have run since they saw the group's creation.

**Rejected.** Starting a site's groups on three running nodes needs a new kind of change, and would not repair a cluster that is already in this state.

**Limits.** If a follower has restarted, only `recover --accept-loss` remains. The check and the commit are not atomic. By reasoning, a node that starts between them is harmless, as in
the moves from before descriptors, unless a second command changes the same group's placement at that instant. No test covers that.

**Tests.** `TestNodeThatNeverStartedItsSiteIsRemovable`, and `TestInitialVoterReplacedWithoutProof` with its mutant.

**Cost.** `ReplicaStatus` has the new field `has_been_current`.

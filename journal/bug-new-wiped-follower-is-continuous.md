# A follower with an empty disk counted as continuous

**Found by** the model-labelled tester of the [topology confirmation](bug-new-old-disk-sees-creation-again.md), on real processes. That change caused it, and no release has it.

**How it showed.** An added site's first node committed with one follower, and both lost their disks while the only witness was down. The follower started with a `cluster.toml` from before `add-site`.
The group served without the commit: in 3 of 3 runs that dropped the follower's frames for 1 s, and in 1 of 4 without that fault.

**Cause.** One mark of shard 1's leader sufficed to count each later site as new, for continuity. A frame to a peer that is not connected has marks, but no changes of the topology.
So the next frame brought the old site, the empty replica counted as continuous, and its leader did not wait for the witness.

**Fix.** `Tracker.SetTopology` counts a site as new only after the whole confirmation, for which `add-site` waits. The unconfirmed kind of continuity is gone.

**Cost.** An `add-site` that a node of an earlier release runs does not wait. If it commits before either follower's confirmation, the site starts only once every node answers.

**Tests.** `TestWipedFollowerAwaitsAllWitnesses` in internal/simulation fails without the fix. The tester's script passed in 2 of 2 runs.
`TestAddedSiteServesWhileANodeIsDown` committed its site before the confirmation, which the command never does. It now waits for it first.

# A group starts only in directories that a command names

**Problem.** An empty replica could not tell the creation of its group from the loss of its disk. For added sites, three patches tried to infer it: a confirmation of the topology with the leader of shard 1, a check of that leader's recent quorum, and the replacement of a voter whose group "never started". Each had a counterexample ([one](bug-new-old-disk-sees-creation-again.md), [two](bug-new-paused-leader-confirms-topology.md), [three](bug-new-removal-restarts-started-group.md)), and two known issues remained.

**Decision.** `bootstrap`, `add-site` and `recover` name the tokens of directories. Any other new replica is blank until it has recovered, and a quorum of blank or damaged voters elects no leader. The three patches are deleted.

## Where the blank state is stored

| option | result |
| --- | --- |
| Infer it from an empty log | Wrong after a restart halfway through the copy. |
| A key in the store | The first draft. The start and the end of each refill would wait for a flush of the store. |
| A flag in each log record | Chosen. It is atomic with the entries, and the record that clears it is the one whose sync completes the recovery. It adds two bytes while a replica is blank, and nothing afterwards. |

**Wrong guess.** It seemed enough to refuse snapshots until the first record was durable. But a follower applies committed entries ahead of its log, so a checkpoint could get there first too. A blank replica now joins Raft only after the sync of one record. Without that, the test's replica had a checkpoint at index 504 and no record.

**Wrong guess.** Keeping a blank quorum out of Raft was meant to stop it from following a deposed leader. Its mutant survived, because that leader already steps down when both followers restart. The rule stays for another reason: after a restart of all three, the blank voters copied the third log, and `recover` would have had to set those copies aside.

**Cost.** Two emptied voters used to refill from an intact third. They now need `recover --accept-loss`, since nothing shows that the third had every commit. The `wipe-two` fault of the benchmark runs that command, and its history must still lose nothing.

## add-site

The new node has no directory when the change commits, so it cannot be named.

| option | result |
| --- | --- |
| Start the node first, and add the groups by a second change | Two commands, and a site without shards in between. |
| Start on the two followers | The failure of either stops the site until its node has started. |
| Start on three running nodes, and move | Chosen. The site serves at once, and the removal of a node that never started is an ordinary move. |

**Wrong guess.** Three running sites do not always exist: in a cluster of three, `add-site` is how an operator replaces a lost site. A test on real processes does just that. The groups start on two nodes if every other site is suspected, like a recovered group.

**The token is not enough for continuity.** A copy of a directory from before `add-site` has the right token. It may start the group, like any old disk, but it must not spare the leader the wait for all evidence. So the change also names each creator's process. That is older than the group, and so has seen all of it. Without continuity the first leader would wait for the site's own node, which has never run.

A creator that hears of the change late needs no record of the other creators' restarts. The group elects no leader before all three have reported, so nothing could be lost before then. For the same reason, a creator that fails within that first round trip holds the group up until it returns, or until `recover`.

**What remains.** The store key `l`, which records lost descriptors, is no longer cleared. It matters only for a group that the directory may have created: any other new replica is blank anyway. The code that deletes a replaced initial voter's replica stays, because stored topologies have such changes.

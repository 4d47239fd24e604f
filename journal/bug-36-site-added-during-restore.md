# A site added during a restore took writes

**Found by** the model-labelled backup tester.

**Symptom.** `add-site` and a `load` at the new site succeeded during an unfinished restore. Every repeat of the restore then failed its comparison, and the other shards stayed closed.

**Cause.** The marker is a record of each shard, and a new shard starts without one.

**Fix.** The transaction that adds a site reads the marker, and fails while the restore is unfinished, so the command waits and says why. Nodes can still be added and removed.

**Twins.** In the other order, a node that had not learned of a new site wrote no marker to its shards. That transaction now reads the topology record, and is retried until its node
knows every site. The two transactions conflict, so one of the checks sees the other's commit.

**Cost.** No site can be added during a restore. A cluster that has already taken such writes still needs a new restore.

**Tests.** `TestSiteJoinsDuringRestore`, `TestRestoreMarkerOmitsAddedSite`.

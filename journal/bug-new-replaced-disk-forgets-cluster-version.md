# A node with a replaced disk served at the cluster's initial version

**Found by** the model-labelled operator tester, on real processes.

**How it showed.** A cluster of 9e281f6 was upgraded and finalized, and one disk was replaced later. That node passed `/readyz?strict` and led its groups at cluster version 4
for 5 s. Fixed bugs returned meanwhile: 4 and 6 of 10 transactions committed after a `Required` failure, and a reissued token committed the handle of the revoked one.

**Cause.** `version.json` is lost with the disk, and the instance ID gives only the version with which the cluster was created. Only a poll of the first shard corrected that,
every 5 s, and never while that shard had no leader. The poll was designed when a version only selected formats, for which a low value is safe. Since version 5 it also enables safety rules.

**Fix.** Every hello already starts its range of versions at the sender's cluster version. A node now adopts that version when the peer announces the node's own instance, which precedes
the first message that it accepts from that peer. The replicas of a group connect directly, so a replica has the version before it has any data. This also covers an old copy of a disk,
and a damaged `version.json`. No format changes, and peers of both earlier releases supply the value.

**Rejected.** Adoption in the handshake itself: a peer with the directory of another instance could then finalize this cluster. Waiting for the poll: a node could not serve any group
while the first shard is down.

**A constraint on later releases.** A release that raises `Supported.Min` announces that minimum from an empty disk, although it is not committed. It must refuse to join a cluster at a lower version.

**Test.** `TestReplacedDiskKeepsClusterVersion` in `test/deployment` fails without the fix. The tester's script then gave 0 of 10 commits, and `not_found` for the handle.

# A client that outlived a restore wrote partial backups

**Found by** the model-labelled topology and clients testers.

**Symptom.** After a restore into a cluster with the same `cluster-id`, the same addresses and one more site, a connected Go client wrote a backup with 159 of 206 records, without
an error. If the old cluster had run longer than the new one, the client's bookings committed and all its snapshots failed, because it sent the old cluster's timestamp as their minimum.

**Cause.** The description of a cluster had no instance. The client compared `cluster-id`, and kept its layout because the new one's version was not higher. No node checked the
shard list of a snapshot. The TypeScript client kept its timestamp in the same way.

**Fix.** The description has the instance. A Go client stays with the first that it sees, and refuses any other with `cluster_replaced`. A node with a new data directory may still
join either instance, so the client takes its description but sends it no request until it has joined. The TypeScript client sends the header `Fencetx-Instance`, which the node
checks before any handler. The root of a whole-cluster snapshot refuses a shard list that lacks one of its own shards, which also protects clients of the previous release.

**Rejected.** Following the new cluster: the client would have to reset its timestamp while responses of the old one are in flight, would alternate between the two while an old node
runs, and would repeat a request with an unknown outcome in a cluster that has forgotten it. The code `unavailable`: a request without a deadline would retry for ever and show nothing.

**Twins.** `Client.Scan`, `Locate`, `Restore` and incremental backups use the same connection. Feed cursors already had the instance. A node's own client ends with the node.

**Cost.** A process must create a new client after a rebuild or a restore. Nodes of the previous release report no instance, and are accepted as before.

**Tests.** `TestClientAcceptsAnotherInstance`, `TestClusterSnapshotOmitsShard`, and `clients/typescript/test/instance.test.ts`.

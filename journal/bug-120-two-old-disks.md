# Two old disks left half a transaction

**Found by** a model-labelled [check of the changes to failovers](independent-check-of-failover-changes.md), in the simulator. The vote of a shard and all evidence of it were on two disks that rolled back, while the decision had a third copy.

**Fix.** [Marks in the log](marks-in-the-log.md) has the cause, the options, the cost and the tests. `TestUndetectedLossReportsNoGap` in test/hazards is the original case.

**Confirmation on real processes.** A later model-labelled check ran six nodes. It copied the disks of a coordinator's leader and of a shard's leader, which follow each other's groups, and cut the shard's leader off from all other nodes.
A transaction then wrote that shard and another one. Both nodes were killed 50 ms after its commit, and started on the copies.

| binary | runs | result |
| --- | --- | --- |
| b7c16c1d | 1 | Both shards served, one with the write and one without. `status` showed no problem. |
| With the fix | 3 | The shard refused service, and `status` named the coordinator's third replica as the witness. `recover --apply` refused. After `--accept-loss`, the shard had a gap that contains the commit. |
| With the fix, on the current disks | 1 | Both shards served the write. |

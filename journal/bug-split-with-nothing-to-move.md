# A split with nothing to move ended all backups and exports

**Found by** a model-labelled tester, who split one shard 33 times. The last split never finished, `backup` and `export` timed out from then on, and `status --check` passed.

**Cause.** The source had one hash value and at most one global partition, so it selected an empty move. It cut that move, which raised its epoch, and only the topology refused it, for ever.
Each scan then named the topology's epoch, which the source had left.

**Fix.** The topology refuses to add a shard for a source with neither two hash values nor two partitions. That covers the command and the balancer, and every other source selects a valid move.
`status --check` also fails if a target has received a move that does not fit the topology. No known way leads there now.

**Rejected by reading.** A source that refuses the cut would leave a shard that never gets records, and no command removes one.

**Cost.** A cluster of the unreleased version 9 that already has such a split no longer loads its topology.

**Tests.** `TestShardWithNothingToDivideIsNotSplit` and `TestSplitThatCannotFinishIsProblem`.

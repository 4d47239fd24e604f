# A damage test sometimes damages another group's table

**Found by** CI, which failed once with "node 2 has repaired site-01/shard-1 1 times; expected a repair of its own shard alone".

**Cause.** The test was wrong, and the repair was correct. `TestDamageOnEveryNodeIsRepairedWithoutAnExit` selected a shard's tables by searching their bytes for its key prefix,
`67 00 00 00 05` for group 5. A table of group 1 has the same five bytes now and then, outside its keys.

**Evidence.** 114 repetitions of the test passed. A probe that parsed every table found ten tables of group 1 with those bytes in 120 runs, three of them on node 2, and no table with keys of two groups.
Damage to one table of group 1 on node 2 gave CI's message. A node reports such a table only if it is still live and is read before the test's last check, which makes the failure rarer.

**Wrong guesses.** We first suspected a kill between the writes of the manifest and its mirror, and diverged replicas. Neither showed.

**Fix.** `listTables` parses each table and selects it by its keys and range deletions. It rejects the probe's ten tables for group 5 and accepts them for group 1. The test's assertions are unchanged.

**Test.** The same one, and `TestGroupWithoutAnIntactReplicaWaitsForTheOperator`, which had the same selection.

# `recover --from` a lagging replica deletes commits of the side that is kept

**Found by** the model-labelled tester of the operator's tools, on real processes: 3 of 3 runs, and 1 of 1 at 57c3b73.

**How it shows.** One node is partitioned and recovered alone. The other three go on committing, and one of them is down for the last 30 bookings. After the partition, `status` prints an equal line for each of the three.
`recover --from` the first exits with 0, `status --check` passes, and 29 of 100 acknowledged bookings are gone, although two intact replicas had them.

**Cause.** `checkSource` skipped the comparison of logs for any named source. But `--from` chooses between histories, not among replicas of one history. A superseded replica receives no more entries, so its lag is permanent.

**Fix.** In a conflict, `findLaterReplica` refuses a source while an intact replica of the same generation has a later log, and the error names that node. The plan no longer offers such a source.

**Failed attempt.** The first fix also required both replicas to conflict. The model-labelled tester of the recovery fixes stopped a node before the recovery, so that its replica was superseded without a conflict
and lagged most of all. It was accepted, and 14 of 20 bookings were lost in 2 of 2 runs. The generation alone now names the side, and that script finds all 20.

**Twin.** The recovery's source can lag behind the voters that it has added, and the manual told operators to name it. The same rule covers it, in a unit test only.

**Not compared.** A divergent replica has a history of its own. A binary without cluster version 5 reports no term. A damaged checkpoint hides the position within a term. A node that does not answer is unknown.

**Test.** `TestLaggingReplicaResolvesConflict` in internal/admin, which fails under its mutant. With the fix, the tester's script is refused for six groups, names the other node, and finds all 110 bookings.

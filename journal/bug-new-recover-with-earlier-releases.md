# `recover` beside nodes of earlier releases (partly open)

**Found by** the model-labelled operator tester, on real processes at cluster version 4.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The command chose a deposed leader's longer log, and lost a commit. | Two replicas that report no term compared as equal, so they needed no `--from`. | Any such replica besides the best needs it. | `TestReplicasWithoutTermsNeedNamedSource` |
| After a lossless recovery, every group stopped with a conflict. | The request went to a source that sends no age of its recovery. | The node that forwards the request refuses such a source. | `TestSourceMustSendRecoveryAge` |
| `--from` named a node without a replica, and emptied a group that had two. | Only the source checks a recovery, and its release did not. | The same refusal. | `TestRecoveryIsNotForwardedToVersion4` |
| A majority deleted 10 of 10 bookings from after a one-sided recovery. | The release of cluster version 4 deletes a replica at any later generation. | **Open,** as `version-4-node-deletes-conflicting-replica` | The expected failure `TestVersion4DeletesLaterCommits` |

**Cost.** At cluster version 4, the operator must upgrade the source before its recovery.

**Rejected by argument** for the open case, whose deletion is in the released binary. Any node of that release passes a descriptor on, so upgraded nodes would have to hide every generation from all of them.
Those could then neither route to a recovered group nor rejoin it, and no rollback could follow a recovery. Refusing `recover` while a lost majority may run that release leaves no recovery at version 4.

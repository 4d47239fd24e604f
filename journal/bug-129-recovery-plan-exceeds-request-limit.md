# `recover` froze a large cluster and could not send its plan

**Found by** a model-labelled test of real processes, with 4,500 shards.

**Cause.** A step was JSON in one request of at most 1 MiB. The node of the command also received each node's report of every group, twice or three times, and kept them all in memory.

**Fix.**

- A step and its answers are compressed, and this one method accepts 8 MiB. The plan of the highest number of groups, 65,536, fits.
- A node sends a step to at most 16 others, which pass it on. It divides the branch of a failed delegate again, and asks each node without an answer itself, so a delegate's broken link makes no node count as lost.
- Each delegate merges its reports. A group keeps every replica, its newest descriptor, and the highest and the earliest mark of each leadership. A lost node only reports its state.

The merge needed one change of the planner. A missing mark made the gap start at 0 if it was at most the source's last applied mark, or was received earlier. Both tests depended on every single mark.
Now a missing mark of another leadership does so if its term is at most the source's, which is stricter. One of the source's own leadership never does, because that source is a prefix of the lost log.
`TestMergedReportsChangePlan` compares the plans of 5,000 random sets of reports with and without the merge.

## Measurements

`go test ./internal/cluster/recovery/fanout -bench Recover -benchtime 1x` runs the command, the tree and the encoding in one process, on generated reports without engines or a network.
Each node has evidence of every group, and the plan includes all groups. One run each, on one core of a busy 2.8 GHz Xeon:

| nodes | groups | plan | bytes at the busiest node | planner | merge of 16 reports | before: reports at one node, and their decoding |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 240 | 14 KB | 0.5 MB | 0.02 s | 0.07 s | 18 MB, 1.4 s |
| 480 | 960 | 57 KB | 3.2 MB | 0.03 s | 0.22 s | 277 MB, 14 s |
| 1,000 | 2,000 | 119 KB | 7.1 MB | 0.09 s | 0.44 s | 1.2 GB, 51 s |
| 3,000 | 6,000 | 367 KB | 25 MB | 0.38 s | 1.06 s | 11 GB, 381 s |

The last two columns come from a separate run. The last one multiplies one uncompressed report by the nodes and by two steps.
At 3,000 nodes a step passes three levels of merges, so the reports of a command should take about 7 s, besides each node's replay of its log. That is an estimate: no cluster of that size has run it.

| option | result |
| --- | --- |
| Only raise the limit | The last column remains. |
| Send each node only its part of the plan | Every node needs each changed descriptor and each coordinator's gap, and any node must be able to complete the plan. |
| A delegate for each site, as in `status` | Not built. A cluster of 1,000 small sites would gain nothing. |

**What remains.** The bytes of all nodes together still grow with nodes times groups, because each node has evidence of every group.

**Tests.** `TestLargeRecoveryPlanFitsAdminRequest`, `TestRecoveryThroughDelegates` on 19 real nodes, and the tests of package fanout with their mutants.

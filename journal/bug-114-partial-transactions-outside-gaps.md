# Partial transactions lay in no gap

**Found by** model-labelled tests of real processes, in three ways.

**How it showed.** `export-gaps` wrote an empty file beside half transfers, after `recover --accept-loss`:

1. A coordinator's source had decisions that the lost leader had replaced. They committed at one shard, and another had aborted them.
2. A shard's source was a deposed leader, and had logged the receipt of a commit without its intent.
3. A second plan replaced the descriptor that marked a damaged source.

**Cause.** The shards inferred each gap from the end of the remaining log, as if that were a prefix of the lost one. Only the shape of a descriptor recorded the damage.

**Fix.** The plan records the gap (`gap.PlannedLoss`), and later plans inherit it. It starts at the last entry that the source knew to be committed: a coordinator's closed timestamp,
or the highest one that a shard has logged. It starts at 0 if the source is damaged or empty, or has committed another history since the loss. The first leader of each shard logs
it without a condition. The comparison of the logs only adds causes and intents. `MayLackOldData`, the rule for the copy of a split and the rule for commits of earlier generations are gone.

**Options.**

| option | result |
| --- | --- |
| Report only at shards that have received something above that timestamp | Fewer gaps, and sound by an argument of the kind that had failed three times. |
| The timestamp in the descriptor | Every node would have it, but it changes a stored and a sent format, and needs a rule for its removal. |
| One timestamp for each pair of shard and coordinator | A plan for 1,000 sites could have a million. |
| In the plan (chosen) | A node that joins later lacks it. If that node is the first leader, it reports from timestamp 0. So does a node with an unfinished plan of cluster version 8. |

**Wrong guess.** That a shard's highest applied clock reading bounds its loss. A follower stamps its checkpoint with its own clock, however far it lags.

**Cost.** Every plan that may lose commits leaves gaps to discard, at every shard if it includes a coordinator. `TestCompleteSurvivorReportsGap` forbade that, and
`TestGapCoversSettledCommit` replaces it.

**Tests.** `TestRevivedDecisionLiesInNoGap`, `TestDeposedLeaderHidesGap` and `TestSecondPlanDropsGap` in test/hazards.

# A late node overloaded its follower, and a catch-up froze its lateness

## Found

By a model-labelled reading of packages `placement` and `health`. Each half had an expected-failure test.

## Causes and fixes

| cause | fix | test |
| --- | --- | --- |
| The planner checked a follower's capacity for each shard alone, and moved all shards in one plan. Eight moves raised a follower from 60 to 120%. | One shard moves every 2 s, so the next decision has a report that includes it. Moves for an overload already had that interval, and now share it. | `TestLateNodeMovesOnlyShardsThatItsFollowerCanServe` |
| A node measured no lateness while it sent a catch-up, because the transfer's queue had once moved a shard. | Only the network's delay is omitted, and only above the neighbours' lateness. Pauses and slow syncs count. | `TestLatenessEndsDuringLongCatchUp`, `TestPausesMakeNodeLateDuringCatchUp` |
| The capacity covered only the shards' executor. On a machine of one core, a follower with 86% of its processor busy took a second shard, and kept it. | A report has the busy fraction of the node's last processor, with its loop and its roots. That bounds a move too, and a saturated holder returns the shard. | `TestUnsuitableFollowerGetsNoShard` |

The third cause showed in `loadbench -sites 20 -cores 1 -rate 5500 -uneven-machines 0.5` with the costs of [the entry on offloading](bug-offloading-feeds-overload.md). With only that entry's first fix, 13.3% of the bookings failed, and with this one 0.8%.

Large results that saturate a link behind relays also made their sender late, so its shard moved in 3 of 12 seeds of `TestLargeResultsAboveTheBandwidthDelayNoSmallTransaction`.
The omission now covers such a transfer too, and all 12 pass.

## What remains

Two late nodes can still select the same follower in the same 2 s. A saturated follower then returns the shards after at most their tenure.

# Two wrong clocks expired reservations early

This file has the design of cluster time, which [bug-44](bug-44-confirmation-after-deadline.md), [bug-46](bug-46-floor-in-the-future.md), [bug-48](bug-48-timers-stop-at-one-leader-site.md), [bug-49](bug-49-confirmation-in-open-transaction.md) and [suspicion-08](suspicion-08-key-age-from-one-clock.md) share.

**Found by** the model-labelled freight tester. The manual had it as a condition, which the brief does not allow.

**Symptom.** Two neighbouring sites of five were 4 s ahead. 12 of 20 reservations of 5 s had expired after 2 s.

**Cause.** Cluster time was the median of a node and its two nearest sites.

**Fix.** With a majority of `m` sites, the interval runs from the `m`-th highest reading to the `m`-th lowest (`internal/protocol/walltime`). Any `m` readings include a correct one, so both bounds hold whoever answers.
A reading asks every site and ends as soon as a majority agrees. Each executor batches its requests into rounds (`internal/engine/clustertime`), so the messages do not grow with the number of reservations.

**Rejected, by reasoning.**

- Asking more sites only if the nearest three disagree, as the report suggested: three neighbours can be wrong alike.
- The wall clocks in frames: they are up to 100 ms old, and of unknown age after a pause or a delay, so they give no upper bound.

**Twins.** Timers, the floors of IDs ([bug-46](bug-46-floor-in-the-future.md)) and the age of idempotency keys ([suspicion-08](suspicion-08-key-age-from-one-clock.md)) use the same reading. The feed's retention used the fence clock ([bug-47](bug-47-clock-step-deletes-feed.md)).

**Cost.**

- A reading takes the round trip to the median site, not to the second nearest, and up to 20 ms more under load.
- Reservations, confirmations, timers and `archive` need a majority of all sites, where two sufficed. For three sites nothing changes.
- Two messages of cluster version 5. At version 4 the same rule uses calls to shards' leaders.

**Tests.** `TestClusterTimeFollowsMinority` and `TestClusterTimeFromEarlierRound` in `test/hazards`.

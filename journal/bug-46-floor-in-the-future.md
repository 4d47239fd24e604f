# Two wrong clocks raised a floor that refused every new ID

**Found by** the model-labelled backup tester.

**Symptom.** Two of five sites were a year ahead, and `archive` ran through one. Every new UUIDv7 then got `id_expired`.

**Cause and fix.** The cutoff is bounded by `Earliest`, which two sites could move. It now needs a majority of all sites: see [bug-45](bug-45-two-wrong-clocks.md), also for the cost.

**What remains.** A floor that is already in the future stays. Records below it may have been deleted, so lowering it could let an ID take effect twice. IDs that are no UUIDv7 still work there.

**Test.** `TestClusterTimeFollowsMinority` in `test/hazards`.

# Two wrong clocks raised a floor that refused every new ID

**Found by** the model-labelled backup tester.

**Symptom.** Two of five sites were a year ahead, and `archive` ran through one. Every new UUIDv7 then got `id_expired`.

**Cause and fix.** The cutoff is bounded by `Earliest`, which two sites could move. It now needs a majority of all sites: see [bug-45](bug-45-two-wrong-clocks.md), also for the cost.

**Still open,** as `future-floor-refuses-new-ids`, with the expected failure `TestFutureFloorRefusesNewID`. A floor that is already in the future stays. Records below it may have been deleted, so lowering it could let an ID take effect twice. IDs that are no UUIDv7 still work there.
Nothing records the highest deleted ID, so no lower floor is known to be safe.

**An attempt, not kept.** Raising the floor only above the highest ID of each segment removed that test's failure, and passed the tests of floors and archives. It repairs no existing floor and not the service's `RaiseFloor`.
It also breaks the released guarantee that no UUIDv7 from before the cutoff takes effect after the run, and it aborts a floor's readers once for each segment.

**A second attempt, not kept.** `Client.FreeFinished` refused a cutoff more than 10 s ahead of its own clock. That stopped the test's run, and passed the other tests of retention.
But a configured run uses its node's wrong clock, and the service's `RaiseFloor` has no second clock, so the bug would remain. It would also refuse an application's test that ages its records with `StepClock`.

**Test.** `TestClusterTimeFollowsMinority` in `test/hazards`.

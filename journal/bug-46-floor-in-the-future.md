# Two wrong clocks raised a floor that refused every new ID

**Found by** the model-labelled backup tester.

**Symptom.** Two of five sites were a year ahead, and `archive` ran through one. Every new UUIDv7 then got `id_expired`.

**Cause and fix.** The cutoff is bounded by `Earliest`, which two sites could move. It now needs a majority of all sites: see [bug-45](bug-45-two-wrong-clocks.md), also for the cost.

**A documented limit,** with the test `TestFutureFloorRefusesNewID`. A floor that is already in the future stays. Records below it may have been deleted, so lowering it could let an ID take effect twice. IDs that are no UUIDv7 still work there.
Nothing records the highest deleted ID, so no lower floor is known to be safe.

**An attempt, not kept.** Raising the floor only above the highest ID of each segment removed that test's failure, and passed the tests of floors and archives. It repairs no existing floor and not the service's `RaiseFloor`.
It also breaks the released guarantee that no UUIDv7 from before the cutoff takes effect after the run, and it aborts a floor's readers once for each segment.

**A second attempt, not kept.** `Client.FreeFinished` refused a cutoff more than 10 s ahead of its own clock. That stopped the test's run, and passed the other tests of retention.
But a configured run uses its node's wrong clock, and the service's `RaiseFloor` has no second clock, so the bug would remain. It would also refuse an application's test that ages its records with `StepClock`.

**Test.** `TestClusterTimeFollowsMinority` in `test/hazards`.

**Why it is a limit and no longer a known issue.** The test first expected a new ID to be accepted below such a floor. No correct fix can do that: the records
below the floor are deleted, so a new ID and a repeat of a freed one look the same, and accepting both would run a request twice. Raising floors only past the
highest deleted ID would avoid most future floors, but weakens the promise that no ID before the cutoff commits. The refusal loses nothing, and needs wrong
clocks at a majority of the sites, which retention's promise excludes. The test now requires the refusal, and that another kind of ID still works.

**Later,** [bug-150](bug-150-wrong-clocks-raise-floor.md) refused such runs, and replaced `TestFutureFloorRefusesNewID`.

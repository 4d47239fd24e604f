# A key that is no UUIDv7 was pruned by one node's wall clock

**Found by** a model-labelled review of the journal.

**Symptom.** On an in-process cluster whose time was two days ahead of the process's clock, pruning with an age of a day freed a key that had just been recorded. Injected clock faults did not reach that
reading, so separate processes cannot show it on one machine other than in this way.

**Cause.** The record's creation time was `time.Now()` at the coordinator.

**Fix.** Such a key's run reads cluster time beside its procedure, and records `Latest`. If the reading fails, the run still commits, with a time that never becomes old.

**Twins.** No other record has a creation time that retention uses.

**Cost.** The first run of such a key takes at least one reading ([bug-45](bug-45-two-wrong-clocks.md)), and over a second without a majority of the sites. A UUIDv7 costs nothing. Records from before the fix keep their times.

**Test.** `TestKeyAgeFollowsOneClock`.

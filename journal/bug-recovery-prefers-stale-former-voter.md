# A recovery preferred a former voter's stale log

**Found by** a model-labelled tester of the core, first with simulator seed 144287603540341, then on real processes in 2 of 2 runs.

**Symptom.** A voter was down and was replaced, and 50 bookings committed. The three current voters returned on disks that lacked one later booking, and the former voter returned too.
`recover --accept-loss` took the former voter as its source, and set the three voters aside. None of the 50 bookings served. The plan did print the earlier time of the loss, and the export had the bookings.

**Cause.** A log that old disks have continued in a later term without a committed entry ranks below every other, because Raft's order says nothing about it. The former voter lacked that entry and many more, but was still in the old term, so the rule did not apply to it.

**Fix.** Such a log yields only if another of the same generation and state of damage has served at least as far, by their last marks. The change only removes demotions, so Raft's order decides more often.

Demoting a log only for evidence that some replica has would be simpler. But a replica may have more committed entries than any evidence names, and would then lose to the old disks.

**Test.** `TestPlanPrefersStaleFormerVoter`, with a mutant.

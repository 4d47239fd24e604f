# Clock drift hides a conflict

**Found by** the tester of the recovery fixes, on real processes. 57c3b73 has it too.

**How it showed.** One node was partitioned and recovered alone. The other two committed 10 bookings, and then lost their link. The source's clock was 50% slow for 60 s.
When the links returned, all 10 bookings were deleted without a conflict. Fast clocks on the majority, or a step of their monotonic clocks, did the same.

**Cause.** The source measures a recovery's age on its clock, and a superseded replica subtracts it on its own. [The stored offsets](bug-new-clock-step-hides-conflict.md) corrected that only across a restart.

**Fix.** A running node keeps its offset from each peer from before the last outage of that link during which the offset rose. It subtracts the rise from the time of any recovery that precedes the end of that outage.
Rises with less than 30 s of contact between them add up. No format changes.

**Rejected, by reasoning.** Subtracting the change of the stored offset from every recovery: that offset rises within 300 ms of contact, before a descriptor may arrive, and is outdated on a node that awaits a dead member.

**Cost.** A running replica conflicts without need if its clock has gained on the source's during the outage, by more than the time from its last entry to the recovery, unless its log position clears it.

**Test.** `TestClockDriftHidesServingMajority` in test/hazards, with a mutant.

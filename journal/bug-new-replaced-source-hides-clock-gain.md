# A majority that has replaced the source forgets its clock gain

Open. It loses commits, and 57c3b73 does too.

**Found by** the model-labelled tester of the recovery dates, in 3 of 3 runs on real processes.

**How it showed.** A majority with clocks 60 s behind moved the replicas of a partitioned node to a spare. `recover` ran at that node, and the majority acknowledged 10 more bookings.
Restarts corrected its clocks. When the partition ended, it deleted all its replicas, and `status` was healthy.

**Cause.** `CompareClocks` raises a stored offset once each replica has heard its members. The source is no longer one, so its offset rises before its descriptors arrive, and `subtractClockGain` subtracts nothing.

**Left to try.** Raise a replayed offset only after an exchange of descriptors with that peer. No fix was tried.

**Test.** `TestReplacedSourceHidesClockGain` shows the lost correction, as an expected failure. Three whole-engine scenarios did not reach the deletion.

# A majority that had replaced the source forgot its clock gain

It lost commits, and 57c3b73 does too.

**Found by** the model-labelled tester of the recovery dates, in 3 of 3 runs on real processes.

**How it showed.** A majority with clocks 60 s behind moved the replicas of a partitioned node to a spare. `recover` ran at that node, and the majority acknowledged 10 more bookings.
Restarts corrected its clocks. When the partition ended, it deleted all its replicas, and `status` was healthy.

**Cause.** `CompareClocks` raised a stored offset once each replica had heard its members. The source was no longer one, so its offset rose before its descriptors arrived, and `subtractClockGain` subtracted nothing.
Two more conditions explain why three earlier scenarios missed the deletion:

- All voters restart together. Their leader then waits for the source's evidence, and appends no entry with a new date.
- Their fence clocks omit the downtime. They drop the source's frames as far ahead for 10 s, but read its wall clock from each.

**Fix.** An offset rises only after that peer has sent, since the node's start, its descriptor of each group whose last served entry precedes the start. The node requests those descriptors.
A recovery from before the start then supersedes the replica first, which freezes the offsets.

**Twin.** The first offset of a peer replaced the estimate from the other peers in the same way. It follows the same rule if it exceeds that estimate.

**Cost.** After a restart with a changed clock, one request and one answer for each peer and each such group. Every release answers them.
As after any clock gain, the conflict is reported only after 20 requests for the age, about 6 s. Until then the recovered group serves, as it did during the partition.

**Tests.** `TestReplacedSourceHidesClockGain` in test/hazards has a mutant, under which the shard serves without the commit. `TestOffsetRisesOnlyAfterDescriptors` covers the twin, and the rise after the answer.
On four processes, 2 of 2 runs lost the bookings before the fix. With it, 4 of 4 reported the conflict.

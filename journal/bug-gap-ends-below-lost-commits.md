# A gap ended below the commits that it had lost

**Found by** the simulator, in 2 of 160 fresh seeds (7007 and 7108), once it required that an acknowledged but absent transaction lies in a gap. It was not shown on real processes.

**Symptom.** After a recovery from old disks, a gap ended at the timestamp 21.14 s, and a transaction that had been acknowledged at 21.81 s was gone. An operator who repairs the gap's interval from their own records would miss it.

**Cause.** A plan's gap ended at the clock of the shard's first leader. That clock continues from the remaining disks, so it can be below every lost commit. A partial transaction was still covered, because its remaining part raises the clock.

**Fix.** The gap of a plan that may lose commits has no end: `toTimestamp` is the largest value. No remaining disk knows a bound, and the commits of the new generation can have the same timestamps anyway.

**Cost.** The interval alone no longer separates the commits before the recovery from those after it. The operator knows when the recovery ran.

**The check was too strict in one case.** In seed 8, two replicas logged a decision, and both disks were replaced by old copies 5 ms later. No other disk had a trace, so no recovery ran, and the manual's limits permit that loss.
The simulator now excuses an absent commit from within 100 ms of the loss, if its coordinator had two replicas on those disks and no survivor, and no plan covers its groups. A first version had 500 ms and no condition on the coordinator;
a model-labelled review found that too wide. The check still does not search the remaining disks for a trace.

**Test.** `TestGapEndsBelowLostCommit`, with its mutant.

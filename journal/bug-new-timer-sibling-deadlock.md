# A timer with a deadlock among siblings never committed

**Found by** the model-labelled core tester.

**Symptom.** A timer's procedure ran two parallel children that each read and then wrote one record. No attempt committed in 40 s, although `Run` of the same procedure commits at its second.

**Cause.** A coordinator makes a retry serial only if it has the age of the attempt that deadlocked. Each attempt of a timer had a new age.

**Fix and cost.** Those of [bug-70](bug-70-expiry-starved-by-holds.md). The tester's script passes with it. The age is kept across passes too.

**Test.** `TestTimerRetryLosesAge`.

# A benchmark met its cleanup target without any orphan

**Found by** a model-labelled run of `coordinator-crash` beside peak load.

**How it showed.** The killed node had none of the 50,000 holds, probably because it had offloaded them. The report still called "last lock free in 5s" met.

**Cause.** The cleanup's times were judged whatever the failed coordinators held.

**Fix.** They count as not observed unless those coordinators had the planned orphans. The scenario still does not choose its victim by the holds, which remains a known issue.

**Cost.** None.

**Test.** `TestCleanupTargetsAreMetOnlyWithOrphans`.

**Choosing the victim by its holds would not help,** by reading. A node passes on a `Begin` only while it is avoided as slow, and then spreads them over several neighbours. No one coordinator has the 50,000 holds, so the run would still measure nothing.
Killing all those neighbours would take the quorum of their groups, which is another scenario.

# A deposed leader shows half of an acknowledged commit

**Found by** the model-labelled commit tester, with link faults only. A shard's leader missed the extension rounds of a prepared transaction and then lost
its followers. Its successor acknowledged a round, and the transaction committed above the release time that the old leader had. Still within its lease, the
old leader got a closed timestamp above that time, ended the transaction as aborted, and served snapshots and procedures without its write.

**Cause.** A successor acknowledged rounds during its lease wait, although the leader that might still serve lacked them. Only the acknowledgement of
outcomes had a guard for that.

**Fix.** Every message that waits for a log entry now also waits for the end of the inherited lease, in `waitDurable`. A root raises its quiesce time only
before the old one, so the old leader's lease has then ended before the release time that it knows.

**Twins examined.** By reading, the old leader also dropped the unprepared writes of an extended transaction, so a later call of that transaction there would
miss its own work. The acknowledgement of a release had no guard either. The same wait covers both.

**Rejected, by reasoning.** A lower bound on the commit timestamp needs a new field and leaves the first twin. A read index before each expiry closes both, but
delays all cleanup by a log round, and stops it at a leader without a quorum.

**Cost.** An acknowledgement after a failover is later by at most one `lease`, 500 ms by default. A hold or a long transaction expires if that wait outlasts its
quiesce time, which is at least 2 s ahead at the defaults. With a `lease` near the `deadline`, a failover ends the holds of its shard. No change of format. The
fix acts at the successor, so it holds once a shard's replicas are upgraded.

**Test.** `TestSuccessorExtendsWithinInheritedLease` in `test/hazards`, with the mutant `successor-extends-within-inherited-lease`. Two earlier versions passed with the
mutant: in one the old leader got the commit together with the closed timestamp, and in the other the idle coordinator closed nothing before the old leader resigned.

**Simulator.** The *extension probe* composes the faults around a long writer. With the mutant, 2 of 200 seeds fail, in 60 such faults. Two attempts with an ordinary kind of
fault found nothing in 100 and 200 seeds: too few had a long lease, a suitable placement and a writer at once.

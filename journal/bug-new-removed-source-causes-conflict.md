# A group stopped again after the source of its recovery had left it

**Found by** fresh simulator seeds at 5778290: 347163798953822, 347163798954035 and 347163798956127.

**How it showed.** "group N needs a second recovery". Six seconds after a node returned, its replica conflicted and the group refused service. Its last entry preceded the recovery by more than 11 s.

**Cause.** Since c366f5f only the source dates a recovery, but a superseded replica asked only voters, and the source answered only while it had its replica. A source outside the placement leaves the group within seconds. The returning replica had one to four entries more than the source, so its log position did not decide.

**Fix.** The process that forced a generation answers without a replica too. After an inconclusive answer from a voter, the replica also asks the nodes from which it pulls descriptors. That needs cluster version 7, because an earlier binary answers although it is not the source. The evidence for a deletion is unchanged: the source's own date, after the replica's last served entry.

**Cost.** One small request per gossip peer and election timeout, while a replica is undecided.

**Still open.** A source that has deleted its replica and then restarted does not answer, and a large cluster may not have it among the gossip peers. Both belong to the known issue `undated-replica-conflicts`.

**Test.** `TestRemovedSourceCausesConflict`. Its second case requires that a replica with a later commit still conflicts, although its clock has gained a minute.

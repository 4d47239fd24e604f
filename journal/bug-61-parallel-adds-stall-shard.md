# 16,000 parallel Adds on one counter stall its shard

**Found by** the model-labelled locks tester. Four children each queued 4,000 `Add`s on one counter. The transaction never committed, the shard's leader and a
coordinator stepped down, and another client's requests failed.

**Cause.** A holder kept one entry for each concurrent activity in a slice, and each grant visited all of them five times. Parallel reads, each failed sibling and a
new leader's restoration had the same quadratic cost.

**Fix.** The entries of a holder form a tree that follows the activities, with a treap for each level and totals in each node. A grant costs logarithmic time
for each level. A holder counts the facts that it has applied, and a new one visits only the entries that it covers. A holder with one entry has no tree.

**Rejected, by reasoning.** Charging the step budget for each visited entry bounds a step, but the transaction would still time out. A limit on entries refuses valid work.

**Wrong guess.** I assumed that no failure follows a settlement, and let every visit pass settled entries to their parents. An assertion in a patched build showed that a
selector aborts losers that have settled. A single entry therefore keeps its owner until its transaction accesses the record again.

**Cost.** In three alternating runs on a busy machine, an `Add` with its commit took 264 to 405 ns in the table, against 249 to 318 ns, and a failed child's share
of `BenchmarkFailedChildren` 20 to 65% more. About 240 bytes for each entry of a holder that has several, in place of 56. If several failed alternatives have used one record at a shard that the winner
has not used, their read locks may stay until the transaction ends or the release time passes.

**Test.** `TestManySiblingsOnOneRecord` in `internal/engine/lock` grants, fails, settles and restores 64,000 siblings in about 2 s. The previous table had not finished after 60 s. The test has no time limit of its own.

# One transaction panicked its coordinator

**Found by** the model-labelled stress tester. A procedure started 90,000 calls at depth 32 and then cancelled every second one. The coordinator panicked on the
size of the decision. From a timer it stopped one leader after another, also after restarts.

**Cause.** The limit of 8,192 failed children was checked when a child starts and when another node reports failures. A tree's own failures after its last start
met no check, and the decision lists them all.

**Fix.** A tree checks the limit in the step that records a failure, and each activity checks it again when it finishes, because that effect can be queued
first. Fencing from inside `settleChild` was rejected: its callers iterate over the children. A decision is now at most about 1.4 MB of failures, 0.5 MB of
aborted handles and 1 MB of events, below the 3 MiB of one record. A stored timer of this kind now fails with `invalid_argument` at each run.

**Tests.** `TestOwnFailuresExceedLimit` commits with 8,192 failures and is refused with 8,193. At 9e281f6 the second commits.

**A twin.** `Knowledge.Add` moved the rest of a sorted slice for each merge. Accepting every second of 200,000 children in one step took 7.5 s in that function alone. A merge now moves the shorter side
(`TestMergesInOrderDoNotMoveLaterRanges`, seen failing without that branch: 10,000 moves instead of at most 65). A failing activity with that many ranges undoes its finished children together with itself (`TestFailureOfParentOfManyRangesExceedsLimit`).
That test showed a fault of the first version. It counted the ranges for each child, and each acceptance lowered the count, so up to 8,192 children still failed one by one. The parent could then start no child. The count is now taken once.

**A gap.** The model-labelled tester of engine fixes showed on real processes that a failed child with 4,097 to 8,192 finished futures still failed its transaction. The threshold was 8,192 ranges, but the next child is refused above 4,096 failures.
It is now 256, because a threshold of 4,096 would let one failed child use up the whole limit. The same test has a case with 5,120 ranges, seen failing before.
Cost: above 256 ranges, the locks of finished futures are undone with their failing parent, not before it.

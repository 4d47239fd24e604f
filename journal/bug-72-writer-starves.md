# A writer of five records never wins against short readers

**Found by** the model-labelled nesting tester. Interactive transactions of 100 to 160 ms read five records, and a one-shot procedure wrote all five. About 200 attempts failed in 40 s.

**Cause.** A claim ended with its grant. When the attempt was then refused at the next record, younger readers took the earlier ones again.

**Fix.** [The fix for timers](bug-70-expiry-starved-by-holds.md) keeps the claim of a write until its commit, and the tester's case passes with it. Three twins remained, and are now fixed:

- The claim of a `Get`, also one for update, ended with its grant. Every claim now stays.
- A claim expired during an attempt of more than 1 s. Its second now starts when the claimant's lock goes.
- A range read claimed one record, and met a writer of another name in each attempt. Its claim now covers the range.

**Cost.** A claimant that ends without a write at the shard delays younger interactive transactions for up to 1 s more. While a one-shot range read retries against a younger hold,
other younger interactive writes in its range wait, and may get a conflict. A shard has at most 256 claims of ranges.

**Limit.** A claim still expires if the next attempt takes more than 1 s to reach the record.

**Tests.** `TestClaimOutlastsLongAttemptThatFailsElsewhere` and `TestClaimOfRangeReadBlocksOtherNamesUntilItExpires` in `internal/engine/lock`, and
`TestRefusedRangeReadClaimsItsRange` in `internal/engine/shard`. The twins were not run on real processes.

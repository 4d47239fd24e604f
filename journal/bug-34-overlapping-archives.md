# Overlapping archives recorded refunded bookings as committed

**Found by** the model-labelled backup tester.

**Symptom.** Two runs with different directories both kept a line for each booking. If it was cancelled between their listings, one line said `COMMITTED`.

**Cause.** A record that was already freed counted as freed by this batch, so that a repeat was idempotent. Nothing said who had freed it.

**Fix.** A [receipt](bug-32-repeat-drops-freed-documents.md) proves that a batch runs for the first time. It then keeps only the lines of the records that it frees itself. That also
covers the repeat of an interrupted run after another directory's run.

**Rejected.** A lease for each rule: a paused or crashed run loses it, and then cannot tell what it had freed.

**What remains.** A manifest without a receipt, from an earlier release or from before a restore, keeps the line of any freed record, because that may be its only copy. The service's
`FreeFinished` behaves likewise, and the manual says so.

**Cost.** That of the receipts.

**Test.** `TestOverlappingRunsArchiveTwice`.

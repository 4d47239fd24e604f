# Overlapping archives recorded refunded bookings as committed

**Found by** the model-labelled backup tester.

**Symptom.** Two runs with different directories both kept a line for each booking. If it was cancelled between their listings, one line said `COMMITTED`.

**Cause.** A record that was already freed counted as freed by this batch, so that a repeat was idempotent. Nothing said who had freed it.

**Fix.** A [receipt](bug-32-repeat-drops-freed-documents.md) proves that a batch runs for the first time. It then keeps only the lines of the records that it frees itself. That also
covers the repeat of an interrupted run after another directory's run.

**Rejected.** A lease for each rule: a paused or crashed run loses it, and then cannot tell what it had freed.

**Still open,** as `archive-without-receipt-keeps-outdated-line`. A manifest without a receipt, from an earlier release or from before a restore, keeps the line of any freed record, because that may be its only copy. The service's
`FreeFinished` behaves likewise. The expected failures are `TestResumedFileKeepsOutdatedLine` and `TestServiceKeepsOutdatedDocument`.

**A failed attempt.** Treating a reopened receipt as unused removed the outdated line, and also the only copy of two freed records in `TestMissingReceiptDropsDocument`. The repeat sees the same manifest and the same absent
record in both cases. Receipts in backups would need a new format, and would not help after the restore of a backup that is older than the file. The service's request has no identity, so a repeat and another run look alike there too.

**Cost.** That of the receipts.

**Test.** `TestOverlappingRunsArchiveTwice`.

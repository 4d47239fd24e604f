# `archive` and `prune-keys` never finished on large records

**Found by** the model-labelled backup tester.

**Symptom.** With IDs of 200 bytes and 32 berth requests, `archive` failed at each repeat because one call exceeded 4 MiB. With outputs of 280 KB, `prune-keys` drove nodes with
256 MiB to their memory limit.

**Cause.** Both bounded a count and not its bytes: all fallback names of a page went into one call, and a batch held 1,000 values under its locks.

**Fix.** A batch has one page, which ends after 256 KiB. Freight reads and deletes fallback records in rounds of 3,000. By calculation, a batch of 512 KiB of
the worst bookings could pass the 16 MiB of locks that a transaction may have at one shard, so pages were halved too.

**Twins.** `ListBookings` and `ReadBookings` failed in the same way, and use the same rounds. The TypeScript client frees one page at a time.

**Failed attempt.** Listing each record's size, to fill batches across pages, [broke the previous release's client](bug-new-previous-client-cannot-archive.md).

**Cost.** Up to twice the pages, and one transaction for each page that has a finished record.

**Tests.** `TestBatchIgnoresRecordBytes`, `TestLongIDsWithManyBerthRequestsAreListedAndArchived`.

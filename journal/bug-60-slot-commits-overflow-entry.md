# A burst of valid Adds panics a shard's leader

**Found by** the model-labelled stress tester. The commits of 900 transactions, each with four `Add`s on names of 1,024 bytes, arrived in one message. The
leader stopped with "an entry has at most MaxRecordBytes of records".

**Cause.** `endSlots` started a new entry only every 1,024 transactions. That bounds a count, and each committed `Add` logs its whole name.

**Fix.** It also ends the run, and with it the entry, once the entry is full. A transaction's writes and the end of its slots still share an entry.

**Twins examined.** The other writers of a shard after one `BeginRecords`: a commit in the table and a step of a large one are bounded by the step budget, 1 MiB and
one value; locks by 256 KiB and one value; a run of grants by 32 KiB and one call; a handover by 2 MiB.

**Cost.** None.

**Test.** `TestSlotCommitsOverflowEntry` in `internal/engine/shard`, with the mutant `slot-commits-overflow-entry`.

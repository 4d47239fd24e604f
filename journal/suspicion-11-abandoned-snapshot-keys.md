# Keys of an unfinished transfer revive deleted records

**Found by** a model-labelled reading of `consensus/checkpoint.go`. It was reproduced with the consensus tests' disks, and not on real processes: the store must set
a table aside within one seek of a node's start.

**Cause.** A snapshot is written into the next generation, and relied on that being empty. After a crash in a transfer, only a scan at the start emptied it, and
the scan ignored `ErrInterrupted`. A later snapshot was then installed over the remaining keys, among them records that had been deleted since.

**Fix.** The first batch of every transfer deletes its generation, so no earlier step matters. `readFirstKey` repeats an interrupted read. It also serves the two twins:
`hasStoredKeys`, which took an interruption for a group without data, and `rebuildManifest`. Digests find a replica that already has such a record.

**Cost.** One range deletion in a transfer. A repair has one batch less.

**Tests.** `TestSnapshotRevivesDeletedRecord` and `TestInterruptedScanFindsNoKey` in `internal/consensus`, each with its mutant.

The changed timing exposed [another bug](bug-new-repair-hides-damage.md).

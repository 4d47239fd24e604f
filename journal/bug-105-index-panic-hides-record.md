# A record whose index function panicked was missing from a successful read

**Found by** a model-labelled reading of the manual, which stated it.

**How it showed.** The function's panic was logged once, and the record lacked its further terms. A read returned a page without it.

**Cause.** The panic is recovered, because it would stop every replica at each restart. Nothing remembered that the record's terms are unknown.

**Fix.** Such a record gets a posting under a hash that every read selects beside its term. The read tests the record at its snapshot, like any candidate, and fails if the function panics before it emits the term.
A repaired or deleted record thus stops failing reads at once. Each checkpoint tests the records under that hash again, and gives `status` one of them, so the report survives a restart and ends by itself.

| option | result |
| --- | --- |
| A flag that fails all reads of the index (not built) | Nothing could clear it but a rebuild, and it would fail snapshots that do not see the record. |
| A list of the failed records in memory (not built) | A restart would hide them again. |
| Serve the segments of earlier releases while they are rebuilt (not built) | Their reads would lack such records until then. |
| **A posting** | Chosen. |

**Cost.** One more seek for each read and each checkpoint. The index state has version 2, so each shard builds its indexes once more after the upgrade. Above 262,144 indexed records, reads get `index_building` meanwhile.

**Tests.** `TestIndexPanicFailsRead`, `TestFailedRecordIsCandidateOfEveryTerm` and `TestSegmentsOfVersion1AreRebuilt`.

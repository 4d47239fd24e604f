# An entry lacks both a revocation and a reading past its expiry

**Found by** a model-labelled reading of the source. It is real in a unit test. It was not reproduced on real processes: an entry must stay full and unproposed
while a revocation expires, a window of about 10 ms.

**Cause.** A full entry is ended by the next record, with the clock reading of its own last record, so that it does not close the new record's commit timestamp. Its
revocations are encoded only then. One that had expired in between was in neither, and a successor with that entry alone could serve a revoked activity without its locks.

**Fix.** Such an entry takes the clock's floor if that is higher. Dropping a revocation raises the floor to its expiry, and the floor is below a timestamp that has just been
taken. Every entry asserts that its reading is at least the floor.

**Twins examined.** A checkpoint already carries the floor, and any other entry the current reading.

**Cost.** None.

**Test.** `TestFullEntryOmitsExpiredRevocation` in `internal/engine/replication`, with the mutant `full-entry-omits-expired-revocation`.
